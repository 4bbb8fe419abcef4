package message

import "github.com/tallyhoe/verdict/internal/model/cluster"

// This file holds what nodes say about their own links. It concerns no group.

// A Ping asks for a Pong on the same lane.
type Ping struct {
	Lane Lane
	Seq  uint64

	// On the control lane:
	Suspects     []cluster.NodeID // the nodes that the sender finds silent or slow
	LossPermille uint16           // the share of its segments to the receiver that it has lately sent again
}

func (*Ping) kind() kind { return kindPing }

func (p *Ping) fields(c *codec) {
	pingedLane(c, &p.Lane)
	number(c, &p.Seq)
	number(c, &p.LossPermille)
	if n := length(c, len(p.Suspects), 1); c.decoding && n > 0 {
		p.Suspects = make([]cluster.NodeID, n)
	}
	for i := range p.Suspects {
		number(c, &p.Suspects[i])
	}
}

// A Pong answers the Ping with the same lane and number.
type Pong struct {
	Lane Lane
	Seq  uint64
}

func (*Pong) kind() kind { return kindPong }

func (p *Pong) fields(c *codec) {
	pingedLane(c, &p.Lane)
	number(c, &p.Seq)
}

func pingedLane(c *codec, lane *Lane) {
	number(c, lane)
	c.require(*lane == Control || *lane == Data)
}

// ForMonitor reports whether m is for the node's health monitor, and not for one of its groups.
func (m *Message) ForMonitor() bool {
	k := m.Body.kind()
	return k == kindPing || k == kindPong
}
