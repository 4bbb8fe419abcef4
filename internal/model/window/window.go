// Package window is a sender's half of overload control. A node marks the
// requests that had to wait before it took them, and the sender answers by
// keeping fewer outstanding, as TCP does with ECN.
//
// A sender measures no time itself, so a slow disk, a long link or its own busy
// machine never narrows its window. The node serves its senders in turn, so
// their shares are equal whatever their windows are.
package window

import "time"

const (
	// Least is the size below which a window never falls.
	Least = 4

	// Just after a mark, a window grows by leastGrowth in a round trip. That rises
	// with the square of the time, as in CUBIC, until at doublesAfter it doubles.
	leastGrowth  = 1.0 / 8
	doublesAfter = 500 * time.Millisecond

	// A window that has been neither marked nor full for so long is open again.
	memory = time.Second
)

// A Window bounds a sender's outstanding requests. The zero value is open: it bounds nothing.
type Window struct {
	size   float64       // 0 if it is open
	marked time.Duration // when Delayed was last called
	needed time.Duration // when it was last marked or full
}

// Delayed notes that n of the outstanding requests were marked. Their answers
// free no place, so the node's queue drains at full speed. When the marks end, the
// window is what the node has taken: just enough to keep it busy.
func (w *Window) Delayed(now time.Duration, n, outstanding int) {
	if w.open(now) || w.size > float64(outstanding) {
		w.size = float64(outstanding)
	}
	w.size = max(w.size-float64(n)*(1+leastGrowth), Least)
	w.marked, w.needed = now, now
}

// Answered notes n answers, marked or not.
func (w *Window) Answered(now time.Duration, n int) {
	if w.open(now) {
		w.size = 0
		return
	}
	calm := float64(now-w.marked) / float64(doublesAfter)
	w.size += float64(n) * min(leastGrowth+calm*calm, 1)
}

// Unused reports, without a clock, that the window is certainly open.
func (w *Window) Unused() bool { return w.size == 0 }

// Closed reports whether the window bounds anything: it has lately been marked, or full.
func (w *Window) Closed(now time.Duration) bool { return !w.open(now) }

func (w *Window) open(now time.Duration) bool { return w.size == 0 || now-w.needed >= memory }

// Full reports whether another request must wait.
func (w *Window) Full(now time.Duration, outstanding int) bool {
	if w.open(now) || float64(outstanding+1) <= w.size {
		return false
	}
	w.needed = now
	return true
}
