package effect

import (
	"encoding/binary"
)

// Encoded is a [List] as the log holds it.
//
//	effect = kind | len key | [type | len value | uvarint deadline]     the last three if it takes a version, or is a message
type Encoded []byte

// Encodable reports whether e is of a kind that Append knows.
func (e *Effect) Encodable() bool {
	return Put <= e.Kind && e.Kind <= WatchAbsent || e.Kind.IsMessage()
}

// Append appends an effect that is [Effect.Encodable].
func (b Encoded) Append(e *Effect) Encoded {
	b = append(binary.AppendUvarint(append(b, byte(e.Kind)), uint64(len(e.Key))), e.Key...)
	if !e.Kind.TakesVersion() && !e.Kind.IsMessage() {
		return b
	}
	b = append(binary.AppendUvarint(append(b, byte(e.Type)), uint64(len(e.Value))), e.Value...)
	return binary.AppendUvarint(b, uint64(e.Deadline))
}

// AppendTo appends the effects to list. They point into b.
func (b Encoded) AppendTo(list List) List {
	for len(b) > 0 {
		list = append(list, Effect{})
		b = b.cut(&list[len(list)-1])
	}
	return list
}

func (b Encoded) cut(e *Effect) (rest Encoded) {
	e.Kind = Kind(b[0])
	e.Key, b = cutBytes(b[1:])
	if !e.Kind.TakesVersion() && !e.Kind.IsMessage() {
		return b
	}
	e.Type = Type(b[0])
	e.Value, b = cutBytes(b[1:])
	deadline, n := binary.Uvarint(b)
	e.Deadline = int64(deadline)
	return b[n:]
}

func cutBytes(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	return b[n:][:size:size], b[n+int(size):]
}
