package kv

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"
)

// Contents returns a hash of all of s's live keys, members and holds, and of its version counter. It visits each of them.
func (s *State) Contents() uint64 {
	sum := s.keys.version
	for rec := range s.liveRecords {
		k := rec.state()
		sum += xxh3.HashSeed(k.Value, xxh3.HashSeed(rec.key(), uint64(Digest(k.Version).with(uint64(k.Deadline)).with(uint64(k.Type)))))
	}
	return sum
}

// Unlike yields the keys that a client can see, and that have a value in only one of s and other, or another in each.
// The members of a large collection are not compared.
func (s *State) Unlike(other *State) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for key := range s.Names {
			if k := other.Get(key); (!k.Present() || !bytes.Equal(k.Value, s.Get(key).Value)) && !yield(key) {
				return
			}
		}
		for key := range other.Names {
			if !s.Get(key).Present() && !yield(key) {
				return
			}
		}
	}
}
