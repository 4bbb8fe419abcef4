// Package value defines the one form of a write's reply.
package value

// A Value is a reply. The zero Value is nil.
type Value struct {
	Kind Kind

	// Won says that the write's conditions held and that it did not fail. The rest cannot
	// always tell: 0 is the reply of a lost hold, and also of a counter that reaches zero.
	Won bool

	Code     Code    // if Kind is Error
	N        int64   // if Kind is Integer
	Bytes    []byte  // if Kind is Bytes
	Elements []Value // if Kind is Array
}

// Kind is the kind of a Value.
type Kind uint8

// The kinds of Value.
const (
	Nil Kind = iota
	OK
	Integer
	Bytes
	Error
	Array
)

// A Code says why a committed write has changed nothing.
type Code uint8

// The codes of errors.
const (
	NotInteger  Code = iota + 1 // the value to add to is not an integer
	Overflow                    // a sum or a deadline does not fit in 64 bits
	TooLarge                    // the value would outgrow its limit
	OutOfMemory                 // the write would grow a group that is full
)
