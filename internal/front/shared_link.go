package front

import (
	"sync/atomic"
	"time"
)

// A sharedLink finds out for how long replies wait in a link that many connections share. A full link drops the
// packets of a few, and the rest would see no queue, and take their room. So it takes means over all connections.
//
// Replies wait in their sockets only once packets are being lost, and TCP's resends then make verdicts late. Round trips
// grow before that, but they also grow with jitter, which is no reason to send less. So their growth counts only
// after the link has dropped packets. See journal/396-a-full-link.md.
//
// It is safe for concurrent use, and may then lose a sample.
type sharedLink struct {
	unsent, delay     runningMean  // durations
	passed, reordered runningMean  // parts of allSamples
	fullUntil         atomic.Int64 // the delay counts until then
}

// A linkSample is one look at one connection. See [LinkState].
type linkSample struct {
	unsent, delay     time.Duration
	passed, reordered bool
}

const (
	// longestSharedWait keeps a client that has stopped reading from holding back the others.
	longestSharedWait = 200 * time.Millisecond

	// A link is full if more than manySamples in allSamples lack a packet, unless as many have had one late.
	allSamples  = 1 << 20
	manySamples = allSamples / 32

	// The wait in a full link counts fullWeight times, so windows leave half of their target in it.
	// That weight fades to nothing in fullMemory, which lets them find out whether the link is still full.
	fullWeight = 2
	fullMemory = 8 * time.Second
)

func (l *sharedLink) wait(now time.Duration) time.Duration {
	unsent, delay := time.Duration(l.unsent.Load()), time.Duration(l.delay.Load())
	left := max(time.Duration(l.fullUntil.Load())-now, 0)
	weighed := fullWeight * (unsent + delay) * left / fullMemory
	return min(max(unsent, weighed), longestSharedWait)
}

// add takes a look at one of so many connections. A few are no evidence about each other.
func (l *sharedLink) add(now time.Duration, s linkSample, connections int64) {
	const fewest, remembered = 16, 256
	if connections < fewest {
		l.unsent.Store(0)
		l.delay.Store(0)
		return
	}
	recent := min(2*connections, remembered)
	l.unsent.add(int64(min(s.unsent, longestSharedWait)), recent)
	l.delay.add(int64(min(s.delay, longestSharedWait)), recent)
	l.passed.add(allSamples*flag(s.passed), remembered)
	l.reordered.add(allSamples*flag(s.reordered), remembered)
	switch {
	case l.reordered.Load() > manySamples:
		l.fullUntil.Store(0)
	case l.passed.Load() > manySamples:
		l.fullUntil.Store(int64(now + fullMemory))
	}
}

type runningMean struct{ atomic.Int64 }

// add takes a sample into a mean of about so many.
func (m *runningMean) add(sample, samples int64) {
	mean := m.Load()
	m.Store(mean + (sample-mean)/samples)
}
