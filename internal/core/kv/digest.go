package kv

import (
	"math/bits"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Digest is a running hash of what a group's writes have done from [cluster.DigestLevel] on, and of its version counter.
// Two states of one log have the same. Once theirs differ, they differ after every later entry too.
type Digest uint64

const (
	digestTag  = 'd'
	digestSize = 8
)

// with returns d with one more number in it.
func (d Digest) with(n uint64) Digest {
	high, low := bits.Mul64(uint64(d)^n^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return Digest(high ^ low)
}

// Digest returns that of s.
func (s *State) Digest() Digest { return s.writes.with(s.keys.version) }

// Digest returns the one that the State will have.
func (o *Overlay) Digest() Digest { return o.writes.with(o.version) }

// NoteWrite adds the hash of what a write has done to the digest.
func (s *State) NoteWrite(hash uint64) {
	if s.level >= cluster.DigestLevel {
		s.writes = s.writes.with(hash)
	}
}

// NoteWrite is [State.NoteWrite].
func (o *Overlay) NoteWrite(hash uint64) {
	if o.level >= cluster.DigestLevel {
		o.writes = o.writes.with(hash)
	}
}

func (l *Loader) digest(b []byte) (rest []byte, err error) {
	if len(b) < digestSize {
		return nil, errShort
	}
	l.state.writes = Digest(le.Uint64(b))
	return b[digestSize:], nil
}
