package sim

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// A laneQueue is the sending end of a lane, as package transport has it. Frames
// wait there while the link is busy, and are dropped while too many do.
type laneQueue struct {
	world.Backlog
	frames []queuedFrame // oldest first
}

type queuedFrame struct {
	leaves, occupies time.Duration
	size             int
}

// at returns the backlog at the given time, which never falls.
func (q *laneQueue) at(now time.Duration) world.Backlog {
	for len(q.frames) > 0 && q.frames[0].leaves <= now {
		q.Waiting -= q.frames[0].size
		if len(q.frames) == 1 {
			q.frames = q.frames[:0] // keeps its room for the next
		} else {
			q.frames = q.frames[1:]
		}
	}
	return q.Backlog
}

// add queues a frame that occupies the lane for so long, and leaves no sooner than earliest.
func (q *laneQueue) add(size int, earliest, occupies time.Duration) (leaves time.Duration) {
	leaves = earliest
	if n := len(q.frames); n > 0 {
		leaves = max(leaves, q.frames[n-1].leaves)
	}
	leaves += occupies
	q.frames = append(q.frames, queuedFrame{leaves, occupies, size})
	q.Taken, q.Waiting = q.Taken+uint64(size), q.Waiting+size
	return leaves
}

func (l *link) full(now time.Duration, lane message.Lane) bool {
	return l.queues[lane].at(now).Waiting >= transport.QueueLimit(transport.Lane(lane))
}

// jams reports whether a frame in the data lane is lost to a path that drops large packets.
// The first such frame holds up all behind it, until the transport dials afresh.
func (net *network) jams(l *link, size int) bool {
	if l.jammed == 0 {
		if l.linkDelay.largest == 0 || size <= l.linkDelay.largest {
			return false
		}
		net.s.after(net.s.between(400*time.Millisecond, 600*time.Millisecond), func() {
			l.jammed, l.redialled = 0, l.queues[message.Data].Taken
		})
	}
	l.jammed += size
	return true
}

// enqueue puts a frame in its lane, and returns how much longer it takes for that.
func (net *network) enqueue(l *link, lane message.Lane, size int) (delay time.Duration) {
	now, q := net.s.now, &l.queues[lane]
	delay = l.dragged(now, size)
	earliest := max(now, l.busyUntil)
	switch {
	case lane != message.Control && l.linkDelay.perLaneByte > 0:
		return q.add(size, earliest, time.Duration(size)*l.linkDelay.perLaneByte) - now
	case lane == message.Bulk:
		q.add(size, earliest, net.bulkTime(size))
	default:
		q.add(size, earliest, 0)
	}
	return delay
}

func (net *network) bulkTime(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(net.s.bulkRate)
}

// backlog is [world.Lanes].
func (p *process) backlog(to cluster.NodeID, lane message.Lane) world.Backlog {
	s := p.n.s
	b := s.net.links[p.n.id][to].queues[lane].at(s.now)
	unsent := len(p.outbox[to][lane].Frame())
	if b.Waiting == 0 && unsent < 64<<10 { // so little leaves with this turn
		return b
	}
	return world.Backlog{Taken: b.Taken + uint64(unsent), Waiting: b.Waiting + unsent}
}

// undelivered is [health.Lanes]. As in a socket, a frame leaves little by little.
func (p *process) undelivered(to cluster.NodeID) (taken uint64, waiting int) {
	l := &p.n.s.net.links[p.n.id][to]
	now, q := p.n.s.now, &l.queues[message.Data]
	b := q.at(now)
	if len(q.frames) > 0 {
		if f := q.frames[0]; f.leaves-now < f.occupies {
			b.Waiting -= int(float64(f.size) * (1 - float64(f.leaves-now)/float64(f.occupies)))
		}
	}
	return b.Taken - l.redialled + uint64(l.jammed), b.Waiting + l.jammed
}
