package command

import (
	"encoding/binary"
	"iter"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A Response is the reply to a write that is too large for an [outcome.Result]: for
// a Multi, an element for each command. It can be shown without the write, as FATE
// must, and in either version of RESP.
//
//	element = resultElement | kind | varint n
//	        | itemsElement  | format | len items
//	        | replyElement  | len reply
type Response []byte

const (
	resultElement = iota
	itemsElement
	replyElement
)

// Limits on responses. They decide what an entry does, so they belong to the log's format.
const (
	MaxResponse = 4 << 20

	// The most that an element and an item take, besides a reply or a value.
	ElementOverhead = 2 + binary.MaxVarintLen64
	ItemOverhead    = 32
)

// An Element is the answer to one command: a result, items, or else a fixed reply.
type Element struct {
	Result outcome.Result
	Items  Items
	Format uint8 // of the Items, as in [Queued]
	Reply  []byte
}

// With appends an element.
func (r Response) With(e Element) Response {
	switch {
	case e.Result.Kind != 0:
		return binary.AppendVarint(append(r, resultElement, byte(e.Result.Kind)), e.Result.N)
	case e.Items != nil:
		return appendBytes(append(r, itemsElement, e.Format), e.Items)
	}
	return appendBytes(append(r, replyElement), e.Reply)
}

// All yields the elements, up to the first that is malformed. They point into r.
func (r Response) All() iter.Seq[Element] {
	return func(yield func(Element) bool) {
		for len(r) > 0 {
			e, rest, ok := cutElement(r)
			if !ok || !yield(e) {
				return
			}
			r = rest
		}
	}
}

// cutElement takes an element from the front of b, which is not empty.
func cutElement(b []byte) (e Element, rest []byte, ok bool) {
	switch {
	case len(b) < 2:
	case b[0] == resultElement:
		n, size := binary.Varint(b[2:])
		e.Result = outcome.Result{Kind: outcome.ResultKind(b[1]), N: n}
		return e, b[2+max(size, 0):], size > 0 && outcome.OK <= e.Result.Kind && e.Result.Kind <= outcome.OutOfMemory
	case b[0] == itemsElement:
		e.Format = b[1]
		e.Items, rest, ok = cutBytes(b[2:])
	case b[0] == replyElement:
		e.Reply, rest, ok = cutBytes(b[1:])
	}
	return e, rest, ok
}

// AppendResult encodes a write's result for a proxy, followed by its response or transcript, if it has one.
func AppendResult(dst []byte, r outcome.Result, body []byte) []byte {
	return append(binary.AppendVarint(append(dst, byte(r.Kind)), r.N), body...)
}

// CutResult undoes [AppendResult]. A result that this release does not know is zero, like one that is lost.
func CutResult(b []byte) (r outcome.Result, body []byte) {
	if len(b) < 2 || outcome.ResultKind(b[0]) >= outcome.ResultKinds {
		return r, nil
	}
	n, size := binary.Varint(b[1:])
	return outcome.Result{Kind: outcome.ResultKind(b[0]), N: n}, b[1+max(size, 0):]
}
