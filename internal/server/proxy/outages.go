package proxy

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/relay"
	"github.com/tallyhoe/verdict/internal/model/cluster"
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
	return front.OutagePace{ElectionTimeout: max(o.engine.ElectionTimeout(), relay.ShortestTimeout), Timeout: o.timeout}
}

// down reports whether g is known to be down. None is, if o is nil.
func (o *outages) down(g cluster.GroupID) bool {
	if o == nil {
		return false
	}
	outage := o.groups[g].Load()
	return outage != nil && outage.Down(o.engine.Elected(g))
}

// cutOff is for a group that is down.
func (o *outages) cutOff(g cluster.GroupID) bool {
	outage := o.groups[g].Load()
	return outage != nil && outage.CutOff()
}

// follow probes g until it has a leader. A probe that waits is served as soon as there is one.
func (o *outages) follow(ctx context.Context, g cluster.GroupID) {
	defer o.groups[g].Store(nil)
	outage, wasDown := front.BeginOutage(o.engine.Elected(g)), false
	for leaderless := true; leaderless && ctx.Err() == nil; {
		pace, began := o.pace(), o.engine.Now()
		var cutOff bool
		leaderless, cutOff = o.engine.Leaderless(g, pace.Wait())
		if leaderless {
			sleep.For(ctx, began+pace.ElectionTimeout/8-o.engine.Now()) // with no node in reach, it may have failed at once
		}
		elected := o.engine.Elected(g)
		outage.Note(front.Probe{Leaderless: leaderless, CutOff: cutOff, Took: o.engine.Now() - began, Elected: elected}, pace)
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
