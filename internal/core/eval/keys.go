package eval

import "github.com/tallyhoe/verdict/internal/model/value"

// This file has the commands for keys of any type.

func init() {
	define("type", typeOf)
}

// TYPE key
func typeOf(t *Tx, args [][]byte) value.Value {
	name := "none"
	if k := t.Get(args[1]); k.Present() {
		name = k.Type.String()
	}
	return value.WithBody(value.Status, []byte(name))
}
