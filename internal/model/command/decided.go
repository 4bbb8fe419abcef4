package command

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Decided write is what a leader puts in the log in place of a write that it has evaluated: that write's hash,
// reply and effects. So a write that has lost carries no key and no value. It occurs only in the log, and is never [Write.Valid].
//
//	Decided       kind | uint64 hash | reply | [0 | uint32 premise] | effect…      no effect has the kind 0
//	DecidedParts  kind | uint64 hash | sequence
const afterHash = 1 + 8

// A Premise is the low bits of the digest that the state must have for a Decided write to take effect. It is from level 12.
type Premise struct {
	Digest uint32
	Given  bool
}

// FailsAt reports whether p rules out a state with that digest.
func (p Premise) FailsAt(digest uint64) bool { return p.Given && p.Digest != uint32(digest) }

const premiseSize = 1 + 4

// AppendDecided appends a Decided write, whose effects must all be [effect.Effect.Encodable].
func AppendDecided(dst []byte, h Hash, p Premise, effects effect.List, reply value.Value) []byte {
	b := effect.Encoded(reply.Append(binary.LittleEndian.AppendUint64(append(dst, byte(Decided)), uint64(h))))
	if p.Given {
		b = binary.LittleEndian.AppendUint32(append(b, 0), p.Digest)
	}
	for i := range effects {
		b = b.Append(&effects[i])
	}
	return b
}

// Decision returns a Decided write's premise, effects and reply. They point into w.
func (w Write) Decision() (Premise, effect.Encoded, value.Value) {
	reply, rest := value.Cut(w[afterHash:])
	if len(rest) > 0 && rest[0] == 0 {
		return Premise{binary.LittleEndian.Uint32(rest[1:]), true}, rest[premiseSize:], reply
	}
	return Premise{}, rest, reply
}

// StartDecidedParts appends the start of what stands for the Sequence w. Each of its parts must follow, by [Part.Append].
func StartDecidedParts(dst []byte, w Write) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(DecidedParts)), uint64(w.Hash()))
	return append(dst, w.sequence()[:partsAt]...)
}

// sequence returns the Sequence that w is, or holds.
func (w Write) sequence() Write {
	if w.Kind() == DecidedParts {
		return w[afterHash:]
	}
	return w
}
