package server

import (
	"cmp"
	"log/slog"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An identity is who this node is, and what it knows of its cluster. Every part of the server may read it.
// Only the [recordKeeper] changes the record, and only the [server] the rest.
type identity struct {
	cfg Config
	log *slog.Logger

	record   atomic.Pointer[record]
	self     cluster.NodeID
	admitted chan struct{} // closed once self and the server's [member] are set
	stopping atomic.Bool
	allowed  atomic.Pointer[allowance]
	guessed  atomic.Pointer[guesses] // which the [guessKeeper] changes too
}

func (me *identity) guesses() guesses { return *cmp.Or(me.guessed.Load(), new(guesses)) }

func (me *identity) isMember() bool {
	select {
	case <-me.admitted:
		return true
	default:
		return false
	}
}

// listing returns the node as the map should list it, but for its ID.
func (me *identity) listing() cluster.Node {
	c := me.cfg
	return cluster.Node{
		Name: c.Name, Zone: c.Zone, Incarnation: me.record.Load().Incarnation,
		Addr: cmp.Or(c.AdvertiseAddr, c.Addr), Peer: cmp.Or(c.AdvertisePeer, c.Peer), Admin: c.Admin,
	}
}

// published returns the newest of the placement group's maps that a member has
// seen. It is the one to edit, and to pass on.
func (me *identity) published() *cluster.Map { return me.record.Load().Map }

// cached returns that map, with the replacements that it does not list yet.
func (me *identity) cached() *cluster.Map { return me.record.Load().current }

// addrOf allows for n having moved since the map was made.
func (me *identity) addrOf(n cluster.Node) string {
	if n.ID == me.self {
		return me.listing().Peer
	}
	return me.record.Load().peerOf(n)
}
