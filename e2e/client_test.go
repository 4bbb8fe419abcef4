package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func dialClient(t testing.TB, c *local.Cluster, o client.Options) *client.Client {
	t.Helper()
	o.Timeout, o.Patient = testTimeout, true
	cl, err := client.Dial(bounded(t), c.Addrs(), o)
	must(t, err)
	t.Cleanup(cl.Close)
	return cl
}

// A dam is a Dial hook that holds back one node's replies, once shut, until it
// bursts. Then they are delivered, or lost with their connections.
type dam struct {
	addr       string
	shut, lose atomic.Bool
	burst      func()
	hasBurst   context.Context
}

func newDam(t testing.TB, n *local.Node) *dam {
	d := &dam{addr: n.Addr}
	d.hasBurst, d.burst = context.WithCancel(t.Context())
	return d
}

func (d *dam) dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil || addr != d.addr {
		return c, err
	}
	return dammed{c, d}, nil
}

type dammed struct {
	net.Conn
	*dam
}

func (c dammed) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.shut.Load() {
		if <-c.hasBurst.Done(); c.lose.Load() {
			return 0, io.ErrUnexpectedEOF
		}
	}
	return n, err
}

// A flight is holds that are all sent to one leader, and what was said of them.
type flight struct {
	leader   string
	outcomes []client.Outcome
	finished []time.Time
	pending  sync.WaitGroup

	mu       sync.Mutex
	straight map[client.ID]uint64         // the exchange in which each went to the leader
	late     map[client.ID]client.Outcome // the leader's own answer
}

func flightSeat(i int) string { return fmt.Sprint("{flight}", i) }

func (f *flight) observe(e client.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.Kind == client.Attempted && e.Node == f.leader && e.Term != 0 {
		f.straight[e.ID] = e.Exchange
	} else if e.Kind == client.Answered && f.straight[e.ID] == e.Exchange {
		f.late[e.ID] = e.Answer
	}
}

func (f *flight) counts() (straight, late int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.straight), len(f.late)
}

func (f *flight) send(cl *client.Client, from, to int) {
	var cmd client.Command
	for i := from; i < to; i++ {
		f.pending.Add(1)
		cl.Start(cmd.Hold([]byte(flightSeat(i)), []byte("ann"), time.Hour), func(o client.Outcome) {
			f.outcomes[i], f.finished[i] = o, time.Now()
			f.pending.Done()
		}, client.Once())
	}
}

// The leader dies with 20,000 writes unanswered: some committed, some on their
// way through the log, and half not even read.
func TestClientWritesSentToADeadLeader(t *testing.T) {
	const writes, electionTimeout = 20_000, 3 * time.Second
	for _, fault := range []string{"killed", "paused"} {
		t.Run(fault, func(t *testing.T) {
			heavy(t)
			c := startCluster(t, local.Config{Nodes: 5, Groups: 1, ElectionTimeout: electionTimeout, ServeFlags: withoutSuspicion})
			leader, others := roles(t, c, flightSeat(0))
			witness := dial(t, others[0].Addr)
			witness.do("SET", "warm", "up")

			d := newDam(t, leader)
			f := &flight{
				leader: leader.Name, outcomes: make([]client.Outcome, writes), finished: make([]time.Time, writes),
				straight: map[client.ID]uint64{}, late: map[client.ID]client.Outcome{},
			}
			cl := dialClient(t, c, client.Options{Dial: d.dial, Observe: f.observe})
			must(t, cl.Connect(bounded(t)))

			d.shut.Store(true)
			f.send(cl, 0, writes/2)
			eventually(t, "the first hold commits", func() bool { return witness.do("GET", flightSeat(0)) != nil })
			leader.Pause()
			f.send(cl, writes/2, writes)
			if straight, _ := f.counts(); straight != writes {
				t.Fatalf("only %d writes went straight to the leader", straight)
			}
			if fault == "killed" {
				leader.Kill()
				d.lose.Store(true)
				d.burst()
			}
			roles(t, c, flightSeat(0))
			elected := time.Now()
			f.pending.Wait()

			if fault == "paused" {
				leader.Resume()
				d.burst()
				eventually(t, "the old leader has answered them all", func() bool { _, late := f.counts(); return late == writes })
			}
			f.judge(t, cl, elected.Add(2*electionTimeout))
		})
	}
}

func (f *flight) judge(t *testing.T, cl *client.Client, deadline time.Time) {
	const perRead = 1000
	tally := map[client.Status]int{}
	var seats []client.Item
	for i, o := range f.outcomes {
		if i%perRead == 0 {
			keys := make([]string, perRead)
			for k := range keys {
				keys[k] = flightSeat(i + k)
			}
			var err error
			seats, err = cl.MGet(bounded(t), keys...)
			must(t, err)
		}
		f.mu.Lock()
		late := f.late[o.ID]
		f.mu.Unlock()

		switch tally[o.Status]++; {
		case !o.Won() && o.Status != client.NotApplied:
			t.Fatalf("hold %d is %v", i, o)
		case f.finished[i].After(deadline):
			t.Fatalf("hold %d was decided %v too late", i, f.finished[i].Sub(deadline))
		case seats[i%perRead].Found != o.Won():
			t.Fatalf("hold %d is %v, but its seat is %+v", i, o, seats[i%perRead])
		case o.Attempts == 1 && (late.Status == client.Committed || late.Status == client.NotApplied) && late.Position != o.Position:
			t.Fatalf("hold %d is %v, but the old leader says %v", i, o, late)
		}
	}
	if t.Log(tally); tally[client.Committed] == 0 || tally[client.NotApplied] < len(f.outcomes)/2 {
		t.Fatal("the fault did not leave writes of both kinds")
	}
}

// count has a few callers add to a counter each and read it back, until the
// faults are over. None may see a failure, a lost or doubled write, or a stale read.
func count(t *testing.T, cl *client.Client, faults func(progress func())) {
	const callers = 24
	ctx := bounded(t)
	var counts [callers]atomic.Int64
	var stop atomic.Bool
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop.Store(true)
	for i := range callers {
		wg.Go(func() {
			for key := fmt.Sprint("counter", i); !stop.Load(); {
				want := counts[i].Load() + 1
				o := cl.Incr(ctx, key, 1)
				item, err := cl.Get(ctx, key)
				if o.Status != client.Committed || o.Result.N != want || string(item.Value) != strconv.FormatInt(want, 10) {
					t.Errorf("increment %d of %s is %v with result %d; then it reads %q, %v", want, key, o, o.Result.N, item.Value, err)
					stop.Store(true)
				}
				counts[i].Store(want)
			}
		})
	}
	progress := func() {
		for i := range counts {
			before := counts[i].Load()
			eventually(t, "every caller gets on", func() bool { return stop.Load() || counts[i].Load() > before+1 })
		}
	}
	progress()
	faults(progress)
}

func TestClientThroughRollingRestart(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 5, Groups: 8})
	count(t, dialClient(t, c, client.Options{SpreadReads: true}), func(progress func()) {
		for _, n := range c.Nodes() {
			must(t, n.Stop(bounded(t)))
			must(t, n.Start())
			must(t, c.WaitReady(bounded(t)))
			progress()
		}
	})
}

func TestClientThroughKillsAndPauses(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 5, Groups: 8, Replicas: 3})
	count(t, dialClient(t, c, client.Options{}), func(progress func()) {
		for range 2 {
			leader, _ := roles(t, c, "counter0")
			leader.Kill()
			progress()
			must(t, leader.Start())
			must(t, c.WaitReady(bounded(t)))

			leader, _ = roles(t, c, "counter0")
			leader.Pause()
			progress()
			leader.Resume()
			must(t, c.WaitReady(bounded(t)))
			progress()
		}
	})
}

func TestClientCutOffFromAHealthyLeader(t *testing.T) {
	c := startCluster(t, local.Config{})
	leader, _ := roles(t, c, "counter0")
	d := newDam(t, leader)
	count(t, dialClient(t, c, client.Options{Dial: d.dial}), func(progress func()) {
		d.shut.Store(true)
		progress()
		d.burst()
		progress()
	})
}
