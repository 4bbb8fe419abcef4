package engine

import (
	"github.com/tallyhoe/verdict/internal/model/flow"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// Nothing is really sent, and the time is made up.
func TestAClientsGroupsShareANodesWindow(t *testing.T) {
	const now = time.Hour
	c := &Client{opts: Options{MaxPending: 1 << 16}, groups: make([]*group, 2)}
	c.directory.Store(new(directory))
	c.outbox(1).Hear(flow.Report{Allowance: 1})
	for id := range c.groups {
		g := newGroup(c, cluster.GroupID(id), cluster.Founders([]cluster.NodeID{1, 2, 3}))
		g.logic.SetElectionTimeout(200 * time.Millisecond)
		g.logic.Leader(now, 1, 3, 1)
		r := g.logic.NewRequest()
		r.Kind = settle.Read
		g.logic.Submit(now, r)
		if held := g.logic.FlowState(now).Held; held != id {
			t.Errorf("group %d holds %d reads", id, held)
		}
	}
}

func TestAWriteIsKnownToEndAHoldByItsForm(t *testing.T) {
	for text, want := range map[string]bool{
		"SET seat sold IFEQ ann":   true,
		"delifeq seat ann":         true,
		"CART CONFIRM c {a}1 seat": true,
		"CART REFUND c":            true,
		"CLAIM pool ann":           true,
		"UNRESERVE pool ann":       true,
		"TXN IF {a}1 EQ ann IF {a}2 EQ ann THEN SET {a}1 sold SET {a}2 sold": true,

		"SET seat ann NX PX 1000":             false,
		"SET seat IFEQ":                       false,
		"RESERVE pool ann 1 PX 1000":          false,
		"TXN IF {a}1 ABSENT THEN SET {a}1 EQ": false,
		"DELIFEQ seat":                        false,
		"NOSUCH seat":                         false,
	} {
		var job Job
		for word := range strings.FieldsSeq(text) {
			job.Body = resp.AppendBulk(job.Body, word)
		}
		if job.endsHold(new(parsed)) != want {
			t.Errorf("%s: got %v", text, !want)
		}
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
