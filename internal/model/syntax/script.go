package syntax

import "github.com/tallyhoe/verdict/internal/model/cluster"

// MaxScript bounds the bytes of a script's source. BullMQ has one of 39 KiB. The last release cannot run one over oldMaxScript.
const (
	MaxScript    = 48 << 10
	oldMaxScript = 32 << 10
)

// ScriptLevel returns the level that a source needs, or 0 if any will do or none does.
func ScriptLevel(source []byte) cluster.Level {
	if oldMaxScript < len(source) && len(source) <= MaxScript {
		return cluster.ListLevel
	}
	return 0
}

// CheckScriptLevel fails unless a cluster at level l has that.
func CheckScriptLevel(source []byte, l cluster.Level) error {
	if l < ScriptLevel(source) {
		return Failure("ERR script too large: the limit is 32 KiB until 'verdict upgrade finalize'")
	}
	return nil
}

// ErrScriptTooLarge is the error for a longer one.
const ErrScriptTooLarge Failure = "ERR script too large: the limit is 48 KiB"

// ScriptKeys finds the keys of EVAL script numkeys key… arg…
func ScriptKeys(args [][]byte) (KeyRange, error) {
	n, err := ParseInt(args[2])
	switch {
	case err != nil:
		return KeyRange{}, ErrNotInteger
	case n < 0:
		return KeyRange{}, Failure("ERR Number of keys can't be negative")
	case n > int64(len(args)-3):
		return KeyRange{}, Failure("ERR Number of keys can't be greater than number of args")
	case len(args[1]) > MaxScript:
		return KeyRange{}, ErrScriptTooLarge
	}
	return KeyRange{First: 3, Last: 2 + int(n), Step: 1}, nil
}

// IsScript reports whether c runs a script.
func (c *Command) IsScript() bool { return c.Name == "eval" || c.Name == "eval_ro" }

var byName = func() map[string]*Command {
	table := map[string]*Command{Cart.Name: Cart}
	for _, c := range Commands {
		table[c.Name] = c
	}
	return table
}()

// Named returns the command with that name in any case, or nil.
func Named(name []byte) *Command {
	var lower [16]byte
	if len(name) > len(lower) {
		return nil
	}
	for i, b := range name {
		lower[i] = ToLower(b)
	}
	return byName[string(lower[:len(name)])]
}
