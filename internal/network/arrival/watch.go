// Package arrival finds out what a [lease.Lease] needs to know of a real connection:
// how early its input can have been sent, and whether its client is still there.
package arrival

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// A Watch keeps a process's [lease.Pulse]. It is safe for use by several goroutines.
type Watch struct {
	last    atomic.Pointer[beat]
	silence atomic.Int64
	prober  prober
}

// A beat is the pulse, and what [Missed] was then.
type beat struct {
	pulse  lease.Pulse
	missed time.Duration
}

// NewWatch returns a Watch that notices nothing until it is started.
func NewWatch() *Watch {
	w := new(Watch)
	w.last.Store(&beat{missed: Missed()})
	return w
}

// Start has w run until ctx ends. It is called at most once.
func (w *Watch) Start(ctx context.Context) {
	w.beat()
	go w.prober.run(ctx)
	go func() {
		every := time.NewTicker(lease.Beat)
		defer every.Stop()
		for {
			select {
			case <-every.C:
				countSuspension(uptime.Millis())
				w.beat()
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (w *Watch) beat() {
	b, missed := *w.last.Load(), Missed()
	// A machine that has stood still has taken no packets either, so that is a cut as well as a pause.
	b.pulse.Beat(Elapsed()+missed, max(time.Duration(w.silence.Load()), missed-b.missed))
	b.missed = missed
	w.last.Store(&b)
}

// SetSilence says for how long the process has heard none of its peers, or 0 if it hears one.
func (w *Watch) SetSilence(d time.Duration) { w.silence.Store(int64(d)) }

// Pulse returns the pulse as of now.
func (w *Watch) Pulse(now time.Duration) lease.Pulse {
	b := *w.last.Load()
	if missed := Missed() - b.missed; missed > 0 {
		b.pulse.Beat(now, missed)
	}
	return b.pulse.At(now)
}

// Contact returns the process's part of every write's way.
func (w *Watch) Contact(now time.Duration) lease.Contact { return w.Pulse(now).Contact() }
