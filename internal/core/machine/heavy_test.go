package machine

import (
	"runtime"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/quota"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func groupsOfOneNode(n int) (groups []*solo) {
	pool := quota.NewPool(new(sync.Mutex))
	for range n {
		s := newSolo(cluster.NewestLevel)
		s.forecast.Share(pool)
		groups = append(groups, s)
	}
	return groups
}

func (s *solo) proposesCopies() bool {
	return s.propose(s.entry(command.NewMulti(nil, nil, repeated("copy big k replace", 20)))) > 0
}

func TestTheLeadersOfANodeTakeTurnsAtHeavyWork(t *testing.T) {
	groups := groupsOfOneNode(8)
	runtime.GC()
	before := memory().HeapAlloc
	for round := range 2 * len(groups) {
		for i, s := range groups {
			if got := s.proposesCopies(); got != (i == round%len(groups)) {
				t.Fatalf("in round %d, group %d proposes: %v", round, i, got)
			}
		}
		groups[round%len(groups)].commit()
	}
	runtime.GC()
	if held := memory().HeapAlloc; held > before+40<<20 {
		t.Errorf("the groups hold %d MiB more", (held-before)>>20)
	}
	runtime.KeepAlive(groups)
}

func TestHeavyWorkHoldsUpNoLightWriteAndEndsWithItsLeader(t *testing.T) {
	g := groupsOfOneNode(4)
	if !g[0].proposesCopies() || g[1].proposesCopies() {
		t.Fatal("the second group does not wait for the first")
	}
	if g[2].propose(g[2].entry(parsed("set", "k", "v"), parsed("getdel", "k"), parsed("pexpire", "big", "99"))) != 3 {
		t.Error("light writes wait")
	}
	g[0].commit()
	g[1].forecast.Leave()
	if !g[0].proposesCopies() {
		t.Error("a deposed leader keeps its place in the queue")
	}
	g[0].forecast.Leave()
	if !g[3].proposesCopies() {
		t.Error("a deposed leader keeps its share")
	}
}
