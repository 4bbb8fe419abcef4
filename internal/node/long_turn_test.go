package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/sys/cputime"
)

// A node refuses a FAILFAST write that has waited for half an election timeout of running time.
// If its own work does not count, that refusal is late just when it is needed.
func TestALongTurnCountsAsRunningTime(t *testing.T) {
	if cputime.Used() == 0 {
		t.Skip("this system cannot tell work from a pause")
	}
	nodes, _ := startNodes(t, 1, 1)
	l, work := &nodes[0].loop, nodes[0].settings.ElectionTimeout/2
	counted := make(chan time.Duration, 1)
	l.inbox.post(func() {
		before := l.now.Running
		for began, used := time.Now(), cputime.Used(); time.Since(began) < work || cputime.Used()-used < work; {
		}
		l.readClocks()
		counted <- l.now.Running - before
	})
	if got := <-counted; got < work {
		t.Errorf("a turn that worked for %v counted as %v of running time", work, got)
	}
}

func TestAPauseInATurnDoesNotCountAsRunningTime(t *testing.T) {
	l := &loop{node: new(Node), started: time.Now()}
	l.node.settings.ElectionTimeout = time.Hour
	l.work.used = cputime.Used()
	l.started = l.started.Add(-time.Hour)
	if l.readClocks(); l.now.Running != 2*l.node.settings.Tick() {
		t.Errorf("an hour without work counted as %v", l.now.Running)
	}
}

func TestTheQuotaFollowsTheTimeThatTurnsTake(t *testing.T) {
	q := newQuota(4)
	for _, perCost := range []time.Duration{time.Microsecond, 5 * time.Microsecond, 300 * time.Nanosecond} {
		for range 30 {
			q.adjust(time.Duration(q.size)*perCost, false)
		}
		if took := time.Duration(q.size) * perCost; took < turnTime*3/4 || took > turnTime*5/4 {
			t.Errorf("at %v for a read, a turn takes %v", perCost, took)
		}
	}
}

type ignoring struct{}

func (ignoring) Finished(*request.Request) {}

// Long turns leave much in flight, so a quota that grew with that would make them longer still.
func TestATurnTakesInNoMoreBecauseMuchIsInFlight(t *testing.T) {
	nodes, stop := startNodes(t, 2, 2)
	stop[1]()
	n, query := nodes[0], command.NewQuery(nil, command.Values).With([]byte("k"))
	for range 200 {
		reads := make([]*request.Request, 256)
		for i := range reads {
			reads[i] = &request.Request{Kind: request.Read, Query: query, Owner: ignoring{}}
		}
		if room := n.Submit(reads); room != nil {
			<-room
		}
	}
	var quota int
	n.loop.inbox.put(func() { quota = n.loop.inbox.quota })
	if quota > maxHands*quotaPerCore {
		t.Errorf("the next turn may take in %d reads", quota)
	}
}

// In an overload, the turns between two intakes are quick, however long those take.
func TestATurnThatSkipsWaitingRequestsDoesNotRaiseTheQuota(t *testing.T) {
	nodes, _ := startNodes(t, 1, 1)
	n, l := nodes[0], &nodes[0].loop
	n.between(func() {
		l.nextIntake = l.now.Running + time.Hour
		n.Submit([]*request.Request{{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("k")), Owner: ignoring{}}})
	})
	n.between(func() { l.quota.size = leastQuota })
	size := leastQuota
	for i := 0; i < 100 && size == leastQuota; i++ {
		n.between(func() { size = l.quota.size })
	}
	if size != leastQuota {
		t.Errorf("the quota rose from %d to %d while a request waited", leastQuota, size)
	}
}
