package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A read at a follower takes one more round trip, and more processor time. It pays only if the leader
// has a queue and the other nodes have none, as when one group has most of the load.
// So a group's reads are spread while it is hot. See journal/111-the-read-path.md.

const (
	// A group is judged after at least so long, and so many reads.
	heatPeriod = 25 * time.Millisecond
	heatReads  = 256

	// A period is slow if its average read took this much longer than twice the best. One may be a hiccup; two in a row are a standing queue.
	slowBy = 2 * time.Millisecond

	// A group stays hot for so long after its last standing queue, unless its reads fall off.
	heatLasts = 10 * time.Second
)

// A SharedCount is a number that a client's groups share. An *atomic.Int64 is one.
type SharedCount interface {
	Add(int64) int64
}

// A heat decides whether a group is hot: it has most of its client's reads, and they queue.
type heat struct {
	hot    bool
	slow   bool    // the last period was
	queued Time    // when a period last had a standing queue
	rate   float64 // reads a second, in the period that made it hot

	leader cluster.NodeID
	best   time.Duration // the least that a read has taken under that leader

	// The current period:
	began  Time
	reads  int64
	took   time.Duration // those, together
	before int64         // the client's reads, when it began
}

// served counts a read that was out for took. all counts those of all the client's groups.
func (h *heat) served(now Time, took time.Duration, leader cluster.NodeID, all SharedCount) {
	if leader != h.leader {
		h.leader, h.best = leader, took
	}
	if h.reads == 0 {
		h.began, h.took, h.before = now, 0, all.Add(0)
	}
	h.reads++
	h.best, h.took = min(h.best, took), h.took+took
	if h.reads%heatReads == 0 {
		all.Add(heatReads)
	}
	if age := now - h.began; age >= heatPeriod && (h.reads >= heatReads || age >= time.Second) {
		h.judge(now, all.Add(h.reads%heatReads)-h.before)
		h.reads = 0
	}
}

// judge ends a period in which the client had so many reads in all.
func (h *heat) judge(now Time, all int64) {
	rate := float64(h.reads) / (now - h.began).Seconds()
	slow := h.reads >= heatReads && h.took/time.Duration(h.reads) > 2*h.best+slowBy
	queues := slow && h.slow
	h.slow = slow
	if queues {
		h.queued = now
	}
	if h.spreads(now) {
		h.hot = 3*h.reads > all && rate > h.rate/4
	} else {
		h.hot, h.rate = queues && 2*h.reads > all, rate
	}
}

// spreads reports whether reads are to go to followers.
func (h *heat) spreads(now Time) bool { return h.hot && now-h.queued < heatLasts }
