package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

var freshFaults = flag.Int("fresh-faults", 4, "how many nodes fail while bundles are read and seats are tried")

// A risingKey has one writer, which sets it to its name and ever higher numbers.
type risingKey struct {
	name       []byte
	sent, seen atomic.Int64 // seen is the highest that was acknowledged or read
}

func (k *risingKey) saw(n int64) {
	for old := k.seen.Load(); old < n && !k.seen.CompareAndSwap(old, n); {
		old = k.seen.Load()
	}
}

// A freshness judges reads and tries against what other clients, on other routes, had been told before.
type freshness struct {
	t            *testing.T
	clients      []*client.Client
	keys         [8][2]risingKey // by tag
	reads, tries atomic.Int64    // that were judged
}

func (f *freshness) anyClient() *client.Client { return f.clients[rand.N(len(f.clients))] }

// commit repeats a write under its ID until that is decided, and anew until it has committed.
func (f *freshness) commit(ctx context.Context, write *client.Command) bool {
	for id := client.NewID(); ctx.Err() == nil; {
		switch f.anyClient().Do(ctx, write, client.WithID(id)).Status {
		case client.Committed:
			return true
		case client.NotApplied:
			id = client.NewID()
		}
	}
	return false
}

func (f *freshness) raise(ctx context.Context, k *risingKey) {
	n := k.sent.Add(1)
	if f.commit(ctx, new(client.Command).Raw("SET", k.name, fmt.Appendf(nil, "%s %d", k.name, n))) {
		k.saw(n)
	}
}

// read starts a GET or an MGET.
func (f *freshness) read(c *client.Client, done func()) {
	tag, first := &f.keys[rand.N(len(f.keys))], rand.N(2)
	keys := []*risingKey{&tag[first], &tag[1-first]}[:1+rand.N(2)]
	var names [][]byte
	var least []int64
	for _, k := range keys {
		names, least = append(names, k.name), append(least, k.seen.Load())
	}
	judge := func(items []client.Item, err error) {
		defer done()
		if err != nil {
			return
		}
		for i, k := range keys {
			var n int64
			_, err := fmt.Sscanf(string(items[i].Value), string(k.name)+" %d", &n)
			if items[i].Found && err != nil || n < least[i] || n > k.sent.Load() {
				f.t.Errorf("%s was read as %q, after %d was seen", k.name, items[i].Value, least[i])
			}
			k.saw(n)
		}
		f.reads.Add(1)
	}
	if len(keys) == 1 {
		c.StartGet(names[0], judge)
	} else {
		c.StartMGet(names, judge)
	}
}

// try has the only buyer of a seat try it while it is free and while it is taken.
func (f *freshness) try(ctx context.Context, seat string) {
	seats := []string{seat + "-beside", seat}
	first := f.anyClient().TryHold(ctx, seats[1:], "ann", time.Hour)
	if first.Reason == client.Taken || first.Status == client.Committed && !first.Won() {
		f.t.Errorf("the free seat %s gave %v", seat, first)
	}
	for first.Status == client.Unknown && ctx.Err() == nil {
		first = f.anyClient().HoldAll(ctx, seats[1:], "ann", time.Hour, client.WithID(first.ID))
	}
	if first.Won() {
		second := f.anyClient().TryHold(ctx, seats, "bob", time.Hour)
		if second.Reason == client.Taken {
			f.tries.Add(1)
		} else if second.Status != client.NotApplied || second.Err == nil {
			f.t.Errorf("the taken seat %s gave %v", seat, second)
		}
		f.commit(ctx, new(client.Command).Del([]byte(seat)))
	}
}

// The simulator runs neither bundles nor TryHold. A frozen node wakes with reads in its sockets, and an old state.
func TestBundlesAndTriesAreFreshOnEveryRoute(t *testing.T) {
	heavy(t)
	t.Parallel()
	cluster := startCluster(t, local.Config{Nodes: 4, Replicas: 3, Groups: 4})
	f := &freshness{t: t}
	for _, o := range []client.Options{{Routing: client.ToHomes}, {Routing: client.ToHomes, Patient: true}, {Routing: client.ToLeaders}, {SpreadReads: true}} {
		f.clients = append(f.clients, dialLibrary(t, cluster, o))
	}
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	repeat := func(step func()) {
		all.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); time.Sleep(time.Millisecond) {
				step()
			}
		})
	}
	for tag := range f.keys {
		for i := range f.keys[tag] {
			f.keys[tag][i].name = fmt.Appendf(nil, "{%d}%d", tag, i)
		}
		repeat(func() { f.raise(ctx, &f.keys[tag][rand.N(2)]) })
		repeat(func() { f.try(ctx, fmt.Sprintf("{%d}seat", tag)) })
	}
	for _, c := range f.clients {
		var open atomic.Int64
		repeat(func() {
			c.Poll(func() {
				for i := 0; i < 8 && open.Load() < 200; i++ {
					open.Add(1)
					all.Add(1)
					f.read(c, func() { open.Add(-1); all.Done() })
				}
			})
		})
	}
	progress := func() {
		reads, tries := f.reads.Load()+500, f.tries.Load()+30
		eventually(t, "reads and tries are answered", func() bool { return t.Failed() || f.reads.Load() > reads && f.tries.Load() > tries })
	}
	for turn := range *freshFaults {
		progress()
		leader, _ := roles(t, cluster, fmt.Sprintf("{%d}", turn%len(f.keys)))
		heal := []leaderFault{freezeLeader, killLeader}[turn%2](t, leader, nil)
		progress()
		heal()
		must(t, cluster.WaitReady(bounded(t)))
	}
	progress()
	t.Logf("%d reads and %d pairs of tries were judged", f.reads.Load(), f.tries.Load())
}
