package settle

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A route is what a client believes about a group. Beliefs decide only where a
// request goes and which term fences it; no outcome rests on them.
//
// Invariants:
//  1. peers is not empty, and holds the leader if one is known.
//  2. term never falls. Word of a term without a leader is ignored: it may come
//     from a node that is cut off, and there is nothing to do about it anyway.
type route struct {
	term   uint64
	leader cluster.NodeID
	peers  []peer
	turn   int // where the search for a way round the leader starts
	spread int // the peer that took the latest spread read
	scout  int // the peer that was last asked whether there is a new leader

	detours []cluster.NodeID // the next to try is first
}

// A peer is a node with a replica of the group, or a detour that is in use.
type peer struct {
	node    cluster.NodeID
	suspect bool // it failed us, and has not shown since that it can serve
	used    bool // it may hold requests
	overdue bool // the latest Tick found a request that it has been sitting on
	probing bool // it has been silent since a probe
	probed  Time
	heard   Time
	term    uint64 // the latest in which it has named a leader
	out     int    // pending requests that it holds
	orphans int    // requests that it holds, though they have finished here
	detour  bool
}

// peer returns node's record, or nil.
func (r *route) peer(node cluster.NodeID) *peer {
	for i := range r.peers {
		if r.peers[i].node == node {
			return &r.peers[i]
		}
	}
	return nil
}

func (r *route) setReplicas(nodes []cluster.NodeID) {
	r.peers = slices.DeleteFunc(r.peers, func(p peer) bool {
		return p.node != r.leader && !p.detour && !slices.Contains(nodes, p.node)
	})
	for _, node := range nodes {
		r.include(node)
	}
}

func (r *route) include(node cluster.NodeID) {
	if p := r.peer(node); p != nil {
		p.detour = false
	} else {
		r.peers = append(r.peers, peer{node: node})
	}
}

// follow takes a new leader. What was left with others is no burden to it.
func (r *route) follow(term uint64, leader cluster.NodeID) {
	r.term, r.leader = term, leader
	r.include(leader)
	for i := range r.peers {
		if p := &r.peers[i]; p.node != leader {
			p.orphans = 0
		}
	}
}

func (r *route) orphans() (n int) {
	for i := range r.peers {
		n += r.peers[i].orphans
	}
	return n
}

// direct reports whether there is a leader that we expect to reach.
func (r *route) direct() bool { return r.leader != 0 && !r.peer(r.leader).suspect }

// best returns the leader, or else a replica that can forward to it. If all are
// suspect, it returns the one whose turn it is.
func (r *route) best() *peer {
	if r.direct() {
		return r.peer(r.leader)
	}
	return r.search(&r.turn)
}

// reader returns each replica in turn, but passes over one that holds far more
// than the next. Otherwise one stalled follower would soon fill the window.
func (r *route) reader() *peer {
	const slack = 8
	p := r.nextReader()
	turn := r.spread
	if next := r.nextReader(); p.out+p.orphans > 2*(next.out+next.orphans)+slack {
		return next
	}
	r.spread = turn
	return p
}

// nextReader spares a leader that has three followers or more, since sending each
// of them every write takes most of its network.
func (r *route) nextReader() *peer {
	r.spread++
	if r.search(&r.spread).node == r.leader && r.followers() >= 3 {
		r.spread++
	}
	return r.search(&r.spread)
}

// followers counts those that are not suspect.
func (r *route) followers() (n int) {
	for i := range r.peers {
		if p := &r.peers[i]; p.node != r.leader && !p.suspect && !p.detour {
			n++
		}
	}
	return n
}

// search moves a cursor on to a replica that is not suspect, or else to such a
// detour, or else right round.
func (r *route) search(cursor *int) *peer {
	*cursor %= len(r.peers)
	for step := range 2 * len(r.peers) {
		if p := &r.peers[*cursor]; !p.suspect && p.detour == (step >= len(r.peers)) {
			break
		}
		*cursor = (*cursor + 1) % len(r.peers)
	}
	return &r.peers[*cursor]
}

// nextScout returns each replica but the leader in turn, if there are any.
func (r *route) nextScout() cluster.NodeID {
	r.scout = (r.scout + 1) % len(r.peers)
	if r.peers[r.scout].node == r.leader {
		r.scout = (r.scout + 1) % len(r.peers)
	}
	return r.peers[r.scout].node
}

// suspect steers requests away from node.
func (r *route) suspect(node cluster.NodeID) {
	if p := r.peer(node); p != nil {
		p.suspect, p.probing, p.orphans = true, false, 0
	}
	if r.peers[r.turn%len(r.peers)].node == node {
		r.turn++
	}
	for len(r.detours) > 0 && r.best().suspect {
		if r.peer(r.detours[0]) == nil {
			r.peers = append(r.peers, peer{node: r.detours[0], detour: true})
		}
		r.detours = r.detours[1:]
	}
}

// hear notes a sign of life from node, and whether it shows that node can serve.
func (r *route) hear(now Time, node cluster.NodeID, serving bool) {
	if p := r.peer(node); p != nil {
		p.heard, p.probing = now, false
		p.suspect = p.suspect && !serving
	}
}
