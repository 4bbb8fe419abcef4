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

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

var faultRounds = flag.Int("fault-rounds", 1, "how often TestHoldsIDsAndVersionsUnderFaults plays each of its faults")

// A trial has clients that never send a command twice, and counts the cases that they have judged.
type trial struct {
	*testing.T
	ctx   context.Context
	nodes []*redis.Client
	keys  atomic.Int64

	mu    sync.Mutex
	cases map[string]int
}

func (t *trial) anyNode() *redis.Client { return t.nodes[rand.IntN(len(t.nodes))] }
func (t *trial) newKey() string         { return fmt.Sprint("key", t.keys.Add(1)) }

func (t *trial) saw(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cases[what]++
}

// commit returns the result of a write, if it is told that the write has committed.
func (t *trial) commit(write ...any) (result any, ok bool) {
	return committedResult(t.anyNode().Do(t.ctx, append([]any{"REQ", newID().String()}, write...)...))
}

func committedResult(cmd *redis.Cmd) (result any, ok bool) {
	reply, _ := cmd.Slice()
	if len(reply) == 0 || reply[0] != "committed" {
		return nil, false
	}
	return resultOf(reply), true
}

func (t *trial) watchHold() {
	key, ttl, sent := t.newKey(), time.Duration(100+rand.IntN(900))*time.Millisecond, time.Now()
	if _, ok := t.commit("SET", key, "ann", "PX", ttl.Milliseconds()); !ok {
		return
	}
	time.Sleep(ttl * 3 / 4)
	for t.ctx.Err() == nil && t.anyNode().Get(t.ctx, key).Err() != redis.Nil {
		time.Sleep(2 * time.Millisecond)
	}
	const rounding = 2 * time.Millisecond
	if lasted := time.Since(sent); t.ctx.Err() == nil && lasted < ttl-rounding {
		t.Errorf("a hold of %v was gone after %v", ttl, lasted)
	}
	t.saw("hold")
}

// writeBehindEarlyID sends a write whose ID is about to become valid, and a plain one behind it.
func (t *trial) writeBehindEarlyID() {
	date := time.Now().Add(outcome.MaxLead + rand.N(300*time.Millisecond) - 100*time.Millisecond)
	key, p := t.newKey(), t.anyNode().Pipeline()
	first := p.Do(t.ctx, "REQ", outcome.NewID(date.UnixMilli(), rand.Uint64(), rand.Uint64()).String(), "INCR", key)
	second := p.IncrBy(t.ctx, key, 10)
	_, _ = p.Exec(t.ctx) // each command has its own error
	result, committed := committedResult(first)
	ahead, late := redis.HasErrorPrefix(first.Err(), "IDAHEAD"), redis.HasErrorPrefix(second.Err(), "NOTREADY")
	if !committed && !ahead || second.Err() != nil && !late {
		return
	}
	want := int64(0)
	if committed {
		want++
	}
	if !late {
		want += 10
	}
	time.Sleep(time.Until(date.Add(50*time.Millisecond - outcome.MaxLead)))
	final, ok := t.commit("INCRBY", key, 0)
	if committed && result != int64(1) || !late && second.Val() != want || ok && final != want {
		t.Errorf("%v, then %v, left %v", first, second, final)
	}
	t.saw(fmt.Sprintf("ahead %v, late %v", ahead, late))
}

func (t *trial) testAbsentVersion() {
	key, created := t.newKey(), rand.IntN(2) == 0
	read, err := t.anyNode().Do(t.ctx, "GETV", key).Slice()
	if err != nil {
		return
	}
	if created {
		if _, ok := t.commit("SET", key, "ann", "PX", 1); !ok {
			return
		}
	}
	time.Sleep(rand.N(200 * time.Millisecond))
	won, ok := t.commit("TXN", "IF", key, "VERSION", read[1], "THEN", "SET", key, "bob")
	if created && won == int64(1) {
		t.Errorf("version %v of %s held, though the key had been written", read[1], key)
	}
	if ok {
		t.saw(fmt.Sprintf("created %v, won %v", created, won))
	}
}

func TestHoldsIDsAndVersionsUnderFaults(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Replicas: 3})
	ctx, cancel := context.WithCancel(t.Context())
	tr := &trial{T: t, ctx: ctx, cases: map[string]int{}}
	for _, addr := range c.Addrs() {
		node := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, DialerRetries: 1})
		defer node.Close()
		tr.nodes = append(tr.nodes, node)
	}
	var clients sync.WaitGroup
	stop := func() { cancel(); clients.Wait() }
	defer stop()
	for range 8 {
		for _, play := range []func(){tr.watchHold, tr.writeBehindEarlyID, tr.testAbsentVersion} {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					play()
				}
			})
		}
	}

	const pause = 600 * time.Millisecond
	freeze := func(nodes []*local.Node, meanwhile func()) {
		for _, n := range nodes {
			n.Pause()
		}
		meanwhile()
		time.Sleep(pause)
		for _, n := range nodes {
			n.Resume()
		}
	}
	hold, unwitnessed := takeTimedHold(t, c), time.Duration(0)
	faults := []func(leader *local.Node, others []*local.Node){
		func(leader *local.Node, _ []*local.Node) { must(t, leader.Restart()) },
		func(leader *local.Node, _ []*local.Node) { freeze([]*local.Node{leader}, func() {}) },
		func(*local.Node, []*local.Node) { freeze(c.Nodes(), func() {}) },
		func(*local.Node, []*local.Node) { restartAllAfter(t, c, pause) },
		func(leader *local.Node, others []*local.Node) { // the only witness of the last entry dies
			began := time.Now()
			freeze(others, func() { time.Sleep(pause / 20); leader.Kill() })
			unwitnessed += time.Since(began)
			must(t, leader.Start())
		},
	}
	for i := range *faultRounds * len(faults) {
		faults[i%len(faults)](roles(t, c, "held"))
		hold.expectAge(c, fmt.Sprint("fault ", i%len(faults)), 0, unwitnessed)
		time.Sleep(pause / 2)
	}
	stop()
	t.Log(tr.cases)
	for _, what := range []string{"hold", "ahead true, late false", "ahead false, late false", "created true, won 0", "created false, won 1"} {
		if tr.cases[what] == 0 {
			t.Errorf("no case of %q was judged", what)
		}
	}
}
