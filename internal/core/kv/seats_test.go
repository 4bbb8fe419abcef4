package kv

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

func TestASeatCacheTakesOnlyAShareOfWhatTheKeysDo(t *testing.T) {
	s := New(0, Heap, 1)
	s.Begin(1, 1, Stamp{Time: epoch, Level: cluster.NewestLevel})
	var o Overlay
	o.Reset(s)
	askAbout := func(rows int) {
		for row := range rows {
			s.Taken(Seats{Block: row, Mask: 1})
			o.Taken(Seats{Block: row, Mask: 1})
		}
	}
	most := func() int { return max(s.keys.seats.bytes, o.seats.bytes) }

	askAbout(3000)
	equal(t, "a group without keys has a small cache", most() <= minSeatCache+knownSeatSize, true)

	s.Do(&effect.Effect{Kind: effect.Put, Key: []byte("show"), Value: make([]byte, 1<<20)})
	askAbout(1000)
	equal(t, "a group with keys remembers its rows", min(len(s.keys.seats.blocks), len(o.seats.blocks)) >= 1000, true)

	for _, key := range []string{"show", "last"} {
		s.Do(&effect.Effect{Kind: effect.Put, Key: []byte(key)})
		o.Do(&effect.Effect{Kind: effect.Put, Key: []byte(key)})
	}
	equal(t, "bytes once the keys have gone", most(), 0)
}
