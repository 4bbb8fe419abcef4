package front

import "time"

// A LinkState is what TCP knows of the way to one client. It is zero where the system does not tell.
type LinkState struct {
	Unsent    int           // bytes that have yet to leave this machine
	Delay     time.Duration // of a round trip, beyond the least
	Passed    bool          // the client lacks a packet, and has a later one. Delay alone never does that
	Reordered uint32        // how often such a packet has turned out to be only late
}

// A linkQueue finds out for how long a connection's replies wait in its socket, unsent. That tells a full link
// from a long one, which the client cannot. It marks the end of the output, and sees when that has left.
type linkQueue struct {
	wait time.Duration

	looked    time.Duration
	mark      int64 // in the output; zero if all had left
	markedAt  time.Duration
	reordered uint32 // at the last look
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

// sample returns what the connection has to tell a [sharedLink], just after a look.
func (l *linkQueue) sample(state LinkState) linkSample {
	s := linkSample{unsent: l.wait, delay: state.Delay, passed: state.Passed, reordered: state.Reordered != l.reordered}
	l.reordered = state.Reordered
	return s
}
