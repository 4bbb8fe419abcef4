package syntax

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the body of a [value.OldArray]: the reply of a transaction in an entry from before level 8.
//
//	element = oldResult | kind | varint n
//	        | oldItems  | the read's number | len items
//	        | oldLine   | len RESP
const (
	oldResult = iota
	oldItems
	oldLine
)

// AppendOldElement appends the answer to q, which is result if it is a write, and items if it is a read.
func AppendOldElement(dst []byte, q command.Queued, result value.Head, items command.Items) []byte {
	switch {
	case q.Write != nil:
		return binary.AppendVarint(append(dst, oldResult, byte(result.Kind)), result.N)
	case q.Query != nil:
		return append(binary.AppendUvarint(append(dst, oldItems, q.Format), uint64(len(items))), items...)
	}
	return append(binary.AppendUvarint(append(dst, oldLine), uint64(len(q.Reply))), q.Reply...)
}

// FromOldArray returns the Array that such a body stands for, up to the first element that is malformed.
func FromOldArray(old []byte) value.Value {
	var body []byte
	for len(old) >= 2 {
		var e value.Value
		switch old[0] {
		case oldResult:
			e, old = value.Cut(old[1:])
		case oldItems:
			number := old[1]
			e.Body, old = cutSized(old[2:])
			e = ReplyOf(number, e.Body)
		case oldLine:
			e.Body, old = cutSized(old[1:])
			e = value.FromLine(e.Body)
		}
		if e.Kind == 0 {
			break
		}
		body = e.Append(body)
	}
	return value.WithBody(value.Array, body)
}

func cutSized(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil
	}
	return b[n:][:size], b[n+int(size):]
}
