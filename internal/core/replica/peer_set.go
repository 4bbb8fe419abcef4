package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// A peerSet is what a leader knows of its group's members, and its judgments of them.
type peerSet struct {
	view
	horizon *horizon // only read
	net     *messenger

	list     []*peer       // the leader too
	keptUp   [2]uint64     // the commit index one to two election timeouts ago, and since
	appended uint64        // the last index when laggards were last noted
	departed time.Duration // when appends that a stuck log waits for were last seen in a lane
}

func newPeerSet(v view, h *horizon, net *messenger) peerSet {
	return peerSet{view: v, horizon: h, net: net, keptUp: [2]uint64{v.state.Commit, v.state.Commit}, departed: world.Never}
}

func (ps *peerSet) of(id cluster.ReplicaID) *peer {
	for _, p := range ps.list {
		if p.id == id {
			return p
		}
	}
	p := &peer{id: id, heard: world.Never, lagged: world.Never, reach: unknownReach, notified: world.Never}
	ps.list = append(ps.list, p)
	return p
}

// noteLaggards is called every half timeout, with the log's last index.
func (ps *peerSet) noteLaggards(now time.Duration, last uint64) {
	for _, p := range ps.list {
		if p.match < ps.appended {
			p.lagged = now
		}
		p.stood++
		if p.match >= ps.appended || p.match != p.noted {
			p.stood, p.noted = 0, p.match
		}
	}
	ps.appended = last
}

func (ps *peerSet) active(id cluster.ReplicaID) bool {
	if id == ps.id {
		return true
	}
	unheard := ps.w.Since(ps.of(id).heard)
	return unheard < ps.w.ElectionTimeout || unheard < ps.w.PatienceWith(ps.net.nodeOf(id))
}

// healthy reports whether the leader can count on member id.
func (ps *peerSet) healthy(id cluster.ReplicaID) bool {
	if id == ps.id {
		return ps.self.Trusted()
	}
	return ps.active(id) && ps.of(id).trusted
}

// appendsTravel reports whether the appends for a voter are still in this node's lanes, or have only just left.
// A new term would then only put copies behind them. What enters a lane later counts only if the voter has come further.
func (ps *peerSet) appendsTravel() bool {
	for m := range ps.sm.Members.Voters() {
		p, route := ps.of(m.Replica), message.Direct(m.Node)
		if !ps.active(p.id) || p.match == ps.log.last().Index {
			continue
		}
		inData, inBulk := ps.w.Waits(&p.inData, route, message.Data), ps.w.Waits(&p.inBulk, route, message.Bulk)
		if inData || inBulk {
			ps.w.Mark("leader.appends-travel")
			ps.departed = ps.w.Now.Running
		}
	}
	return ps.w.Since(ps.departed) < 10*ps.w.ElectionTimeout
}

// votersUnfit reports whether nothing commits because the voters that the leader
// reaches cannot write, while a successor might reach others that can. The log was last seen to move at moved.
func (ps *peerSet) votersUnfit(moved time.Duration) bool {
	fit := ps.sm.Members.Count(func(m cluster.Member) bool { return ps.active(m.Replica) && !ps.of(m.Replica).unfit })
	return ps.w.Since(moved) >= 2*ps.w.ElectionTimeout && fit < ps.sm.Members.Majority() && ps.othersReachMore()
}

// othersReachMore reports whether a voter that the leader hears may reach one that it does not.
func (ps *peerSet) othersReachMore() bool {
	for missing := range ps.sm.Members.Voters() {
		for m := range ps.sm.Members.Voters() {
			if !ps.active(missing.Replica) && m.Replica != ps.id && ps.active(m.Replica) && !ps.w.Health.SuspectedBy(m.Node, missing.Node) {
				return true
			}
		}
	}
	return false
}

// successor returns the fit voter with the longest log, or nil. stalled says that the leader's only trouble is a stalled disk.
func (ps *peerSet) successor(stalled bool) *peer {
	var best *peer
	for i := range ps.sm.Members.List {
		m := ps.sm.Members.List[(i+int(ps.group))%len(ps.sm.Members.List)] // spread the groups among equals
		p := ps.of(m.Replica)
		eligible := ps.canSucceed(m) && (!stalled || ps.outruns(p)) && !ps.w.Health.Suspects(m.Node)
		if eligible && (best == nil || min(p.match, ps.state.Commit) > best.match) {
			best = p
		}
	}
	return best
}

// outruns reports whether p would lead better than a leader whose disk has stalled.
// p's must have been quick for some time: among disks that are all
// overloaded, one or another is always a little ahead.
func (ps *peerSet) outruns(p *peer) bool {
	return p.match > ps.of(ps.id).match && ps.quick(p)
}

func (ps *peerSet) quick(p *peer) bool { return ps.w.Since(p.lagged) >= 5*ps.w.ElectionTimeout }

func (ps *peerSet) canSucceed(m cluster.Member) bool {
	p := ps.of(m.Replica)
	return m.Replica != ps.id && !m.Learner && !p.unfit && ps.healthy(m.Replica) && p.match >= ps.keptUp[0] && !ps.withholds(p)
}

// shortage returns what the leader's node lacks, or that of any member which takes its entries.
// One full member is enough: to go on without it would give up a replica that nobody has chosen
// to give up. A member that is dead, stalled or far behind takes no entries, and so does not count.
func (ps *peerSet) shortage() room.Shortage {
	if ps.group == cluster.PlacementGroup {
		return 0 // it is small, and getting room takes its writes
	}
	short := ps.w.Short
	for _, m := range ps.sm.Members.List {
		p := ps.of(m.Replica)
		if p.short != 0 && p.id != ps.id && ps.active(p.id) && p.match >= ps.keptUp[0] {
			short |= p.short
		}
	}
	return short
}
