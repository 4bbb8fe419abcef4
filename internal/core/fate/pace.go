package fate

import (
	"math"
	"time"
)

// What is in the log cannot be taken back, and cancellations wait behind it. So while origins send writes
// that an election has caught, the log gets only as many bytes as it can commit before their verdicts are due.
// See journal/bugs/history-13-late-verdicts-with-many-holds-pending.md.

// LeastBacklogTimeout stands in for a shorter election timeout, which cancels no sooner: a credit's span does not shrink with it.
const LeastBacklogTimeout = 200 * time.Millisecond

// A speed is how fast a leader's log has committed in its term, while it had anything to commit.
type speed struct {
	bytes int
	took  time.Duration
	since time.Duration // the entries that are under way have had the log to themselves
}

func (s *speed) note(now time.Duration, bytes int) {
	*s = speed{s.bytes + bytes, s.took + now - s.since, now}
}

// after returns the time so many eighths of an election timeout after the leader became ready.
func (l *Ledger) after(eighths time.Duration) time.Duration {
	return l.ready + eighths*max(l.w.ElectionTimeout, LeastBacklogTimeout)/8
}

// settling reports whether the election is recent. An origin that has been idle may learn of it much later, and then needs no haste.
func (l *Ledger) settling() bool { return l.w.Now.Running < l.after(24) }

// roomInTime returns how many more bytes the log can commit, and leave time for the cancellations and the answers.
func (l *Ledger) roomInTime() int {
	if l.speed.took == 0 || !l.settling() {
		return math.MaxInt
	}
	left := l.after(12) - l.w.Now.Running
	return int(float64(l.speed.bytes)*float64(left)/float64(l.speed.took)) - l.proposedBytes
}

// holdsBack reports whether b would make verdicts late. It may go once the log has little else.
func (l *Ledger) holdsBack(b *Batch) bool {
	now := l.w.Now.Running
	return now < l.caughtUntil && now < l.after(16) && !b.hurried && l.proposedBytes >= LargeForward && b.size > l.roomInTime()
}
