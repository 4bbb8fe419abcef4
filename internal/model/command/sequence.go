package command

import (
	"encoding/binary"
	"iter"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Sequence takes reads and writes through the log together, so that they take
// effect in order at the cost of one round. It is not atomic: it may end early, as
// at a read whose answer does not fit, and its result is how many parts it performed.
//
//	kind | uint16 count | part…      part = readPart  | len query
//	                                      | writePart | len write
//	                                      | namedPart | request ID | len write
const (
	readPart = iota
	writePart
	namedPart

	partsAt = 3
)

// Limits on sequences. They decide what an entry does, so they belong to the log's format.
const (
	MaxParts = 2048
	MaxItems = 1 << 20 // bytes that all the reads of one entry may yield
)

// A Part is one write or one read of a Sequence.
type Part struct {
	ID    outcome.ID // of a write; zero stands for [PartID]
	Write Write      // a Txn, a General or a Void
	Query Query      // one that has keys
}

// PartID returns the request ID of a sequence's i-th part, if that has none of its own.
func PartID(sequence outcome.ID, i int) outcome.ID {
	binary.BigEndian.PutUint16(sequence[14:], binary.BigEndian.Uint16(sequence[14:])^uint16(i+1))
	return sequence
}

// NewSequence starts a Sequence in buf's memory. Add to it with [Write.WithPart].
func NewSequence(buf []byte) Write { return append(buf[:0], byte(Sequence), 0, 0) }

// WithPart appends a part to a Sequence.
func (w Write) WithPart(p Part) Write {
	binary.LittleEndian.PutUint16(w[1:], w.count()+1)
	return p.Append(w)
}

// Append appends p's encoding.
func (p Part) Append(dst []byte) []byte {
	switch {
	case p.Query != nil:
		return appendBytes(append(dst, readPart), p.Query)
	case p.ID.IsZero():
		return appendBytes(append(dst, writePart), p.Write)
	}
	return appendBytes(append(append(dst, namedPart), p.ID[:]...), p.Write)
}

func (w Write) count() uint16 { return binary.LittleEndian.Uint16(w[1:]) }

// Width returns how many offsets of its entry w takes: one, and then one for each part.
func (w Write) Width() uint16 {
	if w.Kind() == Sequence || w.Kind() == DecidedParts {
		return 1 + w.sequence().count()
	}
	return 1
}

// Parts yields the parts of a Sequence or of DecidedParts, with their numbers. They point into w.
func (w Write) Parts() iter.Seq2[int, Part] {
	return func(yield func(int, Part) bool) {
		for i, rest := 0, []byte(w.sequence()[partsAt:]); len(rest) > 0; i++ {
			var p Part
			p, rest, _ = cutPart(rest)
			if !yield(i, p) {
				return
			}
		}
	}
}

func cutPart(b []byte) (p Part, rest []byte, ok bool) {
	switch form, b := b[0], b[1:]; {
	case form == readPart:
		p.Query, rest, ok = cutBytes(b)
	case form == writePart:
		p.Write, rest, ok = cutBytes(b)
	case form == namedPart && len(b) > len(p.ID):
		p.Write, rest, ok = cutBytes(b[copy(p.ID[:], b):])
	}
	return p, rest, ok
}

func (w Write) validSequence() bool {
	if len(w) < partsAt || w.count() > MaxParts {
		return false
	}
	n := 0
	for rest := []byte(w[partsAt:]); len(rest) > 0; n++ {
		var p Part
		p, rest, _ = cutPart(rest)
		if !p.valid() {
			return false
		}
	}
	return n == int(w.count())
}

// HasPartWith reports whether w is a sequence with a write under id.
func (w Write) HasPartWith(id outcome.ID) bool {
	if w.Kind() != Sequence && w.Kind() != DecidedParts {
		return false
	}
	for _, p := range w.Parts() {
		if p.ID == id && !id.IsZero() {
			return true
		}
	}
	return false
}

// CanBePart reports whether w is of a kind that a Sequence can hold.
func (w Write) CanBePart() bool { return w.Kind() == Txn || w.Kind() == General || w.Kind() == Void }

func (p Part) valid() bool {
	if len(p.Write) > 0 {
		return p.Write.CanBePart() && p.Write.Valid()
	}
	return p.Query.Valid() && p.Query.HasKeys()
}

// A Transcript holds the answers to the parts that a Sequence performed, in
// order: an outcome for each write, and items for each read. After the last answer come the
// responses of the outcomes that have one. A response that is empty or missing there is fetched by its ID.
type Transcript []byte

// PartOverhead is the most that a part takes of a Transcript, besides its items: the eight fields of an outcome.
const PartOverhead = 8 * binary.MaxVarintLen64

// WithItems appends the answer to a read.
func (t Transcript) WithItems(items Items) Transcript { return appendBytes(t, items) }

// CutItems takes the answer to a read from the front of t.
func (t Transcript) CutItems() (Items, Transcript) {
	items, rest, _ := cutBytes(t)
	return items, rest
}

// misleadsFlag is [value.Head.Misleads]. It lies above the result's code, where a proxy of an earlier release does not look.
const misleadsFlag = 1 << 8

// WithOutcome appends the answer to a write.
func (t Transcript) WithOutcome(o outcome.Outcome) Transcript {
	at, flag := o.Position, uint64(0)
	if o.Result.Misleads {
		o.Result.Misleads, flag = false, misleadsFlag
	}
	for _, field := range [...]uint64{
		uint64(o.Status), uint64(o.Reason), uint64(at.Group), at.Term, at.Index, uint64(at.Offset), flag | uint64(o.Result.Code()), uint64(o.Result.N),
	} {
		t = binary.AppendUvarint(t, field)
	}
	return t
}

// CutOutcome takes the answer to a write from the front of t.
func (t Transcript) CutOutcome() (outcome.Outcome, Transcript) {
	next := func() uint64 {
		field, n := binary.Uvarint(t)
		t = t[max(n, 0):]
		return field
	}
	o := outcome.Outcome{
		Status:   outcome.Status(next()),
		Reason:   outcome.Reason(next()),
		Position: outcome.Position{Group: cluster.GroupID(next()), Term: next(), Index: next(), Offset: uint16(next())},
	}
	code := next()
	o.Result = value.HeadOf(uint8(code), int64(next()))
	o.Result.Misleads = code&misleadsFlag != 0
	return o, t
}

// WithResponses ends t with the responses of its outcomes, as far as they keep it within room bytes.
func (t Transcript) WithResponses(responses [][]byte, room int) Transcript {
	for _, response := range responses {
		if len(t)+binary.MaxVarintLen32+len(response) > room {
			response = nil
		}
		if len(t) < room {
			t = appendBytes(t, response)
		}
	}
	return t
}

// CutResponse takes a response from the front of what follows the answers.
func (t Transcript) CutResponse() ([]byte, Transcript) { return t.CutItems() }
