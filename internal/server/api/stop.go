package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front"
)

// A library that loses its connection sends its whole pipeline again, also the part that was answered. So
// a server that stops must not leave in the middle of a pipeline with plain writes, nor before the client has read its replies.
// Neither can be seen for certain. It allows time for both, unless the client closes first. The same goes for a revocation.

// busyClient is for how long after a reply a client may have yet to read it, or to send the rest of its pipeline.
const busyClient = 5 * time.Second

// timeToClose is how long a connection may take to end, once there is no more patience with it.
const timeToClose = linger + 2*front.RecheckEvery

// isEnding reports whether the server means to close c.
func (c *conn) isEnding() bool { return c.server.Stopping.Load() || c.Revoked.Load() }

// mayResendUntil returns until when the server must reckon that the end of c makes its client repeat a write.
func (c *conn) mayResendUntil() time.Time {
	if !c.WrotePlainly() || !c.isEnding() {
		return time.Time{}
	}
	last := c.repliedAt
	if c.Owed() > 0 || c.Out.Unsent() > 0 {
		last = c.server.uptime()
	}
	until := last + busyClient
	if c.server.Stopping.Load() {
		until = min(until, c.server.patientUntil)
	}
	if c.Revoked.Load() {
		until = min(until, c.revokedAt+revokedLinger-timeToClose)
	}
	return c.server.started.Add(until)
}

// readsOn reports whether to read once more, though the connection is ending. That read will not wait for long.
func (r *reader) readsOn() bool {
	r.mu.lockFor(r.reading)
	defer r.mu.Unlock()
	now := time.Now()
	if r.Owed() > 0 || r.lastServed.IsZero() {
		r.lastServed = now
	}
	r.sock.SetReadDeadline(now.Add(front.RecheckEvery))
	return now.Before(r.mayResendUntil()) && now.Sub(r.lastServed) < busyClient // refusals prolong nothing
}
