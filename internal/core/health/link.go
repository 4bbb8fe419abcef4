package health

import (
	"math"
	"time"
)

// A link times the pings on one lane to one neighbour. One ping is open at a
// time, and is repeated under the same number until it is answered.
type link struct {
	seq      uint64
	waiting  bool          // ping seq has no answer yet
	sent     time.Duration // when it first went out
	repeated time.Duration // when it last did
	outage   bool          // the neighbour has been away since

	answered time.Duration // when the ping before it was answered
	lastTrip time.Duration // how long that took
	lag      time.Duration // the mean round trip, weighted by time
}

// send returns the number of the ping that goes out now.
func (l *link) send(now time.Duration) uint64 {
	if !l.waiting {
		l.seq++
		l.waiting, l.sent = true, now
	}
	l.repeated = now
	return l.seq
}

// answer closes the open ping, and reports whether its round trip says anything
// about the link. One that spans an outage does not.
func (l *link) answer(arrived, ceiling time.Duration) (telling bool) {
	arrived, telling = max(arrived, l.sent), !l.outage
	if telling {
		l.lag = l.currentLag(arrived, ceiling)
		l.lastTrip = min(l.age(arrived), ceiling)
	}
	l.waiting, l.outage, l.answered = false, false, arrived
	return telling
}

// age returns how long the open ping has waited, or 0 if there is none.
func (l *link) age(now time.Duration) time.Duration {
	if !l.waiting {
		return 0
	}
	return now - l.sent
}

// currentLag returns the lag as it would be if the open ping were answered now.
//
// Weighting by time is what shows a node that runs in short bursts: most of its
// pings are quick, but most of the time is spent waiting for the slow ones.
func (l *link) currentLag(now, ceiling time.Duration) time.Duration {
	if !l.waiting {
		return l.lag
	}
	trip := min(l.age(now), ceiling)
	// Between two pings, the link is taken to have been as quick as the quicker of them.
	lag := approach(l.lag, min(trip, l.lastTrip), l.sent-l.answered)
	return approach(lag, trip, l.age(now))
}

// approach moves a mean towards a value that has held for some time.
func approach(mean, value, held time.Duration) time.Duration {
	weight := 1 - math.Exp(-float64(held)/float64(lagWindow))
	return mean + time.Duration(weight*float64(value-mean))
}
