package settle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The queue is not the clients' doing, so it stays however little they send.
func TestWindowsDoNotCollapseBeforeAQueueThatTheyCannotShorten(t *testing.T) {
	long(t)
	for name, trouble := range map[string]func(*fleet){
		"slow peers":   func(f *fleet) { f.peers = 250 * ms },
		"a long round": func(f *fleet) { f.peers, f.way = 30*ms, 450*ms },
	} {
		for _, clients := range []int{4, 470} {
			t.Run(fmt.Sprint(name, ", ", clients, " clients"), func(t *testing.T) {
				t.Parallel()
				f := newFleet(1, 1)
				f.delay, f.confirms = 3*ms, 6
				for range clients {
					f.join(0)
				}
				f.offer(2*capacity, 2*time.Second)
				trouble(f)
				all, _ := f.offer(2*capacity, 5*time.Second)
				last, _ := f.offer(2*capacity, time.Second)
				if all.add(last); last.served < most(25, time.Second) || all.slowestWrite > 3*time.Second {
					t.Errorf("%d were served in the last second: %+v", last.served, all)
				}
			})
		}
	}
}

// What waits for the peers fills the node's total, which would shrink with what is then served.
func TestANodeTakesTheSharesThatItHasAssured(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	f.delay, f.confirms, f.sheds = 3*ms, 6, true
	for range 470 {
		f.join(0)
	}
	f.offer(2*capacity, time.Second)
	f.peers = 300 * ms
	f.offer(2*capacity, 3*time.Second)
	if last, _ := f.offer(2*capacity, time.Second); last.served < most(30, time.Second) || f.shed > 0 {
		t.Errorf("%d were served in the last second, and %d turned away in all", last.served, f.shed)
	}
}

func TestASurgeIsRefusedAtNodesThatJudgeNoOverload(t *testing.T) {
	long(t)
	f := sale(4, 5*ms)
	f.released = true
	f.offer(3*capacity, 2*time.Second)
	if got, _ := f.offer(3*capacity, time.Second); got.failed == 0 || got.slowest > 2*electionTimeout || got.served < most(90, time.Second) {
		t.Errorf("%+v", got)
	}
}

// Four of five clients have a home, at which no group of the saturated leader has a third of the window.
func TestClientsShareASaturatedLeaderWhicheverWayTheyCome(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "window-2", "the leader served")
	const nodes, groups, clients = 5, 40, 470
	f := newFleet(nodes, groups)
	f.delay, f.hot, f.way = 20*ms, 1, 20*ms
	for i := range clients {
		for _, c := range f.join(0).callers {
			if i%nodes > 0 {
				c.SetHomes(Homes{Order: []cluster.NodeID{cluster.NodeID(1 + i%nodes)}})
			}
		}
	}
	count := func() (served [2]int) {
		for i, gw := range f.gateways {
			for group := 0; group < groups; group += nodes {
				served[min(i%nodes, 1)] += gw.callers[group].concluded
			}
		}
		return served
	}
	f.offer(capacity, time.Second)
	f.offer(7*capacity, time.Second)
	before := count()
	_, queue := f.offer(7*capacity, time.Second)
	after := count()
	direct, homed := (after[0]-before[0])*5/clients, (after[1]-before[1])*5/4/clients
	if min(direct, homed) < most(50, time.Second)/clients || queue > 200 {
		open.Errorf("the leader served %d calls of a client without a home, and %d of one with, from a queue of %d ms", direct, homed, queue)
	}
}
