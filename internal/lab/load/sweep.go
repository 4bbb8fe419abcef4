package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

const (
	sweepWindow  = 512              // blocks in flight, over all workers
	sweepTimeout = 30 * time.Second // with none of them succeeding
)

// A sweep is one worker's pass over its share of the blocks, to stock or audit them.
type sweep struct {
	again    []order // failed, and safe to repeat
	advanced moment  // when a call last succeeded
	broken   bool    // it cannot be completed
}

// sweep sends an order for each block, except those of no seats.
func (s *Sale) sweep(ctx context.Context, p phase, doing string, orderFor func(block int) order) error {
	s.each(func(w *worker) { w.runSweep(ctx, p, orderFor) })
	for _, w := range s.workers {
		if w.sweep.broken {
			return errors.Join(fmt.Errorf("%s failed (%s); see whether every group has a leader, and room", doing, w.whyFailed()), ctx.Err())
		}
	}
	return nil
}

func (w *worker) runSweep(ctx context.Context, p phase, orderFor func(block int) order) {
	s, workers := w.sale, len(w.sale.workers)
	w.sweep = sweep{advanced: s.clock.now()}
	for i := w.index; ; {
		for _, o := range w.sweep.again {
			w.send(o, p, 0, s.clock.now())
		}
		w.sweep.again = nil
		for ; i < s.venue.blocks() && w.open <= sweepWindow/workers; i += workers {
			if o := orderFor(s.venue.across(i)); o.seats.mask != 0 {
				w.send(o, p, 0, s.clock.now())
			}
		}
		if w.open == 0 {
			return
		}
		if !w.await(ctx, w.sweep.advanced+sweepTimeout) || w.sweep.broken {
			cause := w.failure
			w.sweep.broken = true
			w.giveUp()
			w.failure = cmp.Or(cause, w.failure)
			return
		}
	}
}

func (sw *sweep) note(c *Call) {
	switch {
	case c.succeeded():
		sw.advanced = c.finished
	case c.kind == Read || c.answer.Kind == history.NotApplied:
		sw.again = append(sw.again, c.order)
	default:
		sw.broken = true
	}
}
