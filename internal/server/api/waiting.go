package api

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Writes and questions for a group that cannot serve keep their room for as long as it waits. If they
// fill a tagged connection, it is still read: the other groups get a little room besides, and
// further commands for the waiting ones are refused. Reads and FAILFAST writes need no refusal
// here, since the node ends them in time.

// errGroupWaits begins with the words that the Go client knows it by.
const errGroupWaits failure = "NOTREADY this connection is full of commands for groups that wait, and the key's is one; this command was not executed, so send it again later"

// errOthersWait does too.
const errOthersWait failure = "NOTREADY this connection is full of commands for groups that wait, and has room only for small ones; this command was not executed, so send it again later"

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
func (c *conn) noteStart(k *call) {
	if c.loads == nil {
		c.loads = make([]groupLoad, c.server.groups)
	}
	load := &c.loads[k.request().Group]
	load.work += k.work
	if k.kind() == request.Read {
		return
	}
	load.moved = load.moved || load.cost == 0
	k.load = int32(k.cost)
	load.cost += k.load
}

// noteAnswer takes it off again. An answer that a node can give without the group does not show that the group serves.
func (c *conn) noteAnswer(k *call) {
	r := k.request()
	load := &c.loads[r.Group]
	load.cost -= k.load
	k.load = 0
	refused := r.FailFast && r.Outcome.Status == outcome.NotApplied
	load.moved = load.moved || !refused && r.Outcome.Status != outcome.Unknown
}

// waitingCost judges which groups wait, and returns their load. A group waits
// if it has no leader, or has answered nothing of its load for an election timeout.
func (c *conn) waitingCost() (sum int64) {
	now, timeout := c.server.uptime(), c.electionTimeout()
	for g := range c.loads {
		load := &c.loads[g]
		if load.moved {
			load.moved, load.since = false, now
		}
		load.waits = load.cost > 0 && (c.told.Groups[g].Leader == 0 || now-load.since >= timeout)
		if load.waits {
			sum += int64(load.cost)
		}
	}
	return sum
}

// stalledWork returns how much of what the intake counts is for groups that wait.
func (c *conn) stalledWork() (sum int) {
	c.waitingCost()
	for g, load := range c.loads {
		if load.waits || c.told.Groups[g].Leader == 0 {
			sum += int(load.work)
		}
	}
	return sum
}

// electionTimeout is for a tagged connection only.
func (c *conn) electionTimeout() time.Duration {
	return cmp.Or(c.told.Settings.ElectionTimeout, c.server.cfg.ElectionTimeout)
}

// groupWaits reports whether the connection is tagged, and has a load for g that waits.
func (c *conn) groupWaits(g cluster.GroupID) bool {
	return c.loads != nil && c.waitingCost() > 0 && c.loads[g].waits
}

// hasRoomBesideWaiting reports whether a full connection may go on for the groups that do not wait.
// Their room is small, since any of them may turn out to wait too, and then keeps what it has.
func (c *conn) hasRoomBesideWaiting() bool {
	if c.loads == nil {
		return false
	}
	a := &c.account
	rest := a.held - c.waitingCost()
	room := a.budget.perConn / 16
	if c.takesOnlySmall() {
		room = min(room, smallRoom)
	}
	return a.allows(rest) && rest < room && a.held < 3*a.budget.perConn
}

// takesOnlySmall reports whether so many groups have begun to wait, one after another, that
// the rest must do with small commands. Then all groups together can add little more.
func (c *conn) takesOnlySmall() bool {
	return c.overfull && c.account.held >= 2*c.account.budget.perConn
}

// An exemption leaves the load of groups that wait out of a connection's smallRoom, while the node has no room
// for commands. It covers only what the connection held when that began, or each further group would add as much.
type exemption struct {
	short bool  // the node had no room at the last look
	most  int64 // the least that the connection has held since then, or while that was small
	bytes int64
}

// exemptWaiting brings the exemption up to date.
func (c *conn) exemptWaiting() {
	a, e := &c.account, &c.exemption
	if c.loads == nil || a.budget.all.Load()+smallRoom <= a.bytes(forCommands) {
		*e = exemption{}
		return
	}
	if !e.short || a.held <= smallRoom {
		e.short, e.most = true, a.held
	}
	e.most = min(e.most, a.held)
	e.bytes = min(e.most, c.waitingCost())
}

// refuseIfWaiting fails if the connection is full, and g is one of the groups that fill it, or the command is too large for what is left.
func (c *conn) refuseIfWaiting(g cluster.GroupID, a attempt) error {
	needsExemption := c.exemption.bytes > 0 && c.account.held+c.account.claimed > smallRoom
	switch {
	case !c.overfull && !needsExemption || a.failFast || c.loads == nil:
	case c.loads[g].waits:
		return errGroupWaits
	case c.takesOnlySmall() && c.account.claimed > smallRoom:
		return errOthersWait
	}
	return nil
}
