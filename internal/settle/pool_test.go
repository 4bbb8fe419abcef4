package settle

import (
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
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

// scarce returns two groups that have one place between them, which the first has taken.
func scarce(t *testing.T) (a, b *story) {
	a, b = pooled(t)
	for _, s := range []*story{a, b} {
		s.Granted(flow.Grant{Allowance: 1, Span: time.Millisecond})
	}
	a.submit('a', read)
	b.submit('b', read)
	a.submit('c', read)
	a.expect("n1 GET a")
	b.expect()
	return a, b
}

func TestGroupsGetAPoolsPlacesInTurn(t *testing.T) {
	a, b := scarce(t)
	woken := false
	b.member.wake = func() { woken = true }
	a.now += 10 * time.Millisecond
	a.Served(a.now, a.ticket("n1 GET a"))
	a.expect("a is committed")
	if !woken {
		t.Fatal("the group that waited was not woken")
	}
	b.Tick(a.now)
	b.expect("n1 GET b")
}

func TestAGroupThatDoesNotServeGivesUpItsPlaces(t *testing.T) {
	a, b := scarce(t)
	a.wait(electionTimeout * 9 / 8)
	b.Tick(a.now)
	b.expect("n1 GET b")
}

func TestASilentLeadersGroupsStillShareItsPlaces(t *testing.T) {
	a, b := scarce(t)
	b.SetView(b.now, View{1: {Silent: true}})
	b.Tick(a.now + resolution)
	b.expect()
}

func TestAnOutageThatEndsForAnotherGroupFirstIsNotTakenForAnOverload(t *testing.T) {
	a, b := pooled(t)
	for _, s := range []*story{a, b} {
		s.Granted(flow.Grant{Allowance: 1, Span: flow.Initial().Span})
	}
	b.SetView(b.now, View{1: {Silent: true}, 2: {Silent: true}, 3: {Silent: true}})
	for range 20 {
		b.submit('b', b.byDefault())
	}
	b.wait(5 * electionTimeout)

	a.now = b.now
	a.submit('a', read)
	a.Served(a.now, a.ticket("n1 GET a"))
	b.SetView(b.now, View{})
	b.wait(electionTimeout)
	if b.hasEnded("b") || b.count("n1 REQ b") == 0 {
		t.Errorf("the writes that waited in the outage were refused, or none was sent: %q", b.lines)
	}
}

func TestAnUrgentWriteMayBorrowTwiceThePoolsCredit(t *testing.T) {
	a, _ := pooled(t)
	a.cfg.Impatient = true
	for range 2 * narrowCredit {
		a.submit('a', settled)
	}
	a.lines = nil
	a.submit('b', settled)
	a.member.pool.speed.Served(a.now, 0, 1000, flow.Grant{Span: speedMemory}) // so the queue is no overload
	a.waitBehindOthers(electionTimeout * 7 / 8)
	a.expect()
	a.waitBehindOthers(electionTimeout * 3 / 8)
	a.expect("n1 REQ b FAILFAST TERM 4")
}
