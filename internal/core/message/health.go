package message

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file holds what nodes say about their own links. It concerns no group.

// A Ping asks for a Pong on the same lane.
type Ping struct {
	Lane  Lane
	Stamp time.Duration // the sender's clock, which means nothing to the receiver

	Suspects     []cluster.NodeID // on the control lane: the nodes that the sender would not have as leaders
	LossPermille uint16           // the share of its segments to the receiver that it has lately sent again
	LaneFull     bool             // on the control lane: its data lane to the receiver has a queue, and carries what it can
	LaneStuck    bool             // or has a queue, and has long carried nothing

	StarvedPermille uint16 // the processor time that it has lately been denied, as a share of what it has had

	Sync time.Duration // the quickest of its recent syncs
}

func (*Ping) kind() kind { return kindPing }

func (p *Ping) fields(c *codec) {
	pingedLane(c, &p.Lane)
	number(c, &p.Stamp)
	number(c, &p.LossPermille)
	number(c, &p.StarvedPermille)
	number(c, &p.Sync)
	flag(c, &p.LaneFull)
	flag(c, &p.LaneStuck)
	if n := length(c, len(p.Suspects), 1); c.decoding && n > 0 {
		p.Suspects = make([]cluster.NodeID, n)
	}
	for i := range p.Suspects {
		number(c, &p.Suspects[i])
	}
}

// A Pong shows that its sender has received the stamp Echo. It either answers the Ping
// with that stamp, or goes unasked in a frame of other messages, with a Stamp of its own.
type Pong struct {
	Lane  Lane
	Echo  time.Duration
	Stamp time.Duration // 0 if it answers a Ping

	Elapsed time.Duration // in an answer, the sender's monotonic clock
}

func (*Pong) kind() kind { return kindPong }

func (p *Pong) fields(c *codec) {
	pingedLane(c, &p.Lane)
	number(c, &p.Echo)
	number(c, &p.Stamp)
	if p.Stamp == 0 {
		number(c, &p.Elapsed)
	}
}

// MayPause says that its sender has no idle processor, and so may answer the next pings late.
type MayPause struct{}

func (*MayPause) kind() kind { return kindMayPause }

func (*MayPause) fields(*codec) {}

func pingedLane(c *codec, lane *Lane) {
	number(c, lane)
	c.require(*lane == Control || *lane == Data)
}

// ForMonitor reports whether m is for the node's health monitor, and not for one of its groups.
func (m *Message) ForMonitor() bool {
	k := m.Body.kind()
	return k == kindPing || k == kindPong || k == kindMayPause
}
