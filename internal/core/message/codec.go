package message

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// ErrMalformed is returned for bytes that are not a message.
var ErrMalformed = errors.New("malformed peer message")

// An Encoder builds a frame. The zero value is an empty frame.
type Encoder struct{ c codec }

// Add appends m to the frame, and keeps nothing of it.
func (e *Encoder) Add(m *Message) {
	e.c.buf = append(e.c.buf, byte(m.Body.kind()), 0, 0, 0, 0)
	start := len(e.c.buf)
	m.fields(&e.c)

	// The length is a varint. Only a short message is worth moving, so a longer one's is padded.
	n, room := len(e.c.buf)-start, e.c.buf[:start-paddedLength]
	if n < 0x80 {
		e.c.buf = append(append(room, byte(n)), e.c.buf[start:]...)
	} else {
		copy(e.c.buf[len(room):], []byte{byte(n) | 0x80, byte(n>>7) | 0x80, byte(n>>14) | 0x80, byte(n >> 21)})
	}
}

// paddedLength is the size of a long message's length. It allows 256 MiB, which is more than a frame.
const paddedLength = 4

// Frame returns the frame, which is good until the next Reset.
func (e *Encoder) Frame() []byte { return e.c.buf }

// Reset empties the frame, and lets go of its memory if that has grown large.
func (e *Encoder) Reset() {
	e.c.digest = 0
	e.c.buf = e.c.buf[:0]
	if cap(e.c.buf) > 8<<20 {
		e.c.buf = nil
	}
}

// Decode appends frame's messages to dst. They keep nothing of frame. It skips messages of
// unknown kinds, and whatever follows the known fields of the others.
func Decode(dst []Message, frame []byte) ([]Message, error) {
	c := &codec{decoding: true}
	for len(frame) > 0 {
		k := kind(frame[0])
		c.buf = frame[1:]
		n := length(c, 0, 1)
		c.buf, frame = c.buf[:n], c.buf[n:]
		var m Message
		if k < kinds {
			m.Body = table[k].make()
			m.fields(c)
		} else {
			c.digest = 0 // so no later message can repeat one that this has changed
		}
		if c.failed {
			return dst, ErrMalformed
		}
		if m.Body != nil {
			dst = append(dst, m)
		}
	}
	return dst, nil
}

func (m *Message) fields(c *codec) {
	number(c, &m.Group)
	number(c, &m.Generation)
	number(c, &m.From)
	number(c, &m.To)
	number(c, &m.Via)
	number(c, &m.Then)
	m.incarnations(c)
	m.Body.fields(c)
}

// A codec walks a message's fields to encode or to decode them, so that one
// list of fields serves both and the two cannot disagree.
type codec struct {
	buf      []byte // what is written so far, or what is left to read
	decoding bool
	failed   bool
	digest   uint64 // the last in the frame
}

// require fails the decoding unless ok.
func (c *codec) require(ok bool) {
	if !ok && c.decoding {
		c.failed, c.buf = true, nil
	}
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64](c *codec, v *T) {
	if !c.decoding && uint64(*v) < 0x80 {
		c.buf = append(c.buf, byte(*v))
		return
	}
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	x, n := binary.Uvarint(c.buf)
	*v = T(x)
	if n <= 0 || uint64(*v) != x {
		c.require(false)
		return
	}
	c.buf = c.buf[n:]
}

func head(c *codec, h *value.Head) {
	code := h.Code()
	number(c, &code)
	number(c, &h.N)
	if c.decoding {
		*h = value.HeadOf(code, h.N)
	}
}

func flag(c *codec, v *bool) {
	switch {
	case c.decoding:
		var b uint8
		number(c, &b)
		*v = b != 0
	case *v:
		c.buf = append(c.buf, 1)
	default:
		c.buf = append(c.buf, 0)
	}
}

// flagAndNumber has the bytes of the flag alone while n is 0, as it is below level 12.
func flagAndNumber(c *codec, v *bool, n *int64) {
	both := uint64(*n) << 1
	if *v {
		both++
	}
	number(c, &both)
	if c.decoding {
		*v, *n = both&1 != 0, int64(both>>1)
	}
}

// length handles the count of things that each take at least size bytes.
func length(c *codec, n, size int) int {
	count := uint64(n)
	number(c, &count)
	if c.decoding && count > uint64(len(c.buf)/size) {
		c.require(false)
		return 0
	}
	return int(count)
}

func blob[T ~[]byte](c *codec, v *T) {
	n := length(c, len(*v), 1)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
	} else if n > 0 {
		*v, c.buf = bytes.Clone(c.buf[:n]), c.buf[n:]
	}
}

func fixed(c *codec, v []byte) {
	if !c.decoding {
		c.buf = append(c.buf, v...)
		return
	}
	c.require(len(c.buf) >= len(v))
	c.buf = c.buf[copy(v, c.buf):]
}

// list handles a list of things that each take at least two bytes.
func list[T any](c *codec, v *[]T, each func(*T, *codec)) {
	if n := length(c, len(*v), 2); c.decoding && n > 0 {
		*v = make([]T, n)
	}
	for i := range *v {
		each(&(*v)[i], c)
	}
}

func members(c *codec, m *cluster.Members) {
	number(c, &m.Epoch)
	number(c, &m.Term)
	list(c, &m.List, func(x *cluster.Member, c *codec) {
		number(c, &x.Replica)
		number(c, &x.Node)
		role := m.RoleOf(*x)
		if m.Swap.In == x.Replica || m.Swap.Out == x.Replica {
			role = cluster.Members{}.RoleOf(*x) // a swap has its own fields
		}
		if number(c, &role); c.decoding {
			m.SetRole(x, role)
		}
	})
	number(c, &m.Swap.In)
	number(c, &m.Swap.Out)
}
