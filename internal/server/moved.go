package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file gets a node that has kept its folder, but not its addresses, back into its cluster.

const (
	// announceTo is how many peers are asked at once. One is left if two of five nodes are down, and --join has this node's old address.
	announceTo = 4

	// listingWait is how long clients are kept from such a node. A peer first asks the old address, which may be silent.
	listingWait = 3 * askTimeout
)

// announceMove returns once the map lists this node as it is. Until then its peers answer at the old
// address, and it is as good as cut off. So it asks several at once, and waits for none of them.
func (s *server) announceMove(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for pause := joinInterval / 2; ; pause *= 2 {
		m := s.cached()
		if listed, _ := m.Node(s.self); sameListing(listed, s.listing()) {
			return
		}
		addrs := s.somePeers(m, announceTo)
		if known, _ := s.node.Map(); known.Placement.Leader == s.self && !slices.Contains(addrs, s.listing().Peer) {
			addrs = append(addrs, s.listing().Peer) // no peer could reach this node to have it listed
		}
		for _, addr := range addrs {
			calls.Go(func() { s.askForNews(ctx, addr) })
		}
		pause = min(pause, newsInterval(m))
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// reachableAsListed reports whether the map has this node's present address for peers.
func (s *server) reachableAsListed() bool {
	listed, _ := s.cached().Node(s.self)
	return listed.Peer == s.listing().Peer
}

// attachOnceListed lets clients in when peers can answer this node. Before that, their writes would
// take effect and be answered unknown. It does not wait for ever: the old address may still lead here.
func (s *server) attachOnceListed() {
	const poll = 5 * time.Millisecond
	for began := time.Now(); !s.reachableAsListed() && !s.stopping.Load() && time.Since(began) < listingWait; {
		time.Sleep(poll)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping.Load() {
		s.api.Attach(s.self, s.node)
	}
}
