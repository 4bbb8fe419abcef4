package api

import "time"

// A library that loses its connection sends its whole pipeline again, also the part that was answered. So
// a server that stops must not leave in the middle of a pipeline with plain writes, nor before the client has read its replies.
// Neither can be seen for certain. It allows time for both, unless the client closes first. The same goes for a revocation.

// busyClient is for how long after a reply a client may have yet to read it, or to send the rest of its pipeline.
const busyClient = 5 * time.Second

// timeToClose is how long a connection may take to end, once there is no more patience with it.
const timeToClose = linger + 2*recheckEvery

// isEnding reports whether the server means to close c.
func (c *conn) isEnding() bool { return c.server.stopping.Load() || c.revoked.Load() }

// mayResendUntil returns until when the server must reckon that the end of c makes its client repeat a write.
func (c *conn) mayResendUntil() time.Time {
	if !c.wrotePlainly || !c.isEnding() {
		return time.Time{}
	}
	last := c.repliedAt
	if c.calls > 0 || c.out.unsent() > 0 {
		last = c.server.uptime()
	}
	until := last + busyClient
	if c.server.stopping.Load() {
		until = min(until, c.server.patientUntil)
	}
	if c.revoked.Load() {
		until = min(until, c.revokedAt+revokedLinger-timeToClose)
	}
	return c.server.started.Add(until)
}

// readsOn reports whether to read once more, though the connection is ending. That read will not wait for long.
func (r *reader) readsOn() bool {
	r.mu.lockFor(r.reading)
	defer r.mu.Unlock()
	now := time.Now()
	if r.calls > 0 || r.lastServed.IsZero() {
		r.lastServed = now
	}
	r.sock.SetReadDeadline(now.Add(recheckEvery))
	return now.Before(r.mayResendUntil()) && now.Sub(r.lastServed) < busyClient // refusals prolong nothing
}
