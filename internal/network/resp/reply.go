package resp

import "math"

// A Reply is a cursor over whole replies, as [ReplySize] finds them. It copies
// nothing.
type Reply []byte

// A Token is a simple value, or the head of an aggregate whose elements follow.
type Token struct {
	Kind byte   // RESP's first byte; '_' for every form of null; 0 past the end
	N    int64  // an integer, or how many elements follow (two for each entry of a map)
	Text []byte // of a string or an error; it points into the reply
}

// IsError reports whether t is an error, with its message in Text.
func (t Token) IsError() bool { return t.Kind == '-' || t.Kind == '!' }

// elements returns the number of values that belong to t.
func (t Token) elements() int64 {
	if shapes[t.Kind] == aggregate {
		return t.N
	}
	return 0
}

// Next returns the next token, in the order of the wire.
func (r *Reply) Next() Token {
	buf := *r
	kind, v, n := cut(buf)
	if n <= 0 {
		return Token{}
	}
	*r = (*r)[n:]
	if shapes[kind] >= integer {
		return Token{Kind: kind, N: v}
	}
	end := n - 2
	return Token{Kind: kind, Text: buf[end-int(v) : end : end]}
}

// Skip passes over the elements of t, which Next has just returned.
func (r *Reply) Skip(t Token) {
	for left := t.elements(); left > 0 && len(*r) > 0; left-- {
		left += r.Next().elements()
	}
}

// ReplySize returns the length of the reply or push that buf starts with, or
// zero if buf does not yet hold all of it.
func ReplySize(buf []byte) (int, error) {
	size := 0
	for wanted := int64(1); wanted > 0; wanted-- {
		kind, v, n := cut(buf[size:])
		if n == malformed {
			return 0, errReply
		} else if n == 0 {
			return 0, nil
		}
		size += n
		if shapes[kind] == aggregate {
			wanted += v
		}
	}
	return size, nil
}

// MinusZero is the integer 0, written so that it can be told from the usual one.
// Some parsers refuse it, such as hiredis, so only a client that asks for it gets it.
const MinusZero = ":-0\r\n"

const errReply = ProtocolError("the peer's reply is not RESP; check that the address is a node's RESP port")

// cut reads the token that buf starts with. It returns that token's length, or zero if it is incomplete, or [malformed].
// The number v is an integer, or how many elements follow, or the length of a text, which ends before the last CRLF.
func cut(buf []byte) (kind byte, v int64, n int) {
	const maxDigits = 19
	if len(buf) == 0 {
		return 0, 0, 0
	}
	kind = buf[0]
	shape := shapes[kind]
	if shape == 0 {
		return 0, 0, malformed
	} else if shape == line {
		return cutLine(buf)
	}

	start, limit := 1, uint64(math.MaxInt64)
	if len(buf) > 1 && buf[1] == '-' {
		start, limit = 2, limit+1
	}
	var u uint64
	for n = start; n < len(buf) && buf[n]-'0' <= 9; n++ {
		u = 10*u + uint64(buf[n]-'0')
	}
	switch {
	case n-start > maxDigits || u > limit:
		return 0, 0, malformed
	case len(buf) < n+2:
		return 0, 0, 0
	case n == start || buf[n] != '\r' || buf[n+1] != '\n':
		return 0, 0, malformed
	case start == 2:
		u = -u
	}
	v, n = int64(u), n+2

	switch {
	case shape == integer:
	case v == -1:
		return '_', 0, n
	case v < 0 || v > maxLength:
		return 0, 0, malformed
	case shape == blob:
		n += int(v) + 2
	case kind == '%':
		v *= 2
	}
	if n > len(buf) {
		return 0, 0, 0
	}
	return kind, v, n
}

func cutLine(buf []byte) (kind byte, v int64, n int) {
	for n = 3; n <= len(buf); n++ {
		if buf[n-2] == '\r' && buf[n-1] == '\n' {
			return buf[0], int64(n - 3), n
		}
	}
	return 0, 0, 0
}

const malformed = -1

// The shapes of tokens.
const (
	line = iota + 1 // text up to CRLF
	blob            // a length, and so many bytes
	integer
	aggregate // a count of the elements that follow
)

var shapes = [256]uint8{
	'+': line, '-': line, '_': line, '#': line, ',': line, '(': line,
	'$': blob, '=': blob, '!': blob,
	':': integer,
	'*': aggregate, '>': aggregate, '%': aggregate, '~': aggregate,
}
