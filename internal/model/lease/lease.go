// Package lease decides until when a write without a request ID may enter the log.
//
// The client of such a write cannot cancel it. If it gets no reply it sends the write
// elsewhere and goes on, and the first copy could then undo what it did next. So the write
// holds a lease, which lasts for [Bound] from the earliest moment at which it can have been sent.
// The lease is renewed for as long as its client is there, its process runs, and its group serves it:
// the leader answers, and has its majority. A queue therefore never ends one, and a pause, a cut, a long election or a hang-up does.
//
// All times are readings of one process's monotonic clock, plus the time that this is known to have missed.
package lease

import "time"

const (
	// Beat is how often the conditions for renewing are checked.
	Beat = 50 * time.Millisecond

	// LongestTrip is the longest round trip that is allowed for.
	LongestTrip = 600 * time.Millisecond

	// ClockSamples is how many readings of a proxy's clock a node goes by.
	ClockSamples = 5

	// Past is a time so long ago that any lease from then has ended.
	Past time.Duration = -1 << 60
)

// A Lease belongs to one write. The zero value is that of a request which needs none.
type Lease struct {
	Sent   time.Duration // the earliest that its client can have sent it
	Client Client
}

// A Client is the sender of writes.
type Client interface {
	// Seen returns the latest time, up to now, at which it was still taking replies.
	// It returns Past if the client has hung up, or has been out of sight for over [Bound] at a time since sent.
	// It may be called from any goroutine, and does not block.
	Seen(sent, now time.Duration) time.Duration
}

// A Revocable is a Client whose leases can be ended at once, however young they are.
type Revocable interface {
	Client
	// Revoked may be called from any goroutine, and does not block.
	Revoked() bool
}

// Held reports whether l is a lease, ended or not.
func (l Lease) Held() bool { return l.Client != nil }

// Deadline returns when l ends unless it is renewed after now, given the contact on its way to the leader.
func (l Lease) Deadline(now time.Duration, c Contact) time.Duration {
	r, revocable := l.Client.(Revocable)
	switch {
	case l.Sent < c.Lapsed || revocable && r.Revoked():
		return Past
	case now-l.Sent < Beat/2: // not worth asking the client
		return l.Sent + Bound
	}
	seen := l.Client.Seen(l.Sent, now)
	if seen == Past {
		return Past
	}
	return max(l.Sent, min(c.Confirmed, seen)) + Bound
}

// A Contact records when a part of the way from clients to a leader was known to work.
type Contact struct {
	Confirmed time.Duration // the latest such time
	Lapsed    time.Duration // what was sent before this may have waited through a gap that was too long
}

// Confirm records, at now, that the way worked at the given time. A gap of over longest ends leases for good.
func (c *Contact) Confirm(at, now, longest time.Duration) {
	if now-c.Confirmed > longest {
		c.Lapsed = max(c.Lapsed, now-longest)
	}
	c.Confirmed = max(c.Confirmed, at)
}

// And returns the contact over both parts.
func (c Contact) And(d Contact) Contact {
	return Contact{Confirmed: min(c.Confirmed, d.Confirmed), Lapsed: max(c.Lapsed, d.Lapsed)}
}
