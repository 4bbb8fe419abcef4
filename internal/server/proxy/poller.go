package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	busyRate   = 50_000 // requests a second
	busyRound  = 200 * time.Microsecond
	judgeEvery = 100 * time.Millisecond
)

// A poller has the loops that serve the clients also read and write the nodes' sockets, once
// in each round, while the proxy is busy. A request then stays on one thread, and wakes no other.
type poller struct {
	engine *engine.Client
	task   *reactor.Task
	busy   atomic.Bool
}

// pollWhileBusy runs a poller until ctx ends.
func pollWhileBusy(ctx context.Context, loops *reactor.Pool, e *engine.Client, c *counts) {
	if !loops.RestsExactly() {
		return
	}
	p := &poller{engine: e}
	p.task = loops.NewTask(reactor.Work, p.run)
	defer p.setBusy(loops, false)
	served := func() int64 { return c.Reads.Load() + c.Writes[outcome.Committed].Load() }
	for before := served(); sleep.For(ctx, judgeEvery); before = served() {
		p.setBusy(loops, float64(served()-before) >= busyRate*judgeEvery.Seconds())
	}
}

func (p *poller) setBusy(loops *reactor.Pool, busy bool) {
	if p.busy.Swap(busy) == busy {
		return
	}
	var pace reactor.Pace
	if busy {
		pace.Round = busyRound
	}
	loops.SetPace(pace)
	p.task.Wake()
}

func (p *poller) run() {
	if p.busy.Load() {
		p.engine.Poll(func() {})
		p.task.Wake()
	} else {
		p.engine.EndPolls()
	}
}
