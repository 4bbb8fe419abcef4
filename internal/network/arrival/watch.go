// Package arrival finds out what a [lease.Lease] needs to know of a real connection:
// how early its input can have been sent, and whether its client is still there.
package arrival

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

var epoch = time.Now()

// Now reads the clock by which this process times leases.
func Now() time.Duration { return time.Since(epoch) }

// At returns what [Now] was at t.
func At(t time.Time) time.Duration { return t.Sub(epoch) }

// A Watch keeps a process's [lease.Pulse]. It is safe for use by several goroutines.
type Watch struct {
	pulse   atomic.Pointer[lease.Pulse]
	silence atomic.Int64
}

// NewWatch returns a Watch that notices nothing until it is started.
func NewWatch() *Watch {
	w := new(Watch)
	w.pulse.Store(new(lease.Pulse))
	return w
}

// Start has w run until ctx ends. It is called at most once.
func (w *Watch) Start(ctx context.Context) {
	w.beat()
	go func() {
		every := time.NewTicker(lease.Beat)
		defer every.Stop()
		for {
			select {
			case <-every.C:
				w.beat()
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (w *Watch) beat() {
	p := *w.pulse.Load()
	p.Beat(Now(), time.Duration(w.silence.Load()))
	w.pulse.Store(&p)
}

// SetSilence says for how long the process has heard none of its peers, or 0 if it hears one.
func (w *Watch) SetSilence(d time.Duration) { w.silence.Store(int64(d)) }

// Pulse returns the pulse as of now.
func (w *Watch) Pulse(now time.Duration) lease.Pulse { return w.pulse.Load().At(now) }

// Contact returns the process's part of every write's way.
func (w *Watch) Contact(now time.Duration) lease.Contact { return w.Pulse(now).Contact() }

// Late reports whether a gap of this process, or a hang-up, has ended l.
func (w *Watch) Late(l lease.Lease) bool {
	now := Now()
	return l.Held() && l.Deadline(now, w.Contact(now)) < now
}
