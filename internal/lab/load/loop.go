package load

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A poller is a Target's reading and writing, for a worker to do on its own thread; see [client.Client.Poll].
type poller interface{ Poll(step func()) }

const (
	// A closed loop polls if each worker has so many calls open. With fewer, the wait for the next poll would lower its rate.
	busyWindow = 250

	// Larger values fill a socket between two polls.
	largestPolledValue = 4 << 10

	// Polls come at this interval in all, whatever the number of workers. Each worker's come at busyTick at the least.
	pollTick = 250 * time.Microsecond
)

// poller returns the client that w alone uses, if it is busy enough to poll it. Otherwise it returns nil.
func (w *worker) poller(window int) poller {
	cfg := &w.sale.cfg
	gateways, _ := w.sale.target.(Gateways)
	busy := cfg.Rate >= busyRate || cfg.Rate == 0 && window >= busyWindow
	if !busy || len(gateways) != len(w.sale.workers) || cfg.ValueSize > largestPolledValue {
		return nil
	}
	return gateways[w.index].Client
}

// sellPolling calls send between the reading and the writing of each poll, until it reports that the sale is over.
// If it reports that more is to be sent, the next poll follows at once.
func (w *worker) sellPolling(ctx context.Context, p poller, interval time.Duration, send func() (more, over bool)) {
	w.inbox.polled.Store(true)
	defer w.inbox.polled.Store(false)
	var more, over bool
	step := func() {
		w.collect()
		more, over = send()
	}
	for !over && ctx.Err() == nil {
		began := w.sale.clock.now()
		p.Poll(step)
		if !more {
			sleep.InThread(began + interval - w.sale.clock.now())
		}
	}
}

// pollInterval returns the time between one worker's polls.
func (s *Sale) pollInterval() time.Duration {
	longest := busyTick
	if s.cfg.Rate == 0 {
		longest /= 2
	}
	return min(pollTick*time.Duration(len(s.workers)), longest)
}
