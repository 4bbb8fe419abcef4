package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file lets an empty node take a listed node's place without the placement
// group, which may be waiting for that very node. The replacement has a higher
// incarnation, and tells every node where it is. That the old process never
// counts again is the replicas' doing; addresses matter only to liveness.

// ErrReplaced is why [Run] ends on a node whose name a newer data folder has taken.
var ErrReplaced = errors.New("has been replaced")

func (s *server) errReplaced() error {
	return fmt.Errorf("%s %w by a node that started with an empty folder, so %s is out of date for good; delete it. "+
		"If it is a volume that was mounted late, the node's data is beneath the mount: unmount it, and start the node", s.cfg.Name, ErrReplaced, s.cfg.Data)
}

// setMap gives r its published map, and lays over it those of listings that have
// higher incarnations. Of two listings of one incarnation, the later is taken.
func (r *record) setMap(published *cluster.Map, listings []cluster.Node) {
	r.Map, r.current, r.Replacements = published, published.Clone(), nil
	for i, listed := range published.Nodes {
		n := listed
		for _, x := range listings {
			if x.ID == listed.ID && x.Incarnation > listed.Incarnation && x.Incarnation >= n.Incarnation {
				n = x
			}
		}
		if n != listed {
			n.Draining = listed.Draining
			r.current.Nodes[i], r.Replacements = n, append(r.Replacements, n)
		}
	}
	r.moves = maps.Clone(r.moves)
	maps.DeleteFunc(r.moves, func(id cluster.NodeID, x move) bool {
		n, _ := r.current.Node(id)
		return !x.leaves(n)
	})
}

func (r *record) replaced() bool {
	n, _ := r.current.Node(r.Self)
	return n.Incarnation > r.Incarnation
}

// noteListings takes in what another node says of some nodes. Hearsay is taken
// only for a higher incarnation; a replacement's own word also for a new address.
func (s *server) noteListings(hearsay []cluster.Node, own ...cluster.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.record.Load()
	r := *old
	r.setMap(r.Map, slices.Concat(hearsay, r.Replacements, own))
	if slices.Equal(r.Replacements, old.Replacements) {
		return
	}
	for _, n := range r.Replacements {
		if !slices.Contains(old.Replacements, n) {
			s.log.Info("a node has been replaced", "node", n.Name, "peer", n.Peer, "incarnation", n.Incarnation)
		}
	}
	s.useRecord(&r)
}

// takeReplacement hears a replacement, and tells it of the others.
func (s *server) takeReplacement(_ context.Context, n cluster.Node) ([]cluster.Node, error) {
	s.noteListings(nil, n)
	return slices.DeleteFunc(slices.Clone(s.cached().Nodes), func(n cluster.Node) bool { return n.Incarnation == 0 }), nil
}

// announceReplacement tells every node that this one has taken its place, again
// and again, for as long as the published map does not say so.
func (s *server) announceReplacement(ctx context.Context) {
	for {
		if listed, ok := s.published().Node(s.self); ok && listed.Incarnation < s.listing().Incarnation {
			s.announceOnce(ctx)
		}
		if !sleep.For(ctx, idleInterval(s.cached())) {
			return
		}
	}
}

func (s *server) announceOnce(ctx context.Context) {
	self := s.listing()
	self.ID = s.self
	each(s.cached().Nodes, func(n cluster.Node) (none, error) {
		listings, err := callNode[[]cluster.Node](ctx, s, askTimeout, n, "replacement", self)
		s.noteListings(listings)
		return none{}, err
	})
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	s.edit(ctx, func(m *cluster.Map) (*cluster.Map, error) { // if it fails, the next round tries again
		if _, listed := m.Node(s.self); !listed {
			return m, nil
		}
		return placement.Enrol(m, self)
	})
}

// stopIfReplaced stops the process once one of its replicas hears of a higher incarnation.
func (s *server) stopIfReplaced(ctx context.Context) {
	select {
	case <-s.node.Replaced():
		s.fail(s.errReplaced())
	case <-ctx.Done():
	}
}
