package world

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file tells a message that may be lost from one that has not left the node yet.
// A copy of the second would only wait behind it, and crowd out other messages.

// A Backlog describes this node's end of one lane to another node.
type Backlog struct {
	Taken   uint64 // bytes that the lane has ever taken
	Waiting int    // the last so many of them have not left yet; 0 if the other node does not read

	Lost   uint64        // changes when a connection ends or is replaced, with whatever it held
	Silent time.Duration // for so long at least, the other node has not read; 0 unless that has stalled the lane
}

// Lanes gives the backlog of a lane, with the messages of the present turn.
type Lanes func(to cluster.NodeID, lane message.Lane) Backlog

// Backlog returns that of the lane in which route begins.
func (w *World) Backlog(route message.Route, lane message.Lane) Backlog {
	if w.Lanes == nil || route.To == w.Self {
		return Backlog{}
	}
	m := message.Message{Route: route}
	return w.Lanes(m.NextHop(w.Self), lane)
}

// Patience returns for how long a member may go unheard before it counts as out of reach.
func (w *World) Patience() time.Duration { return w.ElectionTimeout + w.Health.Stretch() }

// PatienceWith is Patience for the member on node, which may be waiting for a processor.
func (w *World) PatienceWith(node cluster.NodeID) time.Duration {
	return w.Patience() + w.Health.TurnTime(node)
}

// leastQueue is what a lane may hold before it has shown its speed.
const leastQueue = 256 << 10

// Queues reports whether a message to node, and its answer, would wait in the data lanes for longer than limit.
func (w *World) Queues(node cluster.NodeID, limit time.Duration) bool {
	return w.Health.QueueTime(node) > limit+w.Health.Lag(node) ||
		w.Backlog(message.Direct(node), message.Data).Waiting > leastQueue+w.Health.Carries(node, limit)
}

// A waiter is the oldest write that waits for a lane.
type waiter struct{ came, asked time.Duration }

// WaitsItsTurn reports whether a write that came then must wait for the lane to node: because that is full, or
// because a much older one is asking for it too. Room comes in lumps, which the same groups would always get first.
func (w *World) WaitsItsTurn(node cluster.NodeID, came time.Duration, full bool) bool {
	first, ok := w.firstInLine[node]
	switch {
	case ok && first.came < came && w.Since(first.asked) <= 2*w.Tick():
		return full || came-first.came > 2*w.ElectionTimeout
	case !full:
		delete(w.firstInLine, node)
	case w.firstInLine == nil:
		w.firstInLine = map[cluster.NodeID]waiter{node: {came, w.Now.Running}}
	default:
		w.firstInLine[node] = waiter{came, w.Now.Running}
	}
	return full
}

// MayBypass reports whether a message would leave much sooner in the bulk lane than in the data lane.
// That is for the few that verdicts wait for after an election. Other groups may have seconds of writes ahead of them.
func (w *World) MayBypass(route message.Route) bool {
	m := message.Message{Route: route}
	if w.Lanes == nil || !w.Health.Congested(m.NextHop(w.Self)) {
		return false
	}
	return 2*w.Backlog(route, message.Bulk).Waiting < w.Backlog(route, message.Data).Waiting
}

// SendSoon is Send for a message that may bypass the data lane.
func (w *World) SendSoon(g cluster.GroupID, route message.Route, body message.Body) {
	w.Network.Send(message.Message{Group: g, From: w.Self, Route: route, Body: body, Bypass: w.MayBypass(route)})
}

// A Departure follows messages until they have left the node. The zero value
// stands for all that is in a lane when [World.Waits] is first called with it.
type Departure struct {
	end  uint64 // the lane's count of bytes, after them
	left bool
}

// Waits reports whether some of d's messages are still in their lane.
func (w *World) Waits(d *Departure, route message.Route, lane message.Lane) bool {
	if d.left {
		return false
	}
	b := w.Backlog(route, lane)
	if d.end == 0 {
		d.end = b.Taken
	}
	dropped := d.end > b.Taken
	d.left = dropped || b.Taken-d.end >= uint64(b.Waiting)
	return !d.left
}
