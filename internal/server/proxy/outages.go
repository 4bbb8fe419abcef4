package proxy

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// outages probes the groups that serve nothing, and has a [front.Outage] judge each.
type outages struct {
	engine  *engine.Client
	timeout time.Duration
	logger  *slog.Logger
	counts  *counts
	groups  []atomic.Pointer[front.Outage] // nil unless the group is being probed
}

// watchOutages returns outages that are kept current until ctx ends. unserved says for how long a group has been asked in vain.
func watchOutages(ctx context.Context, e *engine.Client, timeout time.Duration, unserved func(cluster.GroupID) time.Duration, c *counts, logger *slog.Logger) *outages {
	o := &outages{e, timeout, logger, c, make([]atomic.Pointer[front.Outage], e.Groups())}
	go func() {
		for ; ctx.Err() == nil; sleep.For(ctx, o.pace().Suspicion()) {
			suspicion := o.pace().Suspicion()
			for i := range o.groups {
				if g := cluster.GroupID(i); unserved(g) >= suspicion && o.groups[g].CompareAndSwap(nil, new(front.Outage)) {
					go o.follow(ctx, g)
				}
			}
		}
	}()
	return o
}

func (o *outages) pace() front.OutagePace {
	return front.OutagePace{ElectionTimeout: max(o.engine.ElectionTimeout(), shortestTimeout), Timeout: o.timeout}
}

// down reports whether g is known to be down. None is, if o is nil.
func (o *outages) down(g cluster.GroupID) bool {
	if o == nil {
		return false
	}
	outage := o.groups[g].Load()
	return outage != nil && outage.Down(o.engine.Elected(g))
}

// follow probes g until it has a leader. A probe that waits is served as soon as there is one.
func (o *outages) follow(ctx context.Context, g cluster.GroupID) {
	defer o.groups[g].Store(nil)
	outage, wasDown := front.BeginOutage(o.engine.Elected(g)), false
	for leaderless := true; leaderless && ctx.Err() == nil; {
		pace, began := o.pace(), o.engine.Now()
		leaderless = o.engine.Leaderless(g, pace.Wait())
		if leaderless {
			sleep.For(ctx, began+pace.ElectionTimeout/8-o.engine.Now()) // with no node in reach, it may have failed at once
		}
		elected := o.engine.Elected(g)
		outage.Note(front.Probe{Leaderless: leaderless, Took: o.engine.Now() - began, Elected: elected}, pace)
		o.groups[g].Store(new(outage))
		switch down := outage.Down(elected); {
		case down && !wasDown:
			o.counts.groupsDown.Add(1)
			o.logger.Warn("a group is down, so its requests are refused at once", "group", g)
		case !down && wasDown:
			o.counts.groupsDown.Add(-1)
			o.logger.Info("a group has a leader again", "group", g)
		}
		wasDown = outage.Down(elected)
	}
}

// refuseIfDown refuses the requests at the front of the line if its group is down, and reports whether it did. No batch is out,
// so none of them has an open attempt, and none passes another. The table's lock is held, and if so it releases that.
func (l *line) refuseIfDown() bool {
	b := &l.batch
	if isFetch(l.queue[0]) || !b.up.outages.down(b.group) { // a committed write's reply is worth its wait
		return false
	}
	n := slices.IndexFunc(l.queue, isFetch)
	if n < 0 {
		n = len(l.queue)
	}
	b.reqs, l.served = append(b.reqs[:0], l.queue[:n]...), false
	l.table.mu.Unlock()
	for _, r := range b.reqs {
		b.refuse(r)
	}
	l.done(n)
	return true
}

func (b *batch) refuse(r *request.Request) {
	switch {
	case r.Kind == request.Read:
		b.finishRead(r, false)
		return
	case r.Kind == request.Fate: // as a node without a majority says
		r.Outcome = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}
	case r.ID.IsZero() || r.FailFast:
		r.Outcome = outcome.Refusal(outcome.NoLeader)
	default:
		r.Outcome, r.Rejected = outcome.Refusal(outcome.NoLeader), unsent(outcome.NoLeader)
	}
	b.finish(r)
}
