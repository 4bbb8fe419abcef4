package front

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Writes and questions for a group that cannot serve keep their room for as long as it waits. If they
// fill a tagged connection, it is still read: the other groups get a little room besides, and
// further commands for the waiting ones are refused. Reads and FAILFAST writes need no refusal
// here, since the node ends them in time.

// errGroupWaits begins with the words that the Go client knows it by.
const errGroupWaits syntax.Failure = "NOTREADY this connection is full of commands for groups that wait, and the key's is one; this command was not executed, so send it again later"

// errOthersWait does too.
const errOthersWait syntax.Failure = "NOTREADY this connection is full of commands for groups that wait, and has room only for small ones; this command was not executed, so send it again later"

// A groupLoad is a tagged connection's unanswered writes and questions for one group.
type groupLoad struct {
	cost  int32
	work  int32         // as the intake counts it, and with the reads
	moved bool          // it was empty or has had an answer, after since was set
	waits bool          // as last judged
	since time.Duration // of the server's uptime
}

const groupLoadCost = 24

// noteStart adds a tagged call to its group's load.
func (p *Pipeline) noteStart(k *Call) {
	if p.loads == nil {
		p.loads = make([]groupLoad, p.env.Groups)
	}
	load := &p.loads[k.Request().Group]
	load.work += k.work
	if k.kind() == request.Read {
		return
	}
	load.moved = load.moved || load.cost == 0
	k.load = int32(k.cost)
	load.cost += k.load
}

// noteAnswer takes it off again. An answer that a node can give without the group does not show that the group serves.
func (p *Pipeline) noteAnswer(k *Call) {
	r := k.Request()
	load := &p.loads[r.Group]
	load.cost -= k.load
	k.load = 0
	refused := r.FailFast && r.Outcome.Status == outcome.NotApplied
	load.moved = load.moved || !refused && r.Outcome.Status != outcome.Unknown
}

// waitingCost judges which groups wait, and returns their load. A group waits
// if it has no leader, or has answered nothing of its load for an election timeout.
func (p *Pipeline) waitingCost() (sum int64) {
	now, timeout := p.env.Clock(), p.electionTimeout()
	for g := range p.loads {
		load := &p.loads[g]
		if load.moved {
			load.moved, load.since = false, now
		}
		load.waits = load.cost > 0 && (p.told.Groups[g].Leader == 0 || now-load.since >= timeout)
		if load.waits {
			sum += int64(load.cost)
		}
	}
	return sum
}

// A stalledSum is a result of stalledWork, and what it was computed from.
type stalledSum struct {
	now              time.Duration
	outstanding, sum int
}

// stalledWork returns how much of what the intake counts is for groups that wait.
// That visits every group, so it is done once for a run of commands that are shed.
func (p *Pipeline) stalledWork() (sum int) {
	if last := p.stalled; last.now == p.Now && last.outstanding == p.intake.outstanding {
		return last.sum
	}
	p.waitingCost()
	for g, load := range p.loads {
		if load.waits || p.told.Groups[g].Leader == 0 {
			sum += int(load.work)
		}
	}
	p.stalled = stalledSum{p.Now, p.intake.outstanding, sum}
	return sum
}

// electionTimeout is for a tagged connection only.
func (p *Pipeline) electionTimeout() time.Duration {
	return cmp.Or(p.told.Settings.ElectionTimeout, p.env.ElectionTimeout)
}

// GroupWaits reports whether the connection is tagged, and has a load for g that waits.
func (p *Pipeline) GroupWaits(g cluster.GroupID) bool {
	return p.loads != nil && p.waitingCost() > 0 && p.loads[g].waits
}

// hasRoomBesideWaiting reports whether a full connection may go on for the groups that do not wait.
// Their room is small, since any of them may turn out to wait too, and then keeps what it has.
func (p *Pipeline) hasRoomBesideWaiting() bool {
	if p.loads == nil {
		return false
	}
	a := &p.Account
	rest := a.Held - p.waitingCost()
	room := a.budget.PerConn / 16
	if p.takesOnlySmall() {
		room = min(room, SmallRoom)
	}
	return a.allows(rest) && rest < room && a.Held < 3*a.budget.PerConn
}

// takesOnlySmall reports whether so many groups have begun to wait, one after another, that
// the rest must do with small commands. Then all groups together can add little more.
func (p *Pipeline) takesOnlySmall() bool {
	return p.overfull && p.Account.Held >= 2*p.Account.budget.PerConn
}

// An exemption leaves the load of groups that wait out of a connection's smallRoom, while the node has no room
// for commands. It covers only what the connection held when that began, or each further group would add as much.
type exemption struct {
	short bool  // the node had no room at the last look
	most  int64 // the least that the connection has held since then, or while that was small
	bytes int64
}

// exemptWaiting brings the exemption up to date.
func (p *Pipeline) exemptWaiting() {
	a, e := &p.Account, &p.exemption
	if p.loads == nil || a.budget.All.Load()+SmallRoom <= a.Bytes(ForCommands) {
		*e = exemption{}
		return
	}
	if !e.short || a.Held <= SmallRoom {
		e.short, e.most = true, a.Held
	}
	e.most = min(e.most, a.Held)
	e.bytes = min(e.most, p.waitingCost())
}

// lostSmallRoom reports whether groups that wait leave less than n bytes of the small room, and nothing else is held.
// Nothing will give that room back in time, so commands are refused. A client that keeps its credit turns to another node by itself.
func (p *Pipeline) lostSmallRoom(n int) bool {
	if p.loads == nil || p.Account.reserved {
		return false
	}
	waiting := p.waitingCost()
	return waiting-p.exemption.bytes+p.Account.claimed+int64(n) > SmallRoom && p.Account.Held == waiting
}

// RefuseIfWaiting fails if the connection is full, and g is one of the groups that fill it, or the command is too large for what is left.
func (p *Pipeline) RefuseIfWaiting(g cluster.GroupID, a Attempt) error {
	needsExemption := p.exemption.bytes > 0 && p.Account.Held+p.Account.claimed > SmallRoom
	switch {
	case !p.overfull && !needsExemption || a.FailFast || p.loads == nil:
	case p.loads[g].waits:
		return errGroupWaits
	case p.takesOnlySmall() && p.Account.claimed > SmallRoom:
		return errOthersWait
	}
	return nil
}
