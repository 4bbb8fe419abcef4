package sim

import "time"

// This file makes one node slow, short of making it silent.

// A linkDelay is what slows the frames on one link.
type linkDelay struct {
	delay   time.Duration // for every frame
	perByte time.Duration // for which a frame occupies the link, on whichever lane
	loss    float64

	perLaneByte time.Duration // for which a frame occupies the data or the bulk lane alone

	largest int // if not 0, a larger frame jams the data lane; see jams
}

// slowLinks gives every link from n one kind of drag.
func (s *sim) slowLinks(n *node) func() {
	return s.dragFrom(n, pick(s.rand,
		linkDelay{delay: s.between(timeout/20, timeout)},
		linkDelay{perByte: s.between(time.Microsecond, 20*time.Microsecond)},
		linkDelay{loss: 0.05},
	))
}

func (s *sim) dragFrom(n *node, d linkDelay) (end func()) {
	var ends []func()
	for _, to := range s.nodes {
		ends = append(ends, setFor(&s.net.links[n.id][to.id].linkDelay, d))
	}
	return all(ends...)
}

// dragged returns how much longer a frame of the given size takes on l.
func (l *link) dragged(now time.Duration, size int) time.Duration {
	if l.linkDelay.perByte == 0 {
		return l.linkDelay.delay
	}
	l.busyUntil = max(l.busyUntil, now) + time.Duration(size)*l.linkDelay.perByte
	return l.busyUntil - now
}

// throttle lets n run for only 30% of each period.
func (s *sim) throttle(n *node) func() {
	period, over := s.between(timeout/10, timeout), false
	resume := func() {}
	var stall func()
	stall = func() {
		if !over {
			resume = n.pause()
			s.after(period*7/10, resume)
			s.after(period, stall)
		}
	}
	stall()
	return func() {
		over = true
		resume()
	}
}
