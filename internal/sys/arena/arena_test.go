package arena

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
)

var _ kv.Memory = (*Memory)(nil)

func TestBlocksAreZeroAndApart(t *testing.T) {
	m := New()
	var wg sync.WaitGroup
	for owner := range uint64(4) {
		wg.Go(func() { churn(t, m, rand.New(rand.NewPCG(owner, 0))) })
	}
	wg.Wait()
	if len(m.byAge) != 1 || !m.byAge[0].empty() {
		t.Errorf("with every block freed, %d regions are left; want one, empty", len(m.byAge))
	}
}

// churn fills each block that it holds with one byte, which must stay there.
func churn(t *testing.T, m *Memory, random *rand.Rand) {
	blocks := make([][]byte, 200)
	free := func(block []byte) {
		if len(block) > 0 && bytes.Count(block, block[:1]) != len(block) {
			t.Error("a block was overwritten")
		}
		m.Free(block)
	}
	for range 1500 {
		i, n := random.IntN(len(blocks)), 1+random.IntN(1<<(10+random.IntN(11)))
		free(blocks[i])
		blocks[i] = m.Alloc(n)
		if bytes.Count(blocks[i], []byte{0}) != n || cap(blocks[i]) != n {
			t.Errorf("asked for %d zero bytes, and got something else", n)
		}
		copy(blocks[i], bytes.Repeat([]byte{byte(1 + i)}, n))
	}
	for _, block := range blocks {
		free(block)
	}
}

func TestSmallBlocksAreRecycledAsLargeOnes(t *testing.T) {
	m := New()
	for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
		blocks := make([][]byte, 8<<20/size)
		for i := range blocks {
			blocks[i] = m.Alloc(size)
		}
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(blocks)) {
			m.Free(blocks[i])
		}
	}
	if got := m.Footprint(); got != 8<<20 {
		t.Errorf("footprint is %d, though no more than 8 MiB was ever in use", got)
	}
}

func TestBlockLargerThanARegion(t *testing.T) {
	m := New()
	block := m.Alloc(regionSize + 1)
	block[regionSize] = 1
	if address(block)%hugePage != 0 {
		t.Error("the region is not aligned to huge pages")
	}
	m.Free(block)
}

func TestFreeingTwicePanics(t *testing.T) {
	m := New()
	block := m.Alloc(minBlock)
	m.Free(block)
	defer func() {
		if recover() == nil {
			t.Error("no panic")
		}
	}()
	m.Free(block)
}

func TestGrowthFindsItsPagesPreparedAlsoInANewRegion(t *testing.T) {
	m := New()
	for m.InUse() < pagesAhead*regionSize {
		m.Alloc(hugePage / 2)
	}
	for range 2 * regionSize / hugePage {
		m.Alloc(hugePage)
		ahead := 0
		for _, r := range m.byAge {
			ahead += max(r.prepared-r.touched, 0)
		}
		if ahead != pagesAhead*hugePage {
			t.Fatalf("with %d MiB in use, %d MiB are prepared", m.InUse()>>20, ahead>>20)
		}
	}
}
