package lease

import "time"

const (
	// One clock is taken to run slower than another by at most one part in Drift.
	Drift = 1000

	// witnessLife is for how long drift alone cannot hide a pause.
	witnessLife = 2 * Beat * Drift
)

// A Witness is another machine's monotonic clock, by which a process finds out that its
// own has stood still. A paused machine may stop every clock that it has, and never set them right.
//
// Invariant: at time read, the other clock was ahead by at most lead. It
// may stop too, or start anew, but only time that was missed here can raise that.
type Witness struct {
	known      bool
	lead, read time.Duration
}

// Compare takes a reading that was asked for, and came, at the given times. It returns how much
// time this process has certainly missed since the last one, or 0 if that is under a [Beat].
// The caller should add that to its clock.
func (w *Witness) Compare(reading, asked, now time.Duration) (missed time.Duration) {
	lead := reading - asked
	if w.known {
		before := w.lead + (now-w.read)/Drift
		lead = min(lead, before)
		if excess := reading - now - before; excess >= Beat {
			missed = excess
		}
	}
	*w = Witness{known: true, lead: lead, read: now}
	return missed
}

// Recent reports whether the next reading would show a pause.
func (w Witness) Recent(now time.Duration) bool { return w.known && now-w.read < witnessLife }
