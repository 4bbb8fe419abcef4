package front

import (
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A write that waits unread at an election is owed its verdict as soon as one that has been read. Only the core can
// cancel it. So if it still waits after one timeout, it is read without credit, and joins the backlog there.
// Nothing tells when it was sent, since a client's machine keeps what this one has no room for. So input is
// taken to be as old as the first that came since its connection last ran dry. See journal/208-a-deadline-in-every-queue.md.

// mostUnread bounds the cost that a node takes in this way at an election, since a flood has no end, and other
// writes wait for its cancellations. It is that of about 37,000 holds, or 32 MiB.
const mostUnread = 1 << 18

// leastTimeout stands in for a shorter election timeout, which makes no round quicker.
const leastTimeout = 200 * time.Millisecond

// A starved node may not get to a connection's scripts before their verdicts are due, and to run them would take far longer still.
// So they stay caught for up to starvedTimeouts, if it has not caught up with that connection. It never does with a bulk load.
const starvedTimeouts = 10

// elections is when the node has heard of each group's latest leader. It is safe for concurrent use, with one caller of note.
type elections struct {
	latest atomic.Pointer[[]groupElection] // by group
	taken  atomic.Int64                    // of mostUnread
}

type groupElection struct {
	election
	term uint64
}

// note records the leaders that are new in m, and reports whether there are any.
func (e *elections) note(m *cluster.Map, now election) (found bool) {
	all := make([]groupElection, len(m.Groups))
	if old := e.latest.Load(); old != nil {
		copy(all, *old)
	}
	for g, group := range m.Groups {
		if group.Leader != 0 && group.Term > all[g].term {
			all[g], found = groupElection{now, group.Term}, true
			e.taken.Store(0)
		}
	}
	e.latest.Store(&all)
	return found
}

// takeUnread marks r if an election has caught it, and reports whether it goes in spite of the intake's decision.
// A plain write is left alone: a bulk load would get errors at every change of leader, and its client has asked for no verdict.
// Scripts are the exception, since a few hundred can take seconds, and neither their source nor their last run tells which.
//
// Input can run out between two commands while the client's machine has more. So the scripts that follow a caught one are caught too,
// until the connection's backlog has committed. If one has been cancelled instead, the rest would hardly be in time either.
func (p *Pipeline) takeUnread(k *Call, next decision) bool {
	r, script := k.Request(), k.command.IsScript
	if !k.isOwedVerdict() {
		return false
	}
	e := &p.env.elections
	latest := &(*e.latest.Load())[r.Group]
	since, timeout := p.Now-latest.at, max(latest.timeout, leastTimeout)
	if p.calls <= p.intake.followers {
		p.intake.scriptCaught = 0
	}
	cameBefore := k.came < latest.at || script && max(p.intake.scriptCaught, p.intake.scriptCancelled) >= latest.at
	recent := since < 2*timeout || script && k.came < latest.at && since < starvedTimeouts*timeout
	if !cameBefore || !recent || e.taken.Load() >= mostUnread {
		return false
	}
	if next == wait && since < timeout || next != take && p.intake.resending(p.Now) {
		return false
	}
	if r.CaughtBy != latest.term { // it may be judged again, if it has deferred calls before it
		e.taken.Add(int64(r.Cost()))
	}
	r.CaughtBy = latest.term
	if script {
		p.intake.scriptCaught = p.Now
		p.intake.followers++
		if k.came < latest.at || next != take {
			p.intake.followers = 0
		}
	}
	return next != take
}

// isOwedVerdict reports whether an election that k waits through makes its verdict due. That of a FAILFAST write never waits.
func (k *Call) isOwedVerdict() bool {
	r := k.Request()
	return r.Kind == request.Write && !r.FailFast && (!r.ID.IsZero() && !r.Plain() || k.command.IsScript)
}

// isCaught reports whether k is owed a verdict, and has waited through its group's latest election.
func (p *Pipeline) isCaught(k *Call) bool {
	return k.isOwedVerdict() && k.came < (*p.env.elections.latest.Load())[k.Request().Group].at
}

// electionIsRecent reports whether verdicts are due for the latest election, in any group.
func (p *Pipeline) electionIsRecent() bool {
	e := p.env.lastElection.Load()
	return e != nil && p.Now-e.at < 2*max(e.timeout, leastTimeout)
}

// mayHideCaught reports whether the unread input may have such writes. Only on a tagged connection could their replies pass the others.
func (p *Pipeline) mayHideCaught() bool {
	return p.tagged && p.namesWrites && p.electionIsRecent() && p.intake.behindSince < p.env.lastElection.Load().at
}

// takeLeaderless marks a script that is read while the map names no leader. The core may know of one already, and would take it for new.
func takeLeaderless(k *Call) {
	if k.command.IsScript && k.isOwedVerdict() {
		k.Request().CaughtBy = request.EndlessTerm
	}
}
