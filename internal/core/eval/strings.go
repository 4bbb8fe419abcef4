package eval

import (
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	define("getdel", getDel)
}

// GETDEL key
func getDel(t *Tx, args [][]byte) value.Value {
	k := t.Get(args[1])
	if k.Type != effect.String {
		return value.Of(value.WrongType)
	}
	if !t.Delete(args[1]) {
		return value.Of(value.Nil)
	}
	return value.BytesOf(k.Value)
}
