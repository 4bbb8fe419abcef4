package faultbench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file holds the kinds in which every node is short of something, so that no election helps.

// everywhere returns an injection that does harm to all nodes, for as long as another lasts.
func everywhere(do harm, meanwhile injection) injection {
	return func(t *trial, victim *local.Node, f *impact.Fault) (err error) {
		began := time.Now()
		for _, n := range t.cluster.Nodes() {
			defer t.recordFault(history.Delayed, n)()
			undo, failed := do(t, n)
			if failed != nil {
				return failed
			}
			defer func() { err = errors.Join(err, undo()) }()
		}
		err = meanwhile(t, victim, f)
		f.Start = began
		return err
	}
}

// A noisy host takes a new share of a node's time for each spell, in stops of which most are short.
const (
	noisySpell   = 2 * time.Second
	mostStolen   = 0.7
	shortestStop = 8 * time.Millisecond
	longestStop  = 160 * time.Millisecond
)

// stealTime stops the victim at random, as a crowded host does. Each node has the same stops in every run.
func stealTime(t *trial, victim *local.Node) (undo func() error, err error) {
	return withoutError(t.stealUpTo(mostStolen, victim)), nil
}

func (t *trial) stealUpTo(share float64, victim *local.Node) (end func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	random := rand.New(rand.NewPCG(uint64(numberOf(victim)), 0))
	var stopping sync.WaitGroup
	stopping.Go(func() {
		for ctx.Err() == nil {
			stolen := max(share*math.Pow(random.Float64(), 2), 0.02)
			for left := noisySpell; left > 0 && ctx.Err() == nil; {
				stop := time.Duration(min(float64(shortestStop)*math.Exp(random.ExpFloat64()/1.3), float64(longestStop)))
				run := time.Duration(float64(2*shortestStop) * (1/stolen - 1) * random.ExpFloat64())
				victim.Pause()
				sleep.For(ctx, stop)
				victim.Resume()
				sleep.For(ctx, run)
				left -= stop + run
			}
		}
	})
	return func() {
		cancel()
		stopping.Wait()
	}
}

// onNoisyHosts runs script while every node loses time as [Config.Stolen] says.
func (t *trial) onNoisyHosts(script func() error) error {
	if t.Stolen > 0 {
		for _, n := range t.cluster.Nodes() {
			defer t.recordFault(history.Delayed, n)()
			defer t.stealUpTo(t.Stolen, n)()
		}
	}
	return script()
}

// hotSkew gives the hottest group two fifths of a sale.
const hotSkew = "--skew=1.5"

// sellUnevenly is a sale with such a group, whose refusals are not retried.
func (t *trial) sellUnevenly(script func() error) (*load.Result, error) {
	return t.sell(t.rate(), []string{hotSkew}, script)
}

// fitLink holds the victim's link to a third more than each of so many nodes would send on average. An operation takes about 1.9 values.
func fitLink(nodes float64) harm {
	return func(t *trial, victim *local.Node) (undo func() error, err error) {
		bytes := 1.9 * float64(t.ValueSize) * t.rate() / nodes
		return t.hosts[victim.Name].Limit(int(math.Ceil(8 * bytes * 4 / 3 / 1e6)))
	}
}
