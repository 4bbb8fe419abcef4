package kv

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Some of the sizes split the indexes and keep them, and one drops them.
func TestALayerHoldsOnlyWhatCameSinceItWasEmptied(t *testing.T) {
	var l layer
	for round, size := range []int{10, maxReusedIDs, maxReusedIDs, 100, 3 * maxReusedIDs, 10} {
		l.empty()
		for pass := range 2 {
			for i := range size {
				id, name := outcome.NewID(epoch, 0, uint64(i)<<2), binarySeat(nil, i)
				h := hashOf(binarySeat(nil, i/2), 1) // each is shared by two
				equal(t, "a new ID", l.addID(id, h), pass == 0)
				equal(t, "a new key", l.find(name, h) == nil, pass == 0)
				l.put(name, h, Key{Version: uint64(2*i + pass)}, uint64(round))
			}
		}
		equal(t, "keys", len(l.keys), size)
		for i := range size {
			p := l.find(binarySeat(nil, i), hashOf(binarySeat(nil, i/2), 1))
			equal(t, "version and index", [2]uint64{p.Version, p.index}, [2]uint64{uint64(2*i + 1), uint64(round)})
		}
	}
}
