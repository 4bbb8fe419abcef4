package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
)

// A newsFilter keeps stale nodes from learning that their groups have gone on
// without them. All else reaches them, so they act on what they believe.
//
// Ordinary faults are blind to what a message says. Under them a stale node
// either hears nothing, and can do no harm, or is soon corrected.
type newsFilter struct {
	known   []knowledge                      // by group
	shared  bool                             // stale nodes may tell one another anything
	heard   [maxNodes + 1][maxNodes + 1]bool // by sender and receiver: a current node hears a stale one
	starved *node                            // gets no entries and no snapshots
}

// knowledge is the most that stale nodes may learn of one group.
type knowledge struct{ term, epoch uint64 }

// knowledgeOf returns what n knows of each group. Where it has no replica, that is the present.
func (s *sim) knowledgeOf(n *node) (known []knowledge) {
	for _, g := range s.groups {
		if r := n.replica(g.id); r.Replica != 0 {
			known = append(known, knowledge{r.Term, r.Members.Epoch})
		} else {
			known = append(known, knowledge{g.term, g.members.Epoch})
		}
	}
	return known
}

// drops reports whether m is lost on its way from one node to the next.
func (f *newsFilter) drops(from, to *node, m *message.Message) bool {
	switch {
	case to == f.starved && carriesEntries(m.Body):
		return true
	case to.stale:
		return f.isNews(to, m, from.stale)
	}
	// A node that gets answers does not count as cut off, so it must be able to hold the floor for its writes.
	_, holdsFloor := m.Body.(*message.Undecided)
	return from.stale && !f.heard[from.id][to.id] && !isQuestion(m.Body) && !holdsFloor
}

// isNews reports whether m would correct n, which is stale.
func (f *newsFilter) isNews(n *node, m *message.Message, senderIsStale bool) bool {
	if f.shared {
		return !senderIsStale
	}
	return m.Incarnations.Of(n.id) > n.incarnation || f.known[m.Group].contradictedBy(m.Body, senderIsStale)
}

// contradictedBy reports whether body tells of a later term, later members, a
// lost election, or a rival among the nodes that are not stale.
func (k knowledge) contradictedBy(body message.Body, senderIsStale bool) bool {
	switch body := body.(type) {
	case *message.Raft:
		switch m := body.Msg; m.GetType() {
		case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
			return m.GetReject()
		case raftpb.MsgPreVote:
			return false
		case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
			return m.GetTerm() > k.term
		default:
			return !senderIsStale || m.GetTerm() > k.term
		}
	case *message.Status:
		return !senderIsStale || body.Term > k.term || body.Members.Epoch > k.epoch
	case *message.MembersReply:
		return body.Members.Epoch > k.epoch
	case *message.Standing:
		return body.Term > k.term
	case *message.Behind:
		return !senderIsStale || body.Term > k.term
	case *message.Tail, *message.Chunk, *message.Admit:
		return !senderIsStale
	}
	return false
}

// isQuestion reports whether body only asks, and changes nothing at its receiver.
func isQuestion(body message.Body) bool {
	switch body := body.(type) {
	case *message.Raft:
		return body.Msg.GetType() == raftpb.MsgPreVote
	case *message.Recount, *message.LeaderCheck, *message.NodeCheck, *message.Probe:
		return true
	}
	return false
}

func carriesEntries(body message.Body) bool {
	switch body := body.(type) {
	case *message.Raft:
		return body.Msg.GetType() == raftpb.MsgApp
	case *message.Chunk, *message.Tail:
		return true
	}
	return false
}

// currentNodes returns the nodes that are not stale.
func (s *sim) currentNodes() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.stale })
}

func (s *sim) anyCurrentNode() *node { return pick(s.rand, s.currentNodes()...) }
