package eval

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands of [syntax.Hiding].

func init() {
	for name, twin := range syntax.Hiding {
		defineRow(twin, hiding(syntax.Named([]byte(name))))
	}
}

// hiding returns a function that runs c with the prefix of its first key as [Tx.prefix].
func hiding(c *syntax.Command) function {
	return func(t *Tx, args [][]byte) value.Value {
		keys := c.Keys
		if keys.Movable {
			keys, _ = c.FindKeys(args)
		}
		outer := t.prefix
		t.prefix = nil
		if keys.First <= keys.Last || keys.Last < 0 {
			t.prefix = syntax.PrefixOf(args[keys.First])
		}
		reply := functions[c.Number].run(t, args)
		t.prefix = outer
		return reply
	}
}

// shown returns the name of a key for a reply.
func (t *Tx) shown(key []byte) value.Value { return value.BytesOf(bytes.TrimPrefix(key, t.prefix)) }

// shownKeys returns the KEYS of a script that has a prefix, which is its first key.
func (t *Tx) shownKeys(keys [][]byte) (shown [][]byte) {
	for _, key := range keys[1:] {
		shown = append(shown, t.shown(key).Body)
	}
	return shown
}
