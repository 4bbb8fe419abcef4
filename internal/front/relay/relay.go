// Package relay passes a proxy's requests on to the cluster. It adds what package settle lacks: IDs for
// plain writes, and an order that outlasts retries. Like package front, it has no clock, socket or goroutine.
//
//	front.Pipeline ─▶ Relay ─▶ line ─▶ Batch ─▶ Upstream ─▶ settle.Group
package relay

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A Relay is safe for concurrent use. All that it holds belongs to
// requests that are unfinished, so the limits of their pipelines bound its memory.
type Relay struct {
	Upstream
	Dates   Dates
	Timeout time.Duration
	Counts  *Counts

	// Patient gives a write without an ID its whole Timeout, even if an election catches it. It is for
	// programs that were written for Redis, which send nothing again after a refusal.
	Patient bool

	rounds rounds
	tables [64]lineTable // by source
}

// An Upstream is the way to the cluster. Its times are by one clock.
type Upstream interface {
	Now() time.Duration
	Groups() int
	Level() cluster.Level
	ElectionTimeout() time.Duration
	// IDLead returns the setting id-lead, or 0.
	IDLead() time.Duration
	// Elected returns when g's latest leader became known.
	Elected(g cluster.GroupID) time.Duration
	// Unserved returns for how long g has served nothing, though it was asked.
	Unserved(g cluster.GroupID) time.Duration
	// Down reports whether g is known to be down. See [front.Outage].
	Down(g cluster.GroupID) bool
	// CutOff reports whether a majority of g, which is down, is out of reach.
	CutOff(g cluster.GroupID) bool
	// LeaseLeft returns for how long the lease of a write to g lasts, unless it is renewed.
	LeaseLeft(l lease.Lease, g cluster.GroupID) time.Duration

	// Send gives b to package settle, in a request that [Fill] has made, and calls
	// [Batch.Finished] once. If b is already overdue, that request is declined.
	Send(now time.Duration, b *Batch, overdue bool)
}

// Dates makes the proxy's IDs, which are dated by each group's own time.
type Dates interface {
	// Known reports whether g's date is.
	Known(g cluster.GroupID) bool
	// Read asks for it, and calls done when it has come, or cannot be had by the deadline.
	Read(g cluster.GroupID, deadline time.Duration, done func())
	// Refresh has it read again, unless that was done lately.
	Refresh(g cluster.GroupID, now time.Duration)
	// Forget is for a date that g has found too old, or ahead.
	Forget(g cluster.GroupID)
	// At returns it in Unix milliseconds.
	At(g cluster.GroupID, now time.Duration) int64
	NewID(g cluster.GroupID, now time.Duration) outcome.ID
}

// A Report is what became of a [Batch] in package settle, which describes its fields.
type Report struct {
	outcome.Outcome
	ID       outcome.ID
	Rejected error // a node would not take the command, and any other would say the same
	Attempts int

	Unapplied, Cancelled, Unexecuted bool
	Trouble                          outcome.Reason
}

// deadline returns when a batch must end, if it begins now and its first command came at that time.
//
// A command has one timeout, for all that it waits for in its line but rounds that are served. What begins at all gets a grace, lest a healthy group's write end as
// unknown. That may end a little late, so that a command is served behind one that has timed out.
func (up *Relay) deadline(came, now time.Duration) time.Duration {
	return up.deadlineWith(up.grace(now), came, now)
}

// readDeadline is that for reads alone. They leave nothing in doubt, so a slow round is no reason to refuse them early.
func (up *Relay) readDeadline(came, now time.Duration) time.Duration {
	return up.deadlineWith(up.Timeout/16, came, now)
}

func (up *Relay) deadlineWith(grace, came, now time.Duration) time.Duration {
	due := came + up.Timeout
	if now+grace >= came+up.Longest() {
		return now
	}
	return max(due, now+grace)
}

// Longest is the most that a command takes, with its grace.
func (up *Relay) Longest() time.Duration { return up.Timeout + up.Timeout/8 }

// grace is time for a round and its cancellation, and as much again.
func (up *Relay) grace(now time.Duration) time.Duration {
	return min(max(4*up.rounds.longest(now), up.Timeout/16), up.Timeout/2)
}

// Submit takes requests of one source. All are in their lines before any is sent, so that they can travel together.
func (up *Relay) Submit(reqs []*request.Request) {
	table := &up.tables[uint64(reqs[0].Source)%uint64(len(up.tables))]
	now, begun := up.Now(), make([]*line, 0, 64)
	var splits []*request.Request
	table.mu.Lock()
	for i, whole := range reqs {
		parts := whole.Parts
		if parts == nil {
			parts = reqs[i : i+1]
		}
		for _, r := range parts {
			r.Came, r.Queued = now-r.Waited, 0
			switch {
			case r.Kind == request.Withdraw: // leases end a lost client's plain writes, and the timeout all else
				r.Owner.Finished(r)
			case r.Kind == request.Read && r.Slot == request.NoSlot && r.Query.HasKeys():
				splits = append(splits, r)
			default:
				begun = table.enter(r, up, begun)
			}
		}
	}
	table.mu.Unlock()
	for _, l := range begun {
		l.begin(now)
	}
	for _, r := range splits {
		up.Submit(split(r, up.Groups()))
	}
}
