package engine

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/window"
	"github.com/tallyhoe/verdict/internal/settle"
)

// refusals gives a new group of c so many writes more than its window has room for, and returns
// how many it has refused after wait. Nothing is sent or answered, and the time is made up.
func refusals(c *Client, id cluster.GroupID, now settle.Time, held int, wait time.Duration) int {
	g := newGroup(c, id, cluster.Founders([]cluster.NodeID{1, 2, 3}))
	g.logic.SetElectionTimeout(time.Second)
	for i := range window.Least + held {
		if i == window.Least {
			g.logic.Delayed(now, window.Least)
		}
		r := g.logic.NewRequest()
		r.Kind, r.Fresh = settle.Write, true
		g.logic.Submit(now, r)
	}
	g.logic.Tick(now + wait)
	return len(g.finished)
}

func TestAClientsGroupsShareTheirRefusals(t *testing.T) {
	const start, short, surge = time.Hour, 100 * time.Millisecond, 200 * time.Millisecond
	c := &Client{opts: Options{MaxPending: 1 << 16}, groups: make([]*group, 3)}
	c.directory.Store(new(directory))

	if refusals(c, 0, start, 1, short) != 0 {
		t.Fatal("a group refused its one held write before any surge")
	}
	if refusals(c, 1, start+short, 2*window.Least, surge) == 0 {
		t.Fatal("a group refused nothing in a surge")
	}
	if refusals(c, 2, start+short+surge, 1, short) != 1 {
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
