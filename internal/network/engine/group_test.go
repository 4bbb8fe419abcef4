package engine

import (
	"github.com/tallyhoe/verdict/internal/model/flow"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

// refuses has a new group of c send one write and hold another. After wait, a node is overloaded. It reports
// whether the group then refuses the held one. Nothing is really sent, and the time is made up.
func refuses(c *Client, id cluster.GroupID, now settle.Time, wait time.Duration) bool {
	g := newGroup(c, id, cluster.Founders([]cluster.NodeID{1, 2, 3}))
	g.logic.SetElectionTimeout(200 * time.Millisecond)
	g.logic.Leader(now, 1, 3, 1)
	g.logic.Granted(flow.Grant{Allowance: 1, Span: time.Millisecond})
	for range 2 {
		r := g.logic.NewRequest()
		r.Kind, r.Fresh, r.Cost = settle.Write, true, flow.WriteCost(1, 0)
		g.logic.Submit(now, r)
	}
	g.logic.Shed(now+wait, g.unsent[0])
	g.logic.Tick(now + wait)
	refused := len(g.finished) > 0
	g.logic.AbandonAll(now + wait)
	g.logic.Tick(now + wait) // which frees its place at the node
	return refused
}

func TestAClientsGroupsShareTheirRefusals(t *testing.T) {
	const start, short, surge = time.Hour, 100 * time.Millisecond, 400 * time.Millisecond
	c := &Client{opts: Options{MaxPending: 1 << 16}, groups: make([]*group, 3)}
	c.directory.Store(new(directory))

	if refuses(c, 0, start, short) {
		t.Fatal("a group refused its one held write before any surge")
	}
	if !refuses(c, 1, start+short, surge) {
		t.Fatal("a group refused nothing in a surge")
	}
	if !refuses(c, 2, start+short+surge, short) {
		t.Error("a group kept its one held write just after another's surge")
	}
}

func TestAReadThatFailsGetsNoItems(t *testing.T) {
	g := newGroup(&Client{groups: make([]*group, 1)}, 0, cluster.Founders([]cluster.NodeID{1}))
	g.lock(time.Hour, nil)
	failed := Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Err: ErrOverloaded}
	g.finished = append(g.finished, finished{failed, callerFunc(func(r Report, items []Item) {
		if items != nil || r.Err != ErrOverloaded {
			t.Errorf("got %+v, %v", items, r.Err)
		}
	})})
	g.unlock([]Item{{Found: true, Value: []byte("another's")}})
}

type callerFunc func(Report, []Item)

func (f callerFunc) Finished(r Report, items []Item) { f(r, items) }

func TestAFullGroupRefusesWithoutItsLockButNothingThatSettlesAWrite(t *testing.T) {
	const now = time.Hour
	c := &Client{opts: Options{MaxPending: 10, Timeout: time.Hour}, groups: make([]*group, 1), maxSettling: 10}
	c.directory.Store(new(directory))
	g := newGroup(c, 0, cluster.Founders([]cluster.NodeID{1}))
	c.groups[0] = g
	g.fullUntil.Store(int64(now + 1))
	var got []Report
	fill := func(kind settle.Kind, fresh bool) func(*Request) {
		return func(r *Request) {
			r.Kind, r.Fresh, r.ID[0] = kind, fresh, byte(kind)
			r.Data.Caller = callerFunc(func(r Report, _ []Item) { got = append(got, r) })
		}
	}
	for _, kind := range []settle.Kind{settle.Write, settle.Read} {
		got = nil
		g.lock(now, ErrOverloaded)
		c.Submit(0, now, nil, fill(kind, true))
		r := g.logic.NewRequest()
		fill(kind, true)(r)
		g.logic.DeclineAsOverloaded(now, r)
		g.unlock(nil)
		if len(got) != 2 || got[0] != got[1] {
			t.Errorf("without the lock, and with it: %+v", got)
		}
	}
	for _, kind := range []settle.Kind{settle.Write, settle.Cancel, settle.Fate} {
		if g.turnAway(fill(kind, false)) {
			t.Errorf("a request of kind %d was refused, though its write may have been sent", kind)
		}
	}
}
