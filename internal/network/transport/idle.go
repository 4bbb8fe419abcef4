package transport

import "time"

// This file ends the connections that are no longer used, but never a neighbour's.
// Otherwise a large cluster would in time connect all nodes with each other.
//
// A close means that a process has died. So the sender does not close: it ends
// the stream with a goodbye, and the receiver closes. The next frame dials anew.

// idleLimit is how long a connection is kept without a frame or a beat.
const idleLimit = 30 * time.Second

// checkIdle is called once a tick. A peer that has stopped answering is given up
// sooner, since the link dials it again and again for as long as it keeps the connection.
func (l *link) checkIdle() {
	l.idle.Add(1)
	if !l.unused() || l.toNeighbour() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out != nil && l.unused() {
		l.release()
	}
}

func (l *link) unused() bool {
	idle := time.Duration(l.idle.Load()) * tick
	return idle >= idleLimit || idle >= dialTimeout && l.silent()
}

// release parts the link from its connection, which is still sent all that was queued.
func (l *link) release() {
	out := l.out
	l.t.outbound.Delete(out)
	out.last = append(l.queue, goodbye[:]...)
	l.giveUp()
	if !out.flushing {
		l.sayGoodbye(out)
	}
}

// sayGoodbye ends out's stream if it has been released. [link.listen] sees it close or fail.
func (l *link) sayGoodbye(out *outbound) {
	if out.last != nil {
		l.t.wg.Go(func() { out.Write(out.last) })
	}
}
