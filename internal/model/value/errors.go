package value

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/model/room"
)

// messages has the words of the errors without a body. Where Redis has the same error they are its own, since clients match on them.
var messages = [kinds]string{
	NotInteger:    "ERR value is not an integer or out of range",
	Overflow:      "ERR increment or decrement would overflow",
	TooLarge:      "ERR value too large: the limit is 1 MiB",
	OutOfMemory:   "OOM the group is at its memory limit and nothing was changed; delete keys, add nodes or raise the limit; 'verdict status' names the node",
	ReplyTooLarge: "EXECABORT Transaction discarded because its reply could exceed 4 MiB; read fewer or smaller values in it",
	OldFull:       "OOM the group has no room to remember another large reply, so the transaction was discarded; read less in it, or try again later",
	WrongType:     "WRONGTYPE Operation against a key holding the wrong kind of value",
}

const outOfDisk = "OOM the group has a node whose disk is nearly full, and nothing was changed; delete keys, or free or add disk space; 'verdict status' names the node"

// Failed reports whether h is an error. A write that has failed has changed nothing.
func (h Head) Failed() bool { return h.Kind == Error || messages[h.Kind] != "" }

// Message returns the text of an error.
func (v Value) Message() string {
	switch {
	case v.Kind == Error:
		return string(v.Body)
	case v.Kind == OutOfMemory && room.Shortage(v.N).Has(room.Disk):
		return outOfDisk
	}
	return messages[v.Kind]
}

// ErrorOf returns the error with the given text, whose first word is a code such as ERR.
func ErrorOf(text string) Value {
	for k, message := range messages {
		if message == text && message != "" {
			return Of(Kind(k))
		}
	}
	if text == outOfDisk {
		return Value{Head: Head{Kind: OutOfMemory, N: int64(room.Disk)}}
	}
	return WithBody(Error, []byte(text))
}

// FromLine returns the Value that one RESP string or error stands for. It may point into line.
func FromLine(line []byte) Value {
	line = bytes.TrimSuffix(line, []byte("\r\n"))
	switch {
	case string(line) == "+OK":
		return Of(OK)
	case bytes.HasPrefix(line, []byte("+")):
		return WithBody(Status, line[1:])
	case bytes.HasPrefix(line, []byte("-")):
		return ErrorOf(string(line[1:]))
	}
	return BytesOf(line[bytes.IndexByte(line, '\n')+1:])
}
