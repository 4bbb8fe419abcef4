package machine

import (
	"runtime"
	"sync"
	"testing"
	"time"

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

// contend has the groups try heavy work for a minute, and returns how often each has got it in. Those below stalled commit nothing.
func contend(groups []*solo, stalled int) (proposed []int) {
	proposed = make([]int, len(groups))
	for now := time.Duration(0); now < time.Minute; now += 5 * time.Second {
		for i, s := range groups {
			s.forecast.SetTime(now, 12*time.Second)
			if s.proposesCopies() {
				proposed[i]++
			} else if s.forecast.WaitsForPool() {
				s.append(s.entry())
			}
			s.forecast.Proposed(uint64(len(s.log)))
		}
		for _, s := range groups[stalled:] {
			s.commit()
		}
	}
	return proposed
}

func TestGroupsThatCannotCommitShareOneBoundAndHoldUpNoOther(t *testing.T) {
	proposed := contend(groupsOfOneNode(5), 3)
	if stalled := proposed[0] + proposed[1] + proposed[2]; stalled != 1 {
		t.Errorf("the stalled groups have %d transactions under way", stalled)
	}
	// The entries of the fourth round are the first to overtake, and then one transaction fits in each of eight.
	if proposed[3] != 4 || proposed[4] != 4 {
		t.Errorf("the healthy groups got in %v", proposed[3:])
	}
}
