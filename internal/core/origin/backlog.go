package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/fate"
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

// watchBacklog begins to cancel at the last moment at which that gives every verdict in time.
func (ws *writes) watchBacklog() {
	switch {
	case ws.cancelling:
	case ws.next <= ws.lastUnread && ws.noTimeForARound():
		ws.cancelBefore(ws.view.elected)
	case ws.backlogIsDue():
		ws.cancelBefore(ws.view.elected)
		ws.stretchLastRound()
	}
}

// noTimeForARound reports whether a caught write that was forwarded now might be late, as rounds grow with the credit.
// That is all there is to go by for a backlog that is still being read, since its length is not known.
func (ws *writes) noTimeForARound() bool {
	timeout, since := max(ws.w.ElectionTimeout, leastBacklogTimeout), ws.w.Since(ws.view.elected)
	queued := ws.credit.served > 0 && ws.credit.round >= 2*ws.w.Health.WriteTime()+timeout/16 // or else a cancellation would be no quicker
	return queued && since >= 3*timeout/4 && since+3*ws.credit.round/2 >= 7*timeout/4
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
	ws.cancelling, ws.cutoff = true, t
	ws.endWaitOf(ws.inBacklog)
}

// stretchLastRound doubles the credit if that lets all the rest go. Their cancellations would take the same round.
func (ws *writes) stretchLastRound() {
	now, c := ws.w.Now.Running, &ws.credit
	limit, needed := c.earned.Limit(now, c.grant), c.outstanding
	most := 2 * max(limit, flow.Initial().Allowance)
	for serial := ws.next; serial < ws.first+uint64(len(ws.queue)) && needed <= most; serial++ {
		if p := ws.at(serial); p != nil {
			needed += p.req.Cost()
		}
	}
	if c.served > 0 && needed <= most {
		c.earned.Served(now, 0, max(needed-limit, 0), c.grant)
	}
}

// backlogIsDue reports whether the rest cannot commit in time, and there is only just time to cancel it.
// It goes by the speed since the election, and first gives the leader time to show that.
func (ws *writes) backlogIsDue() bool {
	timeout, since := max(ws.w.ElectionTimeout, leastBacklogTimeout), ws.w.Since(ws.view.elected)
	if ws.credit.served == 0 || since < 3*timeout/4 {
		return since >= 5*timeout/4
	}
	next := max(ws.next, ws.reached) // what is only being repeated is on its way
	sent := time.Duration(max(next-ws.firstInTerm, 1))
	unsent := time.Duration(ws.first+uint64(len(ws.queue))-next) + time.Duration(len(ws.room.waiting))
	allSent := since + since*unsent/sent
	allCancelled := since + ws.credit.round + since*unsent*cancelCost/time.Duration(ws.credit.served)
	mayCommit := allSent < 2*timeout && since < 3*timeout/2
	return !mayCommit && allCancelled >= 3*timeout/2
}

// noteIfCaught has the forward that p has just joined say when its verdict is due, if the election has caught it.
// That leaves three quarters of a timeout, for the entries that are under way and then for its own.
func (ws *writes) noteIfCaught(p *proposal) {
	caught := ws.wasUnread(p.req) || p.req.Came-p.req.Queued < ws.view.elected
	if caught {
		timeout := max(ws.w.ElectionTimeout, leastBacklogTimeout)
		ws.forward.Due, ws.forward.DueIn = ws.next, max(5*timeout/4-ws.w.Since(ws.view.elected), 0)
	}
}

// wasUnread reports whether the present term's election has caught req in its connection.
func (ws *writes) wasUnread(req *request.Request) bool {
	return req.CaughtBy != 0 && req.CaughtBy == ws.view.Term || req.CaughtBy == request.EndlessTerm
}

// inBacklog reports whether req came before the election, if only to its connection, or before a later cutoff.
func (ws *writes) inBacklog(req *request.Request) bool {
	return ws.wasUnread(req) || req.Came < max(ws.view.elected, ws.cutoff)
}

// holdsUpBacklog reports whether the next proposal is a later write that stands before a part of a backlog that is due. It then waits for no credit.
func (ws *writes) holdsUpBacklog(p *proposal) bool {
	return ws.cancelling && ws.next < ws.lastUnread && !ws.inBacklog(p.req)
}

// cancelIfDue gives up forwarding p if it is of a backlog that is due, and would have to wait any longer.
// The parts of a cancelled sequence would only be sent again, and the node's own kinds of write are few.
func (ws *writes) cancelIfDue(p *proposal) {
	if !ws.cancelling || !ws.inBacklog(p.req) || p.once() || p.cancelled {
		return
	}
	kind := p.req.Write.Kind()
	mustWait := ws.credit.spent(ws.w.Now.Running) || ws.inFlight+overhead+int(p.room) >= window || ws.waitsForLanes(p.req)
	tooLate := ws.wasUnread(p.req) && ws.noTimeForARound()
	if (mustWait || tooLate) && (kind == command.Txn || kind == command.General || kind == command.Multi) {
		ws.w.Mark("write.backlog-cancelled")
		p.cancelled, p.room = true, 0 // if an earlier attempt has committed, its response is fetched
	}
}
