package syntax

// MaxScript bounds the bytes of a script's source.
const MaxScript = 32 << 10

// ErrScriptTooLarge is the error for a longer one.
const ErrScriptTooLarge Failure = "ERR script too large: the limit is 32 KiB"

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
