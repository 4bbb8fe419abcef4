package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A Baseline tells a shortage from a surge. It knows the rate at which a client was lately served in full, over all its
// nodes, and whether it is offered more now. A node cannot know that: a fault brings it other nodes' clients just as a surge would.
// The client's outboxes share it, and its zero value is ready for use. See journal/540-a-shortage-is-waited-out.md.
type Baseline struct {
	Mu Locker // it may be nil if the outboxes are not used concurrently

	rate    float64 // cost a second; zero until a period has been served in full
	periods float64 // that the rate is the mean of

	excess float64 // the cost that was offered beyond headroom times the rate
	at     Time

	refusesUntil Time // some outbox does

	// The present period:
	began           Time
	offered, served int // cost
	waited          bool
}

// A booking is what an outbox has counted since it last told the [Baseline].
type booking struct {
	offered, served int // cost
	at              Time

	waits, refuses bool // it has a backlog; it is overloaded
}

const (
	headroom        = 1.25 // a steady load differs by so much
	baselinePeriod  = 500 * time.Millisecond
	baselinePeriods = 4
	bookingInterval = 10 * time.Millisecond // so that outboxes seldom touch what they share
)

// A trend is how a client's load compares with its baseline.
type trend uint8

const (
	surging trend = iota // it is above by more than a stall of the client explains, or there is no baseline
	rising               // a surge may have begun
	steady
)

// book takes an outbox's counts. Once one outbox refuses, the client waits out no other's backlog either.
func (b *Baseline) book(now Time, k booking, timeout time.Duration) (_ trend, refuses bool) {
	if b.Mu != nil {
		b.Mu.Lock()
		defer b.Mu.Unlock()
	}
	now = max(now, b.at)
	burst := b.rate * flow.LongestBacklog(timeout).Seconds()
	b.excess = min(max(b.excess-headroom*b.rate*(now-b.at).Seconds(), 0)+float64(k.offered), 2*burst)
	if k.refuses {
		b.excess, b.refusesUntil = 2*burst, now+timeout
	}
	if b.at == 0 {
		b.began = now
	}
	b.at, b.offered, b.served, b.waited = now, b.offered+k.offered, b.served+k.served, b.waited || k.waits || k.refuses
	if now-b.began >= baselinePeriod {
		b.endPeriod(now)
	}
	refuses = now < b.refusesUntil
	switch {
	case b.excess >= burst:
		return surging, refuses
	case b.excess >= burst/4:
		return rising, refuses
	}
	return steady, refuses
}

func (b *Baseline) endPeriod(now Time) {
	if length := now - b.began; !b.waited && 10*b.served >= 8*b.offered {
		weight := float64(length) / float64(baselinePeriod) // an idle time counts for all of its length
		before := min(b.periods, baselinePeriods-1)
		rate := float64(min(b.offered, b.served)) / length.Seconds()
		b.rate, b.periods = (b.rate*before+rate*weight)/(before+weight), before+weight
	}
	b.began, b.offered, b.served, b.waited = now, 0, 0, false
}

// book brings the baseline and the trend up to date, if that is due.
func (o *Outbox) book(now Time) {
	if now-o.unbooked.at >= bookingInterval {
		o.unbooked.waits, o.unbooked.refuses = o.oldestWait(now) > o.window.timeout/2, now < o.judge.until
		o.trend, o.clientRefuses = o.baseline.book(now, o.unbooked, o.window.timeout)
		o.unbooked = booking{at: now}
	}
}

// backlogTrend returns what the backlog is taken for. One that is due to a shortage may wait for half of its oldest call's time.
// After that, or once MaxPending is reached, it is treated as a surge's is, or all calls would be served late.
func (o *Outbox) backlogTrend(now Time) trend {
	if now < o.judge.until || o.judge.refused > 0 {
		return surging
	}
	if len(o.ordinary) == 0 {
		return o.trend
	}
	switch oldest := &o.ordinary[0]; {
	case now >= oldest.halfTime:
		return surging
	case now-oldest.called >= oldest.halfTime-now: // the node's judge needs time too
		return min(o.trend, rising)
	}
	return o.trend
}

// halfTime returns when half of the time in which r can be served has passed.
func (g *Group[T]) halfTime(r *Request[T]) Time {
	return r.Started + (g.lastMomentInOverload(r)-r.Started)/2
}

// surges reports whether calls are being refused, or the load is no steady one and their group serves nothing.
func (o *Outbox) surges(now Time, unserved bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.overloaded(now) || unserved && o.trend == surging
}
