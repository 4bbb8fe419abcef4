package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/fastexit"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// After a partition heals, TCP may wait as long again before it tries anything.
// So a link that hears no beats dials afresh, again and again, and moves to the
// first connection that works. It keeps the old one meanwhile: closing it would
// tell a peer that is merely slow that this node has died.
const (
	silenceLimit = 3                      // ticks
	dialInterval = 200 * time.Millisecond // between overlapping dials that get no answer
	dialTimeout  = 2 * time.Second
	retryDelay   = 20 * time.Millisecond // after a dial has failed; see [link.backOff]
	linger       = 5 * time.Second       // for the peer to close a replaced connection first
)

// A node of a large cluster has hundreds of links besides those to its neighbours. If the cluster is
// only slow, their dials would keep it so. So such a link dials again only if the peer's machine is silent too.
const (
	meshed = 16 // the most peers with which every link is treated as a neighbour's

	// maxExcused is how many ticks without a beat the machine's acknowledgements can excuse. They may be a proxy's.
	maxExcused = 50
)

// A node whose own timer is so late is short of processor time, and counts as that for so many beats.
const (
	lateAfter    = tick / 4
	starvedBeats = 20
)

// noteLateness is called at each beat, with the time since that was due.
func (t *Transport) noteLateness(late time.Duration) {
	if late >= lateAfter {
		t.starved.Store(starvedBeats)
	} else if t.starved.Load() > 0 {
		t.starved.Add(-1)
	}
}

// patient reports whether l is such a link. So is a neighbour's while this node is short of processor time, which explains the silence.
func (l *link) patient() bool {
	return len(*l.t.peers.Load()) > meshed && (l.t.starved.Load() > 0 || !l.toNeighbour())
}

// excuseTick reports whether this tick does not count as silence, because the peer's machine has acknowledged all, or more than before.
func (l *link) excuseTick() bool {
	if !l.patient() || l.excused.Load() >= maxExcused {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting, before := int64(l.waiting()), l.delivered
	l.delivered = int64(l.taken) - waiting
	if l.out == nil || waiting > 0 && l.delivered <= before {
		return false
	}
	l.excused.Add(1)
	return true
}

// A beat takes a round trip to come. One that is shorter than leastTrip gets no extra time.
const (
	leastTrip   = tick / 4
	longestTrip = time.Second
)

// setTrip gives beats time for a round trip on top of silenceLimit.
func (l *link) setTrip(trip time.Duration) {
	if trip < leastTrip {
		trip = 0
	}
	l.tripTicks.Store(int32((min(trip, longestTrip) + tick - 1) / tick))
}

// silent reports whether a beat is overdue.
func (l *link) silent() bool { return l.silence.Load() >= silenceLimit+l.tripTicks.Load() }

func (l *link) checkPulse() {
	if ticks := l.silence.Load(); ticks > 0 && !l.silent() {
		if !l.excuseTick() {
			l.silence.CompareAndSwap(ticks, ticks+1)
		}
	} else if ticks > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.needsConn() {
			l.startDialling()
		}
	} else if l.idle.Load() == silenceLimit {
		// The last beat may have been for earlier bytes, and a sender that waits for the rest to leave sends no more.
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.out != nil && l.waiting() > 0 && l.out.tcp.PeerHasRoom() { // without room, the peer is only slow to read
			l.silence.CompareAndSwap(0, 1)
		}
	}
}

func (l *link) needsConn() bool {
	if l.out == nil {
		return !l.closed && len(l.queue) > 0
	}
	return l.silent()
}

func (l *link) startDialling() {
	if l.stopDialling == nil {
		ctx, stop := context.WithCancel(l.t.ctx)
		l.dialling, l.stopDialling = ctx, stop
		l.t.wg.Go(func() { l.redial(ctx) })
	}
}

// redial dials for as long as the link needs a connection.
func (l *link) redial(ctx context.Context) {
	var reached atomic.Bool // by a dial since the last long one began
	if l.lane == Control {
		l.t.wg.Go(func() { l.probe(ctx, &reached) })
	}
	for l.keepDialling() {
		reached.Store(false)
		ended, failed := make(chan bool, 1), false
		l.t.wg.Go(func() { ended <- !l.dialOnce(ctx, func() { reached.Store(true) }) })
		select {
		case failed = <-ended:
		case <-time.After(dialInterval):
			if reached.Load() && l.patient() {
				failed = <-ended
			}
		}
		if failed {
			reached.Store(true) // a refusal is an answer too
			time.Sleep(l.backOff())
		}
	}
}

// backOff returns the wait after a failed dial. It doubles up to dialInterval, because
// every node of a large cluster may be dialling the same dead one. Its neighbours are few.
func (l *link) backOff() time.Duration {
	if l.toNeighbour() {
		return retryDelay
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retryAfter = min(max(2*l.retryAfter, retryDelay), dialInterval)
	return l.retryAfter
}

func (l *link) keepDialling() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.needsConn() {
		return true
	}
	l.stopDialling()
	l.stopDialling = nil
	return false
}

func (l *link) dialOnce(ctx context.Context, reached func()) (ok bool) {
	attempt, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	began := time.Now()
	c, err := l.t.dialWatched(attempt, l.addr, l.to, l.lane, reached)
	if err == nil || ctx.Err() == nil && !errors.Is(err, errNotJoined) {
		l.trouble.note(err)
	}
	if errors.Is(err, errSuperseded) && l.t.cfg.Superseded != nil {
		l.t.cfg.Superseded(attempt, l.addr)
	}

	if err == nil && l.lane == Control && l.toNeighbour() {
		c.release = fastexit.CloseFirst(c.tcp) // its end starts the elections
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	// Only neighbours are pinged. Of the dials that waited for a paused peer, the last has waited least.
	if err == nil && !l.toNeighbour() && began.After(l.timedDial) {
		l.timedDial = began
		l.setTrip(time.Since(began) / 2)
	}
	switch {
	case err != nil:
		if l.out == nil && ctx.Err() == nil {
			l.giveUp()
		}
		return false
	case !l.needsConn() || c.confirm() != nil: // an empty socket takes so little at once
		c.Close()
		return false
	}
	l.adopt(c)
	if l.lane == Control {
		l.t.wg.Go(func() { l.t.peerIsBack(l.to) })
	}
	return true
}

func (l *link) adopt(c *conn) {
	if old := l.out; old != nil {
		if old.tcp.Undelivered() > 0 {
			l.path.small.Store(true)
		}
		l.t.outbound.Delete(old)
		l.giveUp()
		time.AfterFunc(linger, func() { old.Close() })
	}
	l.queue, l.taken, l.held = append(l.queue, l.held...), l.taken+uint64(len(l.held)), nil
	c.tcp.path.Store(l.path)
	out := &outbound{conn: c}
	out.flusher = reactor.Shared().NewTask(stageOf(l.lane, reactor.Send), func() { l.flush(out) })
	c.tcp.SetWriter(out.flusher)
	l.out, l.retryAfter = out, 0
	l.idle.Store(0)
	l.excused.Store(0)
	l.t.outbound.Store(out, l)
	l.silence.Store(min(1, int32(len(l.queue))))
	l.t.wg.Go(func() { l.listen(out) })
	l.startFlushing()
}
