package replica

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file has a leader's checks, by which a majority confirms a round of reads.

// A checkHeader is what a leader's checks say besides their term. An edition stands only for a yes to the same.
type checkHeader struct {
	generation cluster.Generation
	digest     uint64
}

// poll does the work of Raft's ReadIndex, which costs a heartbeat to every follower.
func (r *Replica) poll(number uint64) {
	l := r.lead
	r.forgetOtherEditions()
	// Do not show a key whose time is known to be up. That entry is of this term, and so
	// also follows all that earlier leaders have committed, which a new one's commit index may not.
	round := readindex.Round{Number: number, Index: max(r.state.Commit, l.proposer.expiry)}
	nodes, byNode := make([]cluster.NodeID, 0, 8), r.w.ChecksNodes()
	for m := range r.sm.Members.Voters() {
		switch {
		case m.Replica == r.id:
			l.poll.Ack(r.id, number, 0, 0)
		case byNode && l.poll.NodeSpeaksFor(m.Replica):
			nodes = append(nodes, m.Node)
		default:
			r.net.send(m.Node, &message.LeaderCheck{To: m.Replica, Term: r.state.Term, Round: number})
		}
	}
	if len(nodes) > 0 {
		round.NodeCheck = r.w.NodeChecks.Ask(nodes)
	}
	l.poll.Open(round)
	if len(nodes) == 0 { // it may be the only voter
		r.confirmRounds()
	}
}

func (r *Replica) forgetOtherEditions() {
	if now := (checkHeader{r.state.Generation, r.net.introductions.digest}); now != r.lead.checked {
		r.lead.checked = now
		r.lead.poll.ForgetEditions()
	}
}

func (r *Replica) receiveLeaderCheck(from cluster.NodeID, poll *message.LeaderCheck) {
	// Raft may have reached a later term since r.state, but then nothing of that term has left yet.
	if r.self.Trusted() && poll.Term == r.state.Term {
		r.net.send(from, &message.LeaderCheckResp{LeaderCheck: *poll})
	}
}

// Responder returns what receiveLeaderCheck goes by, for a group in the given generation.
func (r *Replica) Responder(generation cluster.Generation) readindex.Responder {
	if !r.self.Trusted() {
		return readindex.Responder{}
	}
	return readindex.Responder{Node: r.w.Self, Generation: generation, Replica: r.id, Term: r.state.Term, Digest: r.net.introductions.digest}
}

func (r *Replica) receiveLeaderCheckResp(m *message.Message, v *message.LeaderCheckResp) {
	if r.lead == nil || v.Term != r.state.Term {
		return
	}
	r.forgetOtherEditions()
	edition := v.Edition
	if r.lead.checked != (checkHeader{m.Generation, m.Digest}) {
		edition = 0
	}
	r.lead.poll.Ack(v.To, v.Round, m.From, edition)
	r.confirmRounds()
}

func (r *Replica) confirmRounds() {
	for {
		round, ok := r.lead.poll.Confirmed(r.sm.Members)
		if !ok {
			return
		}
		r.reads.confirm(round.Number, round.Index, r.time.Stopwatch.Now())
	}
}

// AwaitsNodes reports whether an answer to a node check may give Flush something to do.
func (r *Replica) AwaitsNodes() bool {
	return r.lead != nil && r.reads.queue.Len() > 0 && r.lead.poll.AwaitsNodes()
}

// nodesHaveAnswered reports whether the answers to node checks have confirmed a round, or call for another.
func (r *Replica) nodesHaveAnswered() bool {
	if !r.AwaitsNodes() {
		return false
	}
	r.forgetOtherEditions()
	return r.lead.poll.HearNodes(r.w.NodeChecks, &r.sm.Members)
}

func (r *Replica) hearNodes() {
	if !r.nodesHaveAnswered() {
		return
	}
	retry := r.lead.poll.TakeNews(r.w.NodeChecks)
	r.confirmRounds()
	if retry {
		r.w.Mark("check.node-changed")
		r.reads.queue.Retry()
	}
}
