package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	readers  = 4
	readGap  = 5 * time.Millisecond
	maxReads = 1 << 16 // unanswered, on one connection; then its reader waits
)

// deposed pauses and cuts off leaders in turn. Readers keep asking the victim
// for a number that a writer keeps raising through whoever leads.
func deposed(r *run) error {
	var all []reading
	t := r.trial("deposed")
	t.Duration, t.proxied = 0, true
	r.Faults *= 2
	t.script = func(s *stage) error {
		c, err := s.probe()
		if err != nil {
			return err
		}
		defer c.Close()
		return s.repeat(func(i int, victim node, leaders []leadership) error {
			w := &watch{stage: s, key: fmt.Sprint(s.hottest, ":number", i), victim: victim}
			readings, err := w.run(c, []fault{pause, cut}[i%2], leaders)
			all = append(all, readings...)
			return err
		})
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	var atRisk, stale float64
	slowest := map[history.FaultKind]time.Duration{}
	for _, read := range all {
		slowest[read.fault] = max(slowest[read.fault], read.running)
		if read.atRisk {
			atRisk++
		}
		if read.stale {
			stale++
		}
	}
	r.held(o)
	r.atLeast("reads sent to a leader already outdated", atRisk, 1)
	r.atMost("stale reads", stale, 0)
	r.atMost("paused: slowest answer in running time, ms", ms(slowest[history.Paused]), ms(2*r.Timeout))
	r.atMost("cut off: slowest answer, ms", ms(slowest[history.Cut]), ms(2*r.Timeout))
	return nil
}

// A watch is the writer and the readers during one strike.
type watch struct {
	*stage
	key    string
	victim node

	acknowledged atomic.Int64
	outdated     atomic.Bool // a later term has acknowledged a number
}

type reading struct {
	call, answered time.Time
	least          int64 // the number acknowledged before the call
	atRisk, stale  bool

	fault   history.FaultKind
	running time.Duration // until the answer, less the time for which the node was paused
}

func (w *watch) run(c *client.Client, f fault, leaders []leadership) (all []reading, err error) {
	going, stop := context.WithCancel(w.ctx)
	defer stop()
	var tasks errgroup.Group
	tasks.Go(func() error { return w.write(going, c, leaders[w.hotGroup].term) })
	readings := make([][]reading, readers)
	for i := range readings {
		tasks.Go(func() (err error) {
			readings[i], err = w.read(going)
			return err
		})
	}
	sleep.For(going, w.Timeout)
	err = w.strike(f, w.victim, leaders, w.Outage)
	sleep.For(going, 2*w.Timeout)
	stop()
	err = errors.Join(err, tasks.Wait())

	s := w.strikes[len(w.strikes)-1]
	for _, some := range readings {
		for _, read := range some {
			read.fault, read.running = f.kind, read.answered.Sub(read.call)
			read.atRisk = read.atRisk && read.call.Before(s.Healed)
			if f.kind == history.Paused && read.call.Before(s.Healed) && read.answered.After(s.Healed) {
				read.running -= min(s.Healed.Sub(s.At), s.Healed.Sub(read.call))
			}
			all = append(all, read)
		}
	}
	return all, err
}

func (w *watch) write(going context.Context, c *client.Client, term uint64) error {
	for n := int64(1); sleep.For(going, readGap); n++ {
		id, text := client.NewID(), strconv.FormatInt(n, 10)
		op := history.Op{Form: history.Library, ID: history.ID(id), Args: []string{"SET", w.key, text}, Call: history.Now()}
		o := c.Set(w.ctx, w.key, text, 0, client.WithFreshID(id))
		noteOutcome(&op, o)
		if w.history.Record(&op); o.Status != client.Committed {
			return fmt.Errorf("raising the number: %v", o)
		}
		w.acknowledged.Store(n)
		w.outdated.Store(o.Position.Term > term)
	}
	return nil
}

// read asks at a steady pace, whether or not answers come.
func (w *watch) read(going context.Context) (all []reading, err error) {
	ctx, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	conn, err := dial(ctx, w.victim.addr)
	if err != nil {
		return nil, err
	}
	sent := make(chan reading, maxReads)
	go func() {
		defer close(sent)
		for ctx.Err() == nil && sleep.For(going, readGap) {
			sent <- reading{atRisk: w.outdated.Load(), least: w.acknowledged.Load(), call: time.Now()}
			conn.queue("GET", w.key)
			conn.flush()
		}
	}()
	for read := range sent {
		reply, err := conn.receive()
		if err != nil {
			return nil, fmt.Errorf("a read at %s was never answered: %w", w.victim.name, err)
		}
		read.answered = time.Now()
		if value := reply.Next(); !value.IsError() {
			n, _ := strconv.ParseInt(string(value.Text), 10, 64) // absent is 0
			read.stale = n < read.least
		}
		all = append(all, read)
	}
	return all, nil
}
