package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// The writes that an origin held at an election, its backlog, are owed their verdicts within two election timeouts.
// One without FAILFAST may have other attempts anywhere, so only the log can call it not applied. The origin
// forwards them for as long as it can. For the rest it forwards cancellations, which are small and need no credit.
// The leader deals with those that it has, and has not begun in time.
// The origin also cancels when a busy leader says that the backlog's IDs may expire.
// See journal/104-a-backlog-in-time.md.

const (
	// cancelCost is the work in a cancellation, as package flow counts it.
	cancelCost = 2

	leastBacklogTimeout = fate.LeastBacklogTimeout
)

// A backlog knows which writes those are, and judges when they must be cancelled.
type backlog struct {
	w      *world.World
	view   *view
	held   *proposals // only read
	credit *credit

	firstInTerm uint64        // the serial at which the present term began
	reached     uint64        // the greatest that held.next has been in it
	lastUnread  uint64        // the last proposal that an election has caught in its connection
	cancelling  bool          // the rest cannot commit in time
	cutoff      time.Duration // the backlog is what came before this
}

func (b *backlog) beginTerm() { b.cancelling, b.firstInTerm, b.reached = false, b.held.first, 0 }

// cancels reports whether req is of a backlog that is being cancelled.
func (b *backlog) cancels(req *request.Request) bool { return b.cancelling && b.has(req) }

// watchBacklog begins to cancel at the last moment at which that gives every verdict in time.
func (ws *writes) watchBacklog() {
	switch {
	case ws.backlog.cancelling:
	case ws.next <= ws.backlog.lastUnread && ws.backlog.noTimeForARound():
		ws.cancelBefore(ws.view.elected)
	case ws.backlog.isDue(len(ws.room.waiting)):
		ws.cancelBefore(ws.view.elected)
		ws.backlog.stretchLastRound()
	}
}

// noTimeForARound reports whether a caught write that was forwarded now might be late, as rounds grow with the credit.
// That is all there is to go by for a backlog that is still being read, since its length is not known.
func (b *backlog) noTimeForARound() bool {
	timeout, since := max(b.w.ElectionTimeout, leastBacklogTimeout), b.w.Since(b.view.elected)
	queued := b.credit.served > 0 && b.credit.round >= 2*b.w.Health.WriteTime()+timeout/16 // or else a cancellation would be no quicker
	return queued && since >= 3*timeout/4 && since+3*b.credit.round/2 >= 7*timeout/4
}

// cancelAgeing begins to cancel the writes that have waited for long under the present leader.
func (ws *writes) cancelAgeing() {
	if longAgo := ws.w.Now.Running - ws.w.Retention/8; longAgo > ws.view.elected {
		ws.w.Mark("write.ageing-cancelled")
		ws.cancelBefore(longAgo)
	}
}

// cancelBefore begins to cancel the writes that came before t.
func (ws *writes) cancelBefore(t time.Duration) {
	ws.backlog.cancelling, ws.backlog.cutoff = true, t
	ws.endWaitOf(ws.backlog.has)
}

// stretchLastRound doubles the credit if that lets all the rest go. Their cancellations would take the same round.
func (b *backlog) stretchLastRound() {
	now, c := b.w.Now.Running, b.credit
	limit, needed := c.earned.Limit(now, c.grant), c.outstanding
	most := 2 * max(limit, flow.Initial().Allowance)
	for serial := b.held.next; serial < b.held.end() && needed <= most; serial++ {
		if p := b.held.at(serial); p != nil {
			needed += p.req.Cost()
		}
	}
	if c.served > 0 && needed <= most {
		c.earned.Served(now, 0, max(needed-limit, 0), c.grant)
	}
}

// isDue reports whether the rest cannot commit in time, and there is only just time to cancel it.
// It goes by the speed since the election, and first gives the leader time to show that.
// waiting counts the writes that wait for room.
func (b *backlog) isDue(waiting int) bool {
	timeout, since := max(b.w.ElectionTimeout, leastBacklogTimeout), b.w.Since(b.view.elected)
	if b.credit.served == 0 || since < 3*timeout/4 {
		return since >= 5*timeout/4
	}
	next := max(b.held.next, b.reached) // what is only being repeated is on its way
	sent := time.Duration(max(next-b.firstInTerm, 1))
	unsent := time.Duration(b.held.end()-next) + time.Duration(waiting)
	allSent := since + since*unsent/sent
	allCancelled := since + b.credit.round + since*unsent*cancelCost/time.Duration(b.credit.served)
	mayCommit := allSent < 2*timeout && since < 3*timeout/2
	return !mayCommit && allCancelled >= 3*timeout/2
}

// noteIfCaught has f, which p has just joined, say when its verdict is due, if the election has caught it.
// That leaves three quarters of a timeout, for the entries that are under way and then for its own.
func (b *backlog) noteIfCaught(p *proposal, f *message.Forward) {
	caught := b.wasUnread(p.req) || p.req.Came-p.req.Queued < b.view.elected
	if caught {
		timeout := max(b.w.ElectionTimeout, leastBacklogTimeout)
		f.Due, f.DueIn = b.held.next, max(5*timeout/4-b.w.Since(b.view.elected), 0)
	}
}

// wasUnread reports whether the present term's election has caught req in its connection.
func (b *backlog) wasUnread(req *request.Request) bool {
	return req.CaughtBy != 0 && req.CaughtBy == b.view.Term || req.CaughtBy == request.EndlessTerm
}

// has reports whether req came before the election, if only to its connection, or before a later cutoff.
func (b *backlog) has(req *request.Request) bool {
	return b.wasUnread(req) || req.Came < max(b.view.elected, b.cutoff)
}

// heldUpBy reports whether the next proposal is a later write that stands before a part of a backlog that is due. It then waits for no credit.
func (b *backlog) heldUpBy(p *proposal) bool {
	return b.cancelling && b.held.next < b.lastUnread && !b.has(p.req)
}

// cancelIfDue gives up forwarding p if it is of a backlog that is due, and would have to wait any longer.
// The parts of a cancelled sequence would only be sent again, and the node's own kinds of write are few.
// So are the confirms that go on their clients' credit alone, and a caller who chose the ID would lose the sale.
func (ws *writes) cancelIfDue(p *proposal) {
	if !ws.backlog.cancels(p.req) || p.once() || p.cancelled {
		return
	}
	kind := p.req.Write.Kind()
	waived := ws.credit.waives(p)
	lacksCredit := !waived && ws.credit.spent(ws.w.Now.Running)
	mustWait := lacksCredit || ws.inFlight+overhead+int(p.room) >= window || ws.room.waitsForLanes(p.req)
	tooLate := ws.backlog.wasUnread(p.req) && ws.backlog.noTimeForARound() && !(waived && p.req.Write.EndsHold())
	if (mustWait || tooLate) && (kind == command.Txn || kind == command.General || kind == command.Multi) {
		ws.w.Mark("write.backlog-cancelled")
		p.cancelled, p.room = true, 0 // if an earlier attempt has committed, its response is fetched
	}
}
