package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file gets a node that has kept its folder, but not its addresses, back into its cluster.

const (
	// announceTo is how many peers are asked at once. One is left if two of five nodes are down, and --join has this node's old address.
	announceTo = 4

	// searchAt is how many addresses of --join are asked in a round where the others are. All but one may be old.
	searchAt = 64

	// listingWait is how long clients are kept from such a node. A peer first asks the old address, which may be silent.
	listingWait = 3 * askTimeout
)

// announceMove returns once the map lists this node as it is. Until then the peers that it has not
// asked answer at the old address. So it asks several at once, and waits for none of them.
func (s *newsSeeker) announceMove(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for pause := joinInterval / 2; ; pause *= 2 {
		m := s.cached()
		if listed, _ := s.published().Node(s.self); sameListing(listed, s.listing()) {
			return
		}
		addrs := s.somePeers(m, announceTo)
		if known, _ := s.node.Map(); known.Placement.Leader == s.self && !slices.Contains(addrs, s.listing().Peer) {
			addrs = append(addrs, s.listing().Peer) // no peer could reach this node to have it listed
		}
		for _, addr := range addrs {
			calls.Go(func() { s.askForNews(ctx, addr) })
		}
		called := new(sync.Map)
		for _, addr := range atRandom(s.calls.names.Expand(s.cfg.Join), searchAt) {
			calls.Go(func() { s.findNeighbours(ctx, addr, called) })
		}
		pause = min(pause, newsInterval(m))
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// findNeighbours asks the node at addr where this node's silent neighbours have moved, and calls them there.
// Hearsay steers no traffic: each of them learns this node's address from it, and tells its own likewise.
// It leaves out the addresses in called, and adds the others.
func (s *newsSeeker) findNeighbours(ctx context.Context, addr string, called *sync.Map) {
	var silent []cluster.NodeID
	for _, link := range s.calls.neighbours.get() {
		if link.Silent {
			silent = append(silent, link.Node)
		}
	}
	if len(silent) == 0 || addr == s.listing().Peer {
		return
	}
	found, err := call[[]string](ctx, s.calls, askTimeout, addr, "whereabouts", whereaboutsCall{atRandom(silent, newsPeers)})
	if err != nil {
		return
	}
	each(append(found, addr), func(addr string) (none, error) { // it too must know where this node is
		if _, again := called.LoadOrStore(addr, none{}); !again {
			s.askForNews(ctx, addr)
		}
		return none{}, nil
	})
}

// atRandom returns up to count of all.
func atRandom[T any](all []T, count int) []T {
	all = slices.Clone(all)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(count, len(all))]
}

type whereaboutsCall struct{ Nodes []cluster.NodeID }

// whereabouts returns the addresses to which some nodes have said that they have moved.
func (me *identity) whereabouts(_ context.Context, c whereaboutsCall) (addrs []string, err error) {
	moves := me.record.Load().moves
	for _, id := range c.Nodes {
		if x, moved := moves[id]; moved {
			addrs = append(addrs, x.to)
		}
	}
	return addrs, nil
}

// reachableAsListed reports whether the map has this node's present address for peers.
func (me *identity) reachableAsListed() bool {
	listed, _ := me.cached().Node(me.self)
	return listed.Peer == me.listing().Peer
}

// attachOnceListed lets clients in when peers can answer this node. Before that, their writes would
// take effect and be answered unknown. It does not wait for ever: the old address may still lead here.
func (s *server) attachOnceListed() {
	const poll = 5 * time.Millisecond
	for began := time.Now(); !s.reachableAsListed() && !s.stopping.Load() && time.Since(began) < listingWait; {
		time.Sleep(poll)
	}
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if !s.stopping.Load() {
		s.api.Attach(s.self, s.node)
	}
}

// A move is a member's own word that it is not at the peer address that the map lists.
type move struct {
	from  cluster.Node
	to    string
	heard time.Time
}

// leaves reports whether n is the listing that x is about. A move ends with that.
func (x move) leaves(n cluster.Node) bool {
	return n.Peer == x.from.Peer && n.Incarnation == x.from.Incarnation
}

// noteAddress has this node reach a member where that says it is, until the map lists it anew. Only the placement
// group can change the map, and it may be waiting for that very member. Addresses matter only to liveness.
func (k *recordKeeper) noteAddress(listed cluster.Node, peer string) {
	if _, moved := k.record.Load().moves[listed.ID]; listed.ID == k.self || !moved && peer == listed.Peer {
		return
	}
	k.changeMoves(func(moves map[cluster.NodeID]move) {
		if peer == listed.Peer {
			delete(moves, listed.ID)
		} else {
			moves[listed.ID] = move{listed, peer, time.Now()}
		}
	})
}

// forgetMoves is for when a controller is in touch. A move is then listed in time, unless its node has gone back.
func (k *recordKeeper) forgetMoves() {
	if len(k.record.Load().moves) == 0 {
		return
	}
	k.changeMoves(func(moves map[cluster.NodeID]move) {
		maps.DeleteFunc(moves, func(_ cluster.NodeID, x move) bool { return time.Since(x.heard) > joinTimeout })
	})
}

func (k *recordKeeper) changeMoves(change func(map[cluster.NodeID]move)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	old := k.record.Load()
	r := *old
	r.moves = map[cluster.NodeID]move{}
	maps.Copy(r.moves, old.moves)
	change(r.moves)
	k.record.Store(&r)
	if m := r.withMoves(); !slices.Equal(m.Nodes, old.withMoves().Nodes) {
		k.setMap(m)
	}
}

// peerOf returns the address at which the node that is listed as n can be reached.
func (r *record) peerOf(n cluster.Node) string {
	if x, moved := r.moves[n.ID]; moved && x.leaves(n) {
		return x.to
	}
	return n.Peer
}

// withMoves returns the current map, with the peer addresses at which its nodes can be reached.
func (r *record) withMoves() *cluster.Map {
	if len(r.moves) == 0 {
		return r.current
	}
	m := r.current.Clone()
	for i, n := range m.Nodes {
		m.Nodes[i].Peer = r.peerOf(n)
	}
	return m
}
