package host

import (
	"math/bits"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file chooses whom a node of a large cluster turns to while it starts. If
// each node asked each group itself, a start would connect all nodes with each other.
// So all turn to the same few nodes, the hubs.
//
// A node tries every hub once in a round. The next round has other hubs, since
// these may all be in a zone that is down.

// hubs is how many there are in each round.
const hubs = 8

// hubTurn returns which hub of which round is due at a node's attempt, counted from 0.
func (g *group) hubTurn(attempt int) (hub, round int) {
	return (int(g.w.Self) + attempt) % hubs, attempt / hubs
}

// hub returns the hub for an attempt.
func (g *group) hub(attempt int) cluster.NodeID {
	nodes := g.w.Nodes
	hub, round := g.hubTurn(attempt)
	// Only the two highest bits of the size count, so nodes that join together mostly agree, though their maps differ.
	low := bits.Len(uint(len(nodes) / 4))
	span := len(nodes) >> low << low
	return nodes[(hub*span/hubs+round)%len(nodes)]
}

// throughHub returns an attempt's route to one of members. A hub is asked for the same member by all nodes.
func (g *group) throughHub(attempt int, members cluster.Members) message.Route {
	hub, round := g.hubTurn(attempt)
	return message.Route{To: members.List[(hub+round)%len(members.List)].Node, Via: g.hub(attempt)}
}
