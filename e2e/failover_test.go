package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// withoutSuspicion leaves a silent leader in office for a whole election timeout,
// for a test that needs the time.
var withoutSuspicion = []string{"--suspect-after", "1m"}

// Half of the holds reach the leader and half never do, so neither verdict
// would be right for all. The election timeout is long enough for all of them to
// be seen pending first, and for a busy machine not to decide the test.
func TestPendingHoldsAtFollowersGetVerdicts(t *testing.T) {
	heavy(t)
	const holds = 20_000
	timeout := 4 * time.Second
	if raceDetector() {
		timeout *= 3
	}
	for _, fault := range []string{"killed", "paused"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, local.Config{Nodes: 5, Groups: 1, ElectionTimeout: timeout, ServeFlags: withoutSuspicion})
			leader, followers := roles(t, c, "seat")
			for _, n := range followers {
				dial(t, n.Addr).expect("OK", "SET", "warm", "up")
			}
			origin, rest := followers[0], followers[1:]
			flight := &holdFlight{t: t}

			for _, n := range rest {
				n.Pause()
			}
			flight.send(origin, holds/2)
			// With nothing committing, the leader logs only as many entries as its window allows.
			const window = 256
			eventually(t, "the first half is pending, and in the leader's log as far as it may be", func() bool {
				pending, placed, entries := pendingAt(t, origin)
				t.Logf("%d pending, %d of them logged in %d entries", pending, placed, entries)
				flight.expectNoAnswers()
				return pending == holds/2 && (placed == pending || entries >= window)
			})
			leader.Pause()
			for _, n := range rest {
				n.Resume()
			}
			for _, n := range followers {
				flight.send(n, holds/2/len(followers))
			}
			eventually(t, "all are pending", func() bool {
				pending, _, _ := pendingAt(t, origin)
				flight.expectNoAnswers()
				return pending == holds
			})

			if fault == "killed" {
				leader.Kill()
			}
			roles(t, c, "seat")
			elected := time.Now()
			flight.receivers.Wait()
			flight.judge(elected.Add(2*timeout), holds/2)

			if leader.Resume(); fault == "killed" {
				must(t, leader.Start())
			}
			must(t, c.WaitReady(bounded(t)))
			dial(t, leader.Addr).expect("OK", "SET", "after", "waking")
			for _, n := range c.Nodes() {
				flight.compare(n)
			}
		})
	}
}

// pendingAt returns how many proposals the cluster's running nodes hold, of
// how many they know the position, and in how many entries those are.
func pendingAt(t *testing.T, n *local.Node) (pending, placed, entries int) {
	t.Helper()
	var list struct{ Proposals []struct{ Index uint64 } }
	must(t, json.Unmarshal(fmt.Append(nil, dial(t, n.Addr).do("VERDICT", "pending")), &list))
	indexes := map[uint64]bool{}
	for _, p := range list.Proposals {
		if p.Index != 0 {
			indexes[p.Index] = true
			placed++
		}
	}
	return len(list.Proposals), placed, len(indexes)
}

// A holdFlight is FAILFAST holds, each on a seat of its own, and their answers.
type holdFlight struct {
	t         *testing.T
	receivers sync.WaitGroup

	mu    sync.Mutex
	sent  int
	holds []answeredHold
}

type answeredHold struct {
	seat  string
	id    outcome.ID // also the token
	reply any
	at    time.Time
}

func (f *holdFlight) send(n *local.Node, count int) {
	conn, holds := dial(f.t, n.Addr), make([]answeredHold, count)
	for i := range holds {
		f.sent++
		holds[i] = answeredHold{seat: fmt.Sprint("{seat}", f.sent), id: newID()}
		conn.send("REQ", holds[i].id, "FAILFAST", "SET", holds[i].seat, holds[i].id, "NX", "PX", time.Hour.Milliseconds())
	}
	must(f.t, conn.flush())
	f.receivers.Go(func() {
		for _, h := range holds {
			var err error
			if h.reply, err = conn.receive(); err != nil {
				f.t.Errorf("no answer from %s: %v", n.Name, err)
				return
			}
			h.at = time.Now()
			f.mu.Lock()
			f.holds = append(f.holds, h)
			f.mu.Unlock()
		}
	})
}

func (f *holdFlight) expectNoAnswers() {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.holds) > 0 {
		f.t.Fatalf("%d holds were answered before the fault, the first with %v", len(f.holds), f.holds[0].reply)
	}
}

func (f *holdFlight) judge(deadline time.Time, unreceived int) {
	counts, latest := map[string]int{}, time.Time{}
	for _, h := range f.holds {
		v := verdictOf(h.reply)
		if counts[v]++; v != "not-applied" && (v != "committed" || resultOf(h.reply) != "OK") {
			f.t.Fatalf("the hold of %s got %v", h.seat, h.reply)
		}
		if h.at.After(latest) {
			latest = h.at
		}
	}
	f.t.Logf("%v; the last came %v before the deadline", counts, deadline.Sub(latest))
	if len(f.holds) != f.sent || latest.After(deadline) {
		f.t.Errorf("%d of %d holds were answered, the last %v after two election timeouts", len(f.holds), f.sent, latest.Sub(deadline))
	}
	if counts["committed"] == 0 || counts["not-applied"] < unreceived {
		f.t.Errorf("got %v; want some committed, and at least %d not applied", counts, unreceived)
	}
}

// compare checks that n shows exactly the holds that were called committed.
func (f *holdFlight) compare(n *local.Node) {
	conn := dial(f.t, n.Addr)
	for holds := range slices.Chunk(f.holds, 1000) {
		args := []any{"MGET"}
		for _, h := range holds {
			args = append(args, h.seat)
		}
		values, _ := conn.served(args...).([]any)
		for i, h := range holds {
			var want any
			if verdictOf(h.reply) == "committed" {
				want = h.id.String()
			}
			if values[i] != want {
				f.t.Fatalf("the hold of %s got %v, but %s shows %v", h.seat, h.reply, n.Name, values[i])
			}
		}
	}
}

// With an election timeout of a minute, only suspicion can replace the leader within the test's timeout.
func TestAFrozenLeaderIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1, ElectionTimeout: time.Minute})
	leader, followers := roles(t, c, "seat")
	conn := dial(t, followers[0].Addr)
	conn.commit(newID(), "SET", "seat", "free")
	leader.Pause()
	frozen := time.Now()
	conn.commit(newID(), "SET", "seat", "sold")
	if took := time.Since(frozen); took > time.Minute/2 {
		t.Errorf("the write took %v, as if it had waited for the election timeout", took)
	}
}
