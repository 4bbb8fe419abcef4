package history

import (
	"encoding/binary"
	"errors"
	"time"
)

var errMalformed = errors.New("malformed operation")

// The flags of an op.
const (
	isFinal = 1 << iota
	hasHeld
)

// appendOp encodes op, whose call is counted from that of the op before it in
// the block. Numbers are varints, and a string or a list follows its length.
func appendOp(b []byte, op *Op, previousCall int64) []byte {
	flags := byte(0)
	if op.Final {
		flags |= isFinal
	}
	if op.Held != nil {
		flags |= hasHeld
	}
	b = append(b, byte(op.Form), byte(op.Answer), flags)
	if op.Held != nil {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(op.Held.From)), int64(op.Held.Until))
	}
	b = appendString(b, op.Node)
	b = appendString(b, op.Reason)
	b = binary.AppendUvarint(b, uint64(len(op.Args)))
	for _, arg := range op.Args {
		b = appendString(b, arg)
	}
	b = binary.AppendUvarint(b, uint64(len(op.Result)))
	for _, it := range op.Result {
		b = append(b, byte(it.Type))
		if it.Type == IntType {
			b = binary.AppendVarint(b, it.Int)
		} else if it.Type != NilType {
			b = appendString(b, it.Text)
		}
	}
	b = binary.AppendUvarint(b, uint64(op.Conn))
	b = binary.AppendUvarint(b, uint64(op.Seq))
	b = binary.AppendVarint(b, op.Call-previousCall)
	b = binary.AppendVarint(b, op.Return-op.Call)
	if op.Form == Plain {
		return b
	}
	p := op.Position
	for _, n := range [...]uint64{op.Term, uint64(p.Group), p.Term, p.Index, uint64(p.Offset)} {
		b = binary.AppendUvarint(b, n)
	}
	return append(b, op.ID[:]...)
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A decoder reads the ops of one block. They share its memory: their strings
// are cut from text, and their lists from args and items.
type decoder struct {
	text  string
	bad   bool
	args  []string
	items []Item
}

func decodeBlock(block []byte) ([]Op, error) {
	d := decoder{text: string(block)}
	ops := make([]Op, 0, len(block)/64)
	var call int64
	for d.text != "" && !d.bad {
		ops = append(ops, d.op(call))
		call = ops[len(ops)-1].Call
	}
	if d.bad {
		return nil, errMalformed
	}
	return ops, nil
}

func (d *decoder) op(previousCall int64) Op {
	op := Op{Form: Form(d.byte()), Answer: Answer(d.byte())}
	flags := d.byte()
	if flags&hasHeld != 0 {
		op.Held = &Part{time.Duration(d.int()), time.Duration(d.int())}
	}
	op.Final, op.Node, op.Reason = flags&isFinal != 0, d.string(), d.string()
	op.Args = carve(&d.args, d.length())
	for i := range op.Args {
		op.Args[i] = d.string()
	}
	op.Result = carve(&d.items, d.length())
	for i := range op.Result {
		op.Result[i] = d.item()
	}
	op.Conn, op.Seq = uint32(d.uint()), uint32(d.uint())
	op.Call = previousCall + d.int()
	op.Return = op.Call + d.int()
	if op.Form != Plain {
		op.Term = d.uint()
		op.Position = Position{Group: uint32(d.uint()), Term: d.uint(), Index: d.uint(), Offset: uint32(d.uint())}
		copy(op.ID[:], d.take(len(op.ID)))
	}
	return op
}

func (d *decoder) item() Item {
	it := Item{Type: Type(d.byte())}
	if it.Type == IntType {
		it.Int = d.int()
	} else if it.Type != NilType {
		it.Text = d.string()
	}
	return it
}

// carve takes n elements from a slab, which saves an allocation for each op.
func carve[T any](slab *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	if len(*slab) < n {
		*slab = make([]T, max(n, 512))
	}
	s := (*slab)[:n:n]
	*slab = (*slab)[n:]
	return s
}

func (d *decoder) take(n int) string {
	if n > len(d.text) {
		d.bad = true
		return ""
	}
	s := d.text[:n]
	d.text = d.text[n:]
	return s
}

func (d *decoder) byte() byte {
	if s := d.take(1); s != "" {
		return s[0]
	}
	return 0
}

func (d *decoder) uint() (n uint64) {
	for shift := 0; ; shift += 7 {
		b := d.byte()
		n |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return n
		}
	}
}

func (d *decoder) int() int64 {
	n := d.uint()
	return int64(n>>1) ^ -int64(n&1)
}

// length reads a count of things that take at least a byte each.
func (d *decoder) length() int {
	n := d.uint()
	if n > uint64(len(d.text)) {
		d.bad = true
		return 0
	}
	return int(n)
}

func (d *decoder) string() string { return d.take(d.length()) }
