// Package probes bounds the probes with which a host's groups search a large cluster.
//
// A slow peer looks like one that is cut off. Without a bound, every group at every node would probe
// and dial ever more peers, and that work alone would keep the cluster slow.
package probes

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	// dialBurst is how many strangers may be probed at once, and dialsPerTimeout how many more in each election timeout.
	dialBurst       = 64
	dialsPerTimeout = 2

	// connectedFor is less than the time after which an idle lane is closed.
	connectedFor = 20 * time.Second
)

// A Budget is shared by a host's groups. A peer is the first hop of a probe. The zero value is ready for use.
//
// Invariants:
//  1. A peer has at most one question outstanding. A question is all the probes of one tick.
//     It ends with any message from that peer, or after an election timeout.
//  2. A stranger, a peer that has not been heard lately and so needs a dial, is probed only within the rate of dials.
type Budget struct {
	peers  map[cluster.NodeID]peer
	latest cluster.NodeID // the peer that was heard last
	dials  time.Duration  // when the whole burst is available again
}

type peer struct {
	asked, heard time.Duration
	outstanding  bool
	wasHeard     bool
}

// Heard reports a message from node.
func (b *Budget) Heard(now time.Duration, node cluster.NodeID) {
	b.set(node, peer{heard: now, wasHeard: true})
	b.latest = node
}

// Latest returns the peer that was heard last, or 0.
func (b *Budget) Latest() cluster.NodeID { return b.latest }

// Take reports whether a probe may go to node now, and counts it if so. An essential one is exempt from the rate of dials.
func (b *Budget) Take(now, tick, electionTimeout time.Duration, node cluster.NodeID, essential bool) bool {
	p := b.peers[node]
	if waited := now - p.asked; p.outstanding && waited < electionTimeout {
		return waited <= tick
	}
	stranger := !p.wasHeard || now-p.heard >= connectedFor
	if stranger && !essential && !b.takeDial(now, electionTimeout/dialsPerTimeout) {
		return false
	}
	p.asked, p.outstanding = now, true
	b.set(node, p)
	return true
}

func (b *Budget) takeDial(now, interval time.Duration) bool {
	next := max(b.dials, now) + interval
	if next > now+dialBurst*interval {
		return false
	}
	b.dials = next
	return true
}

// Keep forgets every peer that is not among nodes.
func (b *Budget) Keep(nodes []cluster.NodeID) {
	if len(b.peers) <= len(nodes) {
		return
	}
	all := b.peers
	b.peers = nil
	for _, node := range nodes {
		b.set(node, all[node])
	}
}

func (b *Budget) set(node cluster.NodeID, p peer) {
	if b.peers == nil {
		b.peers = map[cluster.NodeID]peer{}
	}
	b.peers[node] = p
}
