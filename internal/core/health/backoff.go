package health

import "time"

// A backoff is a wait that doubles each time that it is needed again. Each
// forgiveAfter in which it is not takes one doubling back.
type backoff struct {
	length time.Duration // of the latest
	until  time.Duration
}

func (b *backoff) lasts(now time.Duration) bool { return now < b.until }

// renew makes the wait last from now on. If it had run out, it is a new one.
func (b *backoff) renew(now, shortest, longest time.Duration) {
	if !b.lasts(now) {
		forgiven := (now - b.until) / forgiveAfter
		b.length = min(max(2*b.length>>forgiven, shortest), longest)
	}
	b.until = now + b.length
}
