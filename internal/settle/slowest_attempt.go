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
	open    bool
}

func (t *attemptTimer) begin(at time.Duration) {
	if !t.open {
		t.sent, t.open = at, true
	}
}

func (t *attemptTimer) end(at time.Duration) {
	if a := (Attempt{t.sent, at}); t.open && a.length() >= t.slowest.length() {
		t.slowest = a
	}
	t.open = false
}

// SlowestAttempt is for [Driver.Finish]. An attempt that has had no verdict ends now.
// If r was never sent, it returns an empty one.
func (r *Request[T]) SlowestAttempt(now Time) Attempt {
	r.timer.end(now - r.Started)
	return r.timer.slowest
}
