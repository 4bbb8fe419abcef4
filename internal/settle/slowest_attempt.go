package settle

import "time"

// An Attempt is the time from sending a write until its verdict, counted from the request's start.
// Questions and copies that are sent meanwhile belong to it.
type Attempt struct{ Sent, Ended time.Duration }

func (a Attempt) length() time.Duration { return a.Ended - a.Sent }

// An attemptTimer finds a request's slowest Attempt.
type attemptTimer struct {
	slowest Attempt
	sent    time.Duration
	opener  uint64 // the serial of the attempt that is being timed, or zero
}

func (t *attemptTimer) begin(at time.Duration, serial uint64) {
	if t.opener == 0 {
		t.sent, t.opener = at, serial
	}
}

// noteUnsent stops timing t's attempt, which never left the client, unless another may be at a node.
func (r *Request[T]) noteUnsent(t Ticket) {
	if r != nil && t.serial == r.timer.opener && t.serial == r.attempt {
		r.timer.opener = 0
	}
}

func (t *attemptTimer) end(at time.Duration) {
	if a := (Attempt{t.sent, at}); t.opener != 0 && a.length() >= t.slowest.length() {
		t.slowest = a
	}
	t.opener = 0
}

// SlowestAttempt is for [Driver.Finish]. An attempt that has had no verdict ends now.
// If r was never sent, it returns an empty one.
func (r *Request[T]) SlowestAttempt(now Time) Attempt {
	r.timer.end(now - r.Started)
	return r.timer.slowest
}
