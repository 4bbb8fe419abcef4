package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file lets a follower give up on a leader that a majority finds silent or
// slow, without waiting for the election timeout.
//
// A slow leader's messages keep coming, and each would bring the follower back.
// So the follower ignores them while the majority holds. If no successor is elected
// within an election timeout, a slow leader is better than none: it is followed
// again, and the next attempt waits.

// retryDeposeAfter is the time from one attempt to the next, in election timeouts.
const retryDeposeAfter = 10

// A suspicion is a majority's verdict on the leader of one term.
type suspicion struct {
	term   uint64
	leader cluster.NodeID
	since  time.Duration
}

// CheckLeader acts on the node's view of its neighbours. Call it when that has changed.
func (r *Replica) CheckLeader() {
	r.drain()
	s := &r.suspicion
	expired := r.w.Since(s.since) >= retryDeposeAfter*r.w.ElectionTimeout
	if s.term != r.state.Term || expired || !r.w.Health.MajoritySuspects(s.leader, r.members) {
		*s = suspicion{since: world.Never}
	}
	if r.lead != nil || r.leader.id == 0 || s.leader != 0 || !r.doubt.Trusted() {
		return
	}
	leader := r.nodeOf(r.leader.id)
	if r.w.Health.MajoritySuspects(leader, r.members) {
		*s = suspicion{r.state.Term, leader, r.w.Now.Running}
		r.forgetLeader("suspected")
	}
}

// acceptLeader gives a new leader its time in office, if it was elected although
// it is suspected. There was probably no other choice.
func (r *Replica) acceptLeader(id cluster.ReplicaID) {
	leader := r.nodeOf(id)
	if r.suspicion.term != r.state.Term && r.w.Health.MajoritySuspects(leader, r.members) {
		r.suspicion = suspicion{r.state.Term, leader, r.w.Now.Running - r.w.ElectionTimeout}
	}
}

// ignoresLeader reports whether the messages of the leader of term are to be dropped.
func (r *Replica) ignoresLeader(term uint64) bool {
	return term == r.suspicion.term && r.w.Since(r.suspicion.since) < r.w.ElectionTimeout
}
