// Package invariant checks the invariants of the proof, in proof/rejoin/invariants.py,
// on the states and messages of real replicas. Each check has its invariant's name.
//
// The proof is about a model, written apart from the code. If the code takes a step
// that the model lacks, it may break an invariant, and usually long before any
// client could tell.
//
// The proof's ghost variables are rebuilt here from what can be seen. Where
// that gives only a bound on one, the check is the weaker for it, never the stricter.
package invariant

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Simulator is what a [Group] needs from its caller.
type Simulator interface {
	// Fail ends the run, because the named invariant does not hold.
	Fail(name, format string, args ...any)

	// Checked counts a case in which the named invariant said something.
	Checked(name string)

	// ManyDisksLost reports whether the run has left the proof's assumption of one lost disk at a time.
	ManyDisksLost() bool
}

// A Process is one start of a node.
type Process interface {
	// Incarnation tells a node from the one that it has replaced.
	Incarnation() uint64

	// DiskLost reports whether the node has yet to make up for a lost disk.
	DiskLost() bool

	// Chain names the sync mark that its disk runs with. A start that does not go on with a mark begins another chain.
	Chain() uint64

	// Term returns the term of its replica of g.
	Term(g cluster.GroupID) uint64

	// ChangesAfter counts the changes of members in that replica's log, after index.
	ChangesAfter(g cluster.GroupID, index uint64) int
}

// A Group holds the proof's variables for one group.
type Group struct {
	sim Simulator
	id  cluster.GroupID

	histories   []*history
	starts      map[startKey]*start
	byNonce     map[uint64]*start
	candidacies []*candidacy
	leaders     []*candidacy    // those that have won
	topTerm     uint64          // the highest of theirs
	newest      message.EntryID // in any log so far
}

type startKey struct {
	process Process
	replica cluster.ReplicaID
}

// NewGroup returns the variables of a group that has just been founded.
func NewGroup(sim Simulator, id cluster.GroupID) *Group {
	return &Group{sim: sim, id: id, starts: map[startKey]*start{}, byNonce: map[uint64]*start{}}
}

// Observe takes the state of p's replica at the end of a turn.
func (g *Group) Observe(p Process, r *replica.Report) {
	last := message.EntryID{Term: r.LastTerm, Index: r.Last}
	g.newest = newer(g.newest, last)
	s := g.starts[startKey{p, r.Replica}]
	if r.Doubt.StayedUp && g.byNonce[r.Doubt.Nonce] == nil {
		s = g.giveUpTrust(s, r)
	}
	if s == nil {
		s = g.begin(p, r)
		g.dropUnsyncedVotes(s, p.Term(g.id))
	}
	g.require("lost_replica_is_in_doubt", s.stayedUp || !r.Doubt.StayedUp, "replica %d vouches for itself without a new start", r.Replica)
	s.update(r, last, max(p.Term(g.id), last.Term))

	if r.Leading {
		g.observeLeader(s, r)
	}
	if r.Trusted && !s.trusted {
		g.becomeTrusted(s, r)
	}
	g.checkAdmissions(s)
	g.checkGrant(s, r)
	g.checkAcknowledgement(s)
}

// Sent takes a message that p has sent to another node.
func (g *Group) Sent(p Process, body message.Body) {
	switch body := body.(type) {
	case *message.Raft:
		g.noteAcknowledgement(body.Msg)
		s := g.starts[startKey{p, cluster.ReplicaID(body.Msg.GetFrom())}]
		if s != nil && !body.Msg.GetReject() {
			g.sentRaft(s, body)
		}
	case *message.Admit:
		if s := g.byNonce[body.Nonce]; s != nil {
			g.admit(s, g.leaderOn(p))
		}
	}
}

func (g *Group) sentRaft(s *start, m *message.Raft) {
	switch m.Msg.GetType() {
	case raftpb.MsgVote:
		g.campaign(s, m)
	case raftpb.MsgVoteResp:
		g.vote(s, m)
	case raftpb.MsgApp:
		g.elect(s, m.Msg.GetTerm())
	case raftpb.MsgAppResp:
		g.acknowledge(s, message.EntryID{Term: m.Msg.GetLogTerm(), Index: m.Msg.GetIndex()})
	}
}

// require fails the run unless holds is true.
func (g *Group) require(name string, holds bool, format string, args ...any) {
	g.sim.Checked(name)
	if !holds {
		g.sim.Fail(name, "group %d: "+format, append([]any{g.id}, args...)...)
	}
}

// isModelled reports whether the proof says anything about the quorums of members, as things stand.
func (g *Group) isModelled(members cluster.Members) bool {
	return members.Size() >= 3 && !g.sim.ManyDisksLost()
}

func newer(a, b message.EntryID) message.EntryID {
	if b.After(a) {
		return b
	}
	return a
}
