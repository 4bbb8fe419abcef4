package load

import (
	"context"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	// tick is the least that a worker sleeps, so that commands travel in batches.
	// The delay counts against the target.
	tick = 200 * time.Microsecond

	// From busyRate on, waking that often would take cores from the target.
	busyTick = time.Millisecond
	busyRate = 100_000

	// burst is how many commands a worker sends before it looks at answers and
	// the clock again.
	burst = 512

	// Among manyClients, nearly every call is a packet, and costs its worker several times as much.
	manyClients = 100
)

// nap sleeps, in the kernel if it is to be brief. An idle Go runtime rounds its own timers up to a
// millisecond, which is as long as a whole write should take.
var nap = func(d time.Duration) {
	if d > 2*tick {
		time.Sleep(d)
	} else {
		sleep.InThread(d)
	}
}

// sellOpen sends what falls due before closes, whether or not answers come.
func (w *worker) sellOpen(ctx context.Context, turns schedule, window int, closes moment) {
	s, least := w.sale, tick
	if p := w.poller(window); p != nil {
		w.sellPolling(ctx, p, s.pollInterval(), func() (more, over bool) {
			now := w.sendDue(&turns, window, closes)
			return turns.due() <= now, turns.due() >= closes
		})
		return
	}
	if s.cfg.Rate >= busyRate {
		least = busyTick
	}
	// Hundreds of clients have threads to spare, and so many goroutines that a worker which gave way to them would fall behind.
	gateways, _ := s.target.(Gateways)
	crowded := len(gateways) >= manyClients
	for turns.due() < closes && ctx.Err() == nil {
		w.collect()
		if now := w.sendDue(&turns, window, closes); turns.due() > now {
			nap(min(max(least, turns.due()-now), 50*tick) - (s.clock.now() - now))
		} else if !crowded {
			runtime.Gosched() // or what it has sent would wait for the thread
		}
	}
}

// sendDue sends a burst of what has fallen due, and returns the time at which it began.
func (w *worker) sendDue(turns *schedule, window int, closes moment) moment {
	now := w.sale.clock.now()
	for n := 0; n < burst && turns.due() <= now && turns.due() < closes; n++ {
		switch {
		case !w.buyers.arrive(turns.due()):
		case w.open < window && now < closes+w.sale.cfg.Drain:
			w.sellOne(turns.due(), now)
		default:
			w.drop(turns.due())
		}
		turns.advance()
	}
	return now
}

// sellClosed keeps window calls open until closes.
func (w *worker) sellClosed(ctx context.Context, window int, closes moment) {
	if p := w.poller(window); p != nil {
		w.sellPolling(ctx, p, w.sale.pollInterval(), func() (more, over bool) {
			now := w.sale.clock.now()
			if now < closes {
				w.fill(min(window, w.open+burst), now)
			}
			return w.open < window, now >= closes
		})
		return
	}
	for now := w.sale.clock.now(); now < closes && ctx.Err() == nil; now = w.sale.clock.now() {
		w.fill(window, now)
		w.await(ctx, closes)
	}
}

// fill sends until so many calls are open.
func (w *worker) fill(open int, now moment) {
	for w.open < open {
		if w.buyers.arrive(now) {
			w.sellOne(now, now)
		}
	}
}

func (w *worker) sellOne(due, now moment) {
	if w.buyers.reads() {
		w.send(w.buyers.nextRead(), selling, due, now)
	} else {
		w.send(w.buyers.nextWrite(now), selling, due, now)
	}
}

// drop counts an operation that found no room, without starting it.
func (w *worker) drop(due moment) {
	o := order{kind: Hold, seats: wholeBlock(w.sale.venue.pick(&w.buyers.traffic, w.buyers.show, w.buyers.shift))}
	if w.buyers.reads() {
		o.kind = Read
	}
	w.meter.unanswered(o, due, true)
}

// drain waits for the open calls until the deadline, and gives up on the rest.
func (w *worker) drain(ctx context.Context, deadline moment) {
	for w.open > 0 && w.await(ctx, deadline) {
	}
	w.giveUp()
}
