package resp

import (
	"bytes"
	"math"
)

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
	switch t.Kind {
	case '*', '>', '%', '~':
		return t.N
	}
	return 0
}

// Next returns the next token, in the order of the wire.
func (r *Reply) Next() (t Token) {
	n, _ := t.cut(*r)
	if n == 0 {
		return Token{}
	}
	*r = (*r)[n:]
	return t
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
		var t Token
		n, err := t.cut(buf[size:])
		if n == 0 {
			return 0, err
		}
		size += n
		wanted += t.elements()
	}
	return size, nil
}

// MinusZero is the integer 0, written so that it can be told from the usual one.
// Some parsers refuse it, such as hiredis, so only a client that asks for it gets it.
const MinusZero = ":-0\r\n"

const errReply = ProtocolError("the peer's reply is not RESP; check that the address is a node's RESP port")

// cut reads the token that buf starts with, and returns its length, or zero if
// it is incomplete or malformed.
func (t *Token) cut(buf []byte) (n int, err error) {
	if len(buf) == 0 {
		return 0, nil
	}
	switch t.Kind = buf[0]; t.Kind {
	case '+', '-', '_', '#', ',', '(':
		end := bytes.Index(buf, []byte("\r\n"))
		if end < 0 {
			return 0, nil
		}
		t.Text = buf[1:end:end]
		return end + 2, nil
	case ':':
		t.N, n, err = number(buf)
		return n, err
	case '$', '=', '!', '*', '>', '%', '~':
		return t.cutSized(buf)
	}
	return 0, errReply
}

func (t *Token) cutSized(buf []byte) (int, error) {
	size, n, err := number(buf)
	switch {
	case n == 0:
		return 0, err
	case size == -1:
		t.Kind = '_'
	case size < 0 || size > maxLength:
		return 0, errReply
	case t.Kind == '%':
		t.N = 2 * size
	case t.Kind == '$' || t.Kind == '=' || t.Kind == '!':
		end := n + int(size)
		if len(buf) < end+2 {
			return 0, nil
		}
		t.Text, n = buf[n:end:end], end+2
	default:
		t.N = size
	}
	return n, nil
}

// number reads the line that buf starts with as a kind and an integer.
func number(buf []byte) (v int64, n int, err error) {
	const maxDigits = 19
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
		return 0, 0, errReply
	case len(buf) < n+2:
		return 0, 0, nil
	case n == start || buf[n] != '\r' || buf[n+1] != '\n':
		return 0, 0, errReply
	case start == 2:
		u = -u
	}
	return int64(u), n + 2, nil
}
