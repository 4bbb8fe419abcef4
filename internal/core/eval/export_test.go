package eval

import "github.com/tallyhoe/verdict/internal/model/value"

// Defines reports whether the command with that number has a function.
func Defines(number uint8) bool { return functions[number].run != nil }

// AppendKeeping50 is the number of a command that gives [Tx.AppendToStream] a key and fields.
const AppendKeeping50 = 212

func init() {
	functions[AppendKeeping50].run = func(t *Tx, args [][]byte) value.Value { return t.AppendToStream(args[1], 50, args[2:]...) }
}
