package settle

import (
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func newPools() func(cluster.NodeID) *Pool {
	pools := map[cluster.NodeID]*Pool{}
	return func(node cluster.NodeID) *Pool {
		if pools[node] == nil {
			pools[node] = NewPool(new(sync.Mutex))
		}
		return pools[node]
	}
}

// pooled returns two groups of one client, with one leader and a narrow credit each.
func pooled(t *testing.T) (a, b *story) {
	pools := newPools()
	a, b = newStory(t), newStory(t)
	for _, s := range []*story{a, b} {
		s.cfg.Pool = pools
		s.narrow()
		s.Leader(s.now, 1, 4, 1)
	}
	return a, b
}

func TestAGroupMayUseAnothersSpareCreditButNotDenyItItsOwn(t *testing.T) {
	a, b := pooled(t)
	for range 100 {
		a.submit('a', read)
	}
	for range 100 {
		b.submit('b', read)
	}
	if first, second := a.count("GET"), b.count("GET"); first != 2*narrowCredit || second != narrowCredit {
		t.Errorf("the first group sent %d, and the second %d", first, second)
	}
}

func TestAGroupDoesNotUseCreditAtAnotherNode(t *testing.T) {
	a, b := pooled(t)
	b.Leader(b.now, 2, 5, 2)
	for range 100 {
		a.submit('a', read)
	}
	if sent := a.count("GET"); sent != narrowCredit {
		t.Errorf("%d were sent", sent)
	}
}
