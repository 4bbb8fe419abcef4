package api

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const (
	pieceSize = 16 << 10
	tagSize   = 8

	leastWindow = 16
	unlimited   = math.MaxInt32 / 2

	periodTimeouts = 10 // see baseTime
)

// A lot is a parking connection's reads, or its writes, for one group. As with admission's
// queues, a hot or stalled group therefore delays no other, and a backlog of writes delays no read.
//
// It may have as many new commands open as it had answers in a horizon, which is half an election timeout.
// Each then needs about that long at most (Little's law). It is not resent, so the load falls to what the
// clients really want. Parked commands get what is left: one call at a time is timed, and their window
// opens while those are prompt. Both times are longer for a group that is far away or slow.
type lot struct {
	group  cluster.GroupID
	reads  bool
	pieces []piece // oldest first

	calls, parkedCalls int // open, and those of them that were parked
	ended              int64
	cutOff             bool // the last call ended as unknown
	refusing           bool // the read that is being executed is not to be submitted

	answered     answerRate
	window       int // for new commands
	parkedWindow int // for those that were parked

	// Parked commands give way while new ones for the group are being parked, on any connection.
	untold     bool  // this lot has parked one, and not yet counted that
	overflows  int64 // the server's count for the group, as last seen
	overflowed bool  // it has risen since the last timed call

	timed      *call // nil once it has ended
	timedSince time.Duration
	timing     bool // a call has been timed, and not judged

	term    uint64
	elected time.Duration // when it last saw no leader or a new one, or was made
	due     bool          // its writes may have waited for a leader, and can still be decided in time

	base baseTime
}

// A baseTime estimates what a call needs when the lot does not load the group. It rises only after
// a period in which the window has shrunk to its least, or a large window would justify itself.
type baseTime struct {
	time   time.Duration
	began  time.Duration // the period
	least  time.Duration // of the calls timed in it, or 0
	shrunk bool
}

func (b *baseTime) add(took, now, period time.Duration, shrunk bool) {
	if b.least == 0 || took < b.least {
		b.least = took
	}
	b.time, b.shrunk = min(b.time, took), b.shrunk || shrunk
	switch {
	case now-b.began < period:
	case b.shrunk:
		*b = baseTime{time: b.least, began: now}
	case b.least > b.time*3/2: // the window may be what makes them so slow
		*b = baseTime{time: b.time * 3 / 4, began: now}
	default:
		*b = baseTime{time: b.time, began: now}
	}
}

// A piece holds parked commands, each after its tag.
type piece struct {
	commands []byte
	began    time.Duration
	lease    lease.Lease // of the oldest
}

func (p *piece) room() int { return cap(p.commands) - len(p.commands) }

func (l *lot) begin(k *call) {
	l.calls++
	if k.wasParked {
		l.parkedCalls++
	}
	if !l.timing && !l.refusing {
		l.timed, l.timedSince, l.timing = k, k.conn.server.uptime(), true
	}
}

func (l *lot) end(k *call) {
	l.calls--
	if k.wasParked {
		l.parkedCalls--
	}
	if k == l.timed {
		l.timed = nil
	}
	l.ended++
	l.cutOff = k.request().Outcome.Status == outcome.Unknown
}

// share adds to the server's count of overflows for the group, and takes in what others have added.
func (l *lot) share(overflows *atomic.Int64) {
	if l.untold {
		overflows.Add(1)
	}
	count := overflows.Load()
	l.untold, l.overflows, l.overflowed = false, count, l.overflowed || count != l.overflows
}

// follow takes in the group's leader.
func (l *lot) follow(g cluster.Group, now, timeout time.Duration) {
	if g.Leader == 0 || g.Term != l.term {
		l.term, l.elected = g.Term, now
	}
	l.due = !l.reads && now-l.elected < 2*timeout
}

// measure sets the windows. That for new commands is at least least.
func (l *lot) measure(now, timeout time.Duration, least int) {
	horizon := max(timeout/2, 2*l.base.time)
	answered := l.answered.update(l.ended, now, 4*horizon) / 4 // a mean, which a brief stall does not lower much
	l.window = max(answered, least)
	if !l.timing || l.timed != nil {
		return
	}
	took := now - l.timedSince
	switch prompt := max(timeout/4, 3*l.base.time/2); {
	case took > prompt || l.overflowed:
		l.parkedWindow /= 2
	case len(l.pieces) > 0:
		l.parkedWindow = min(3*max(l.parkedWindow, leastWindow)/2, l.window/2)
	}
	l.base.add(took, now, periodTimeouts*timeout, answered <= least)
	l.timing, l.overflowed = false, false
}

// An answerRate is a count of answers, decayed with a horizon as time constant.
type answerRate struct {
	recent float64
	total  int64 // at the last update
	at     time.Duration
}

func (a *answerRate) update(total int64, now, horizon time.Duration) (recent int) {
	a.recent = (a.recent + float64(total-a.total)) * float64(horizon) / float64(horizon+now-a.at)
	a.total, a.at = total, now
	return int(a.recent)
}
