package front

import (
	"sync/atomic"
	"time"
)

// A linkQueue finds out for how long a connection's replies wait in its socket, unsent. That tells a full link
// from a long one, which the client cannot. It marks the end of the output, and sees when that has left.
type linkQueue struct {
	wait time.Duration

	looked   time.Duration
	mark     int64 // in the output; zero if all had left
	markedAt time.Duration
}

// lookInterval spares most writes a system call.
const lookInterval = 20 * time.Millisecond

func (l *linkQueue) due(now time.Duration) bool { return now-l.looked >= lookInterval }

// look takes the number of bytes that have been written to the socket, and of those that have yet to leave it.
func (l *linkQueue) look(now time.Duration, written, unsent int64) {
	l.looked = now
	switch {
	case unsent == 0:
		l.wait, l.mark = 0, 0
	case l.mark == 0:
		l.mark, l.markedAt = written, now
	case written-unsent >= l.mark:
		l.wait, l.mark, l.markedAt = now-l.markedAt, written, now
	default:
		l.wait = max(l.wait, now-l.markedAt)
	}
}

// A sharedLink is the mean wait of all connections. A full link drops the packets of a few, and the
// rest would see no queue, and take their room. It is safe for concurrent use, and may then lose a sample.
type sharedLink struct{ mean atomic.Int64 }

// longestSharedWait keeps a client that has stopped reading from holding back the others.
const longestSharedWait = 200 * time.Millisecond

func (l *sharedLink) wait() time.Duration { return time.Duration(l.mean.Load()) }

// add takes the wait of one of so many connections. A few are no evidence about each other.
func (l *sharedLink) add(wait time.Duration, connections int64) {
	const fewest, remembered = 16, 256
	if connections < fewest {
		l.mean.Store(0)
		return
	}
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(min(wait, longestSharedWait))-mean)/min(2*connections, remembered))
}
