package replica

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/core/reply"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file is a replica's part in direct reads, which wait at their origin and need no round here. Package readindex has the rule.

// directReads is what a replica keeps of those.
type directReads struct {
	published message.Lead // in the node's table

	index     uint64 // the latest that has been confirmed,
	stopwatch int64  // and the leader's reading that came with it
}

// readIndex returns what this replica offers to direct reads. Until the entry at expiry has committed, it
// offers nothing: keys are due, or a new leader's commit index may be behind its predecessor's.
func (r *Replica) readIndex() message.Lead {
	l, reign := r.lead, r.reign()
	if l == nil || !r.self.Trusted() || r.state.Commit < l.proposer.expiry {
		return message.Lead{}
	}
	reign.Last = 0
	return message.Lead{
		Commit: message.EntryID{Term: r.state.Term, Index: r.state.Commit}, Epoch: r.sm.Members.Epoch, Reign: reign,
		Offset: r.time.Stopwatch.Offset(), Until: l.proposer.expiryDue(),
	}
}

// publishIndex puts that in the node's table, from which peers are answered even during a turn.
// So it must come between a leader's learning of a commit and its applying or announcing that.
func (r *Replica) publishIndex() {
	if lead := r.readIndex(); lead != r.direct.published {
		r.direct.published = lead
		r.w.Responders.SetLead(r.group, lead)
	}
}

// AppendVoters adds to nodes those of the other voters that it lacks.
func (r *Replica) AppendVoters(nodes []cluster.NodeID) []cluster.NodeID {
	for _, m := range r.sm.Members.List {
		if !m.Learner && m.Replica != r.id && !slices.Contains(nodes, m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// ConfirmDirect is [readindex.NodeChecks.Confirm] for this replica. If it has not applied the index, it needs a Flush.
func (r *Replica) ConfirmDirect(generation cluster.Generation, check uint64) readindex.Confirmation {
	leader, known := r.sm.Members.ByID(r.leader.id)
	if !known || !r.self.Trusted() {
		return readindex.Confirmation{Declined: true}
	}
	asker := readindex.Asker{Responder: r.Responder(generation), Group: r.group, Members: &r.sm.Members, Reign: r.reign(), Leader: leader}
	if r.lead != nil {
		asker.Lead, asker.Steady = r.direct.published, r.w.Now.Steady()
	}
	found := r.w.NodeChecks.Confirm(&asker, check)
	if found.Number != 0 {
		r.direct.index, r.direct.stopwatch = found.Commit.Index, found.Stopwatch
		r.leader.hearCommit(found.Commit)
	}
	return found
}

// needsUntold reports whether a confirmed read waits for committed entries that the library has yet to take.
func (r *Replica) needsUntold() bool {
	applied, commit := r.sm.Applied.Index, r.state.Commit
	return r.log.untold.bytes != 0 && (applied < min(r.direct.index, commit) || r.reads.queue.Needs(applied, commit))
}

// AnswerDirect is [reply.Server.AnswerDirect] for confirmed reads whose index has been applied.
func (r *Replica) AnswerDirect(reads []*request.Request) reply.Progress {
	if r.sm.KV.Sealed() {
		return reply.Progress{Declined: true}
	}
	return r.replies.AnswerDirect(reply.Source{KV: r.sm.KV, Feed: r.feed, Index: r.sm.Applied.Index, Now: r.direct.stopwatch}, reads)
}
