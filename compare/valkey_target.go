package main

import (
	"context"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A valkeyTarget is the [load.Target] that reaches a Valkey cluster. WAIT blocks its
// connection, so reads have connections of their own, and a whole batch of writes shares one wait.
type valkeyTarget struct {
	routes        *valkeyRoutes
	reads, writes []chan *valkeyRequest // by shard
}

const (
	maxBatch  = 2048
	maxQueued = 1 << 17
)

func newValkeyTarget(ctx context.Context, s setup, routes *valkeyRoutes) *valkeyTarget {
	var wait []byte
	if !s.NoWait {
		// For a majority, however long it takes. With appendfsync always, a server syncs before it sends anything.
		// WAITAOF would wait for the replicas' next report too, which can take a second.
		wait = appendCommand(nil, "WAIT", strconv.Itoa(s.Copies/2), "0")
	}
	queue := func(shard int, wait []byte) chan *valkeyRequest {
		requests := make(chan *valkeyRequest, maxQueued)
		for range s.Pipelines {
			p := valkeyPipeline{requests: requests, wait: wait}
			go p.run(ctx, routes, shard)
		}
		return requests
	}
	t := &valkeyTarget{routes: routes}
	for shard := range s.Shards {
		t.reads, t.writes = append(t.reads, queue(shard, nil)), append(t.writes, queue(shard, wait))
	}
	return t
}

// Groups implements [load.Target].
func (t *valkeyTarget) Groups() int { return len(t.reads) }

func (t *valkeyTarget) shardOf(key []byte) int {
	return int(cluster.GroupOf(cluster.Slot(key), t.Groups()))
}

// Send implements [load.Target].
func (t *valkeyTarget) Send(cmd *load.Command, call *load.Call) {
	queues := t.writes
	if cmd.Kind == load.Read {
		queues = t.reads
	}
	queues[t.shardOf(cmd.Keys[0])] <- newValkeyRequest(cmd, call)
}

// A valkeyPipeline sends requests to a shard's primary in batches, on one connection at a time.
type valkeyPipeline struct {
	requests <-chan *valkeyRequest
	wait     []byte           // the command that follows each batch, if any
	batch    []*valkeyRequest // taken, and not finished
	taken    time.Time
	out      []byte
}

// run sends a batch again after any error, until retryLimit.
func (p *valkeyPipeline) run(ctx context.Context, routes *valkeyRoutes, shard int) {
	for ctx.Err() == nil {
		primary := routes.primary(shard)
		err := p.serve(primary)
		if time.Since(p.taken) > retryLimit {
			for _, r := range p.batch {
				r.call.Finish(load.Answer{Kind: history.Failed, Reason: err.Error()})
			}
			p.batch = nil
		}
		sleep.For(primary.current, routeInterval)
	}
}

// serve returns at the first error, or when the primary is replaced.
func (p *valkeyPipeline) serve(primary valkeyPrimary) error {
	ctx, hangUp := context.WithCancel(primary.current)
	defer hangUp()
	c, err := dial(ctx, primary.addr)
	if err != nil {
		return err
	}
	script, err := c.do("SCRIPT", "LOAD", writeScript)
	for err == nil {
		if err := p.fill(ctx); err != nil {
			return err
		}
		err = p.exchange(c, script)
	}
	return err
}

// fill takes all the requests that wait, unless a batch is still to be sent again.
func (p *valkeyPipeline) fill(ctx context.Context) error {
	if len(p.batch) > 0 {
		return nil
	}
	select {
	case r := <-p.requests:
		p.batch, p.taken = append(p.batch, r), time.Now()
	case <-ctx.Done():
		return ctx.Err()
	}
	for len(p.batch) < maxBatch {
		select {
		case r := <-p.requests:
			p.batch = append(p.batch, r)
		default:
			return nil
		}
	}
	return nil
}

// exchange finishes all of the batch, or none of it.
func (p *valkeyPipeline) exchange(c conn, script string) error {
	p.out = p.out[:0]
	for _, r := range p.batch {
		p.out = r.appendAttempt(p.out, script)
	}
	p.out = append(p.out, p.wait...)
	if _, err := c.Write(p.out); err != nil {
		return err
	}
	for _, r := range p.batch {
		reply, err := c.receive()
		if err != nil {
			return err
		}
		r.reply = append(r.reply[:0], reply...)
	}
	if p.wait != nil {
		if _, err := c.receive(); err != nil {
			return err
		}
	}
	for _, r := range p.batch {
		r.finish()
	}
	p.batch = p.batch[:0]
	return nil
}
