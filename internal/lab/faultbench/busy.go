package faultbench

import (
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file holds the troubles of a sale that is busy, but below capacity. None is a reason to refuse a call.

// sellBusily returns a sale at Config.Busy whose refusals are not retried.
func sellBusily(flags ...string) func(*trial, func() error) (*load.Result, error) {
	return func(t *trial, script func() error) (*load.Result, error) {
		if t.Capacity == 0 {
			return nil, errNoCapacity
		}
		return t.sell(t.Busy*t.Capacity, flags, script)
	}
}

// pauseAll stops every node for the trial's length. The fault lasts until its backlog has had time to clear.
func pauseAll(t *trial, victim *local.Node, f *impact.Fault) error {
	const backlogClears = 3 * time.Second
	err := everywhere(freeze, noFault)(t, victim, f)
	sleep.For(t.ctx, backlogClears)
	f.End, t.note = time.Now(), ""
	return err
}

// jitter makes what the victim sends to clients late.
func jitter(t *trial, victim *local.Node) (func() error, error) {
	toClients := func(fromNode, withClients bool) bool { return fromNode && withClients }
	return t.network.Impair(t.links(victim, toClients), netns.Impairment{Jitter: 300 * time.Millisecond})
}
