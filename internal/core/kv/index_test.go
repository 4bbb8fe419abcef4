package kv

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexGrowsAndShrinks(t *testing.T) {
	for name, mask := range map[string]hash{
		"even":                  1<<hashBits - 1,
		"sharing a long prefix": 1<<10 - 1,
		"in few distant places": 7<<(hashBits-3) | 0xff,
	} {
		t.Run(name, func(t *testing.T) {
			random, mem := rand.New(rand.NewPCG(1, 2)), strictMemory{}
			x := index{mem: mem}
			hashes := make([]hash, 20_000)
			for i := range hashes {
				hashes[i] = hash(random.Uint32()) & mask
				x.insert(hashes[i], ref(i+1))
			}
			for i, h := range hashes {
				if i%10 != 0 {
					x.remove(h, ref(i+1))
				}
			}
			for i, h := range hashes {
				equal(t, "found", slices.Contains(slices.Collect(x.find(h)), ref(i+1)), i%10 == 0)
			}
			var slots []slot
			for h := hash(0); h < 1<<hashBits; {
				slots, h = x.from(slots, h)
			}
			equal(t, "slots listed", len(slots), len(hashes)/10)
			x.free()
			equal(t, "blocks never freed", len(mem), 0)
		})
	}
}

func TestClassesFitClosely(t *testing.T) {
	for size := recordHeader; size < 2<<20; size++ {
		class := classOf(size)
		if got := int(classSize(class)); got < size || got-size > max(15, size/8) || class >= 1<<(refBits-numberBits) {
			t.Fatalf("%d bytes get class %d, of %d", size, class, got)
		}
	}
}
