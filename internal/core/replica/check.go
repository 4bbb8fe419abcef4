package replica

import (
	"github.com/tallyhoe/verdict/internal/core/grouptime"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file has a leader's checks, by which a majority confirms a round of reads.

// A checker sends those checks for one term, and tells the reads which rounds are confirmed.
type checker struct {
	view
	net   *messenger
	time  *grouptime.Keeper // only read
	reads *reads

	poll    readindex.Poll
	checked checkHeader // to which the poll's editions belong
}

// A checkHeader is what a leader's checks say besides their term. An edition stands only for a yes to the same.
type checkHeader struct {
	generation cluster.Generation
	digest     uint64
}

// open begins a round, in place of Raft's ReadIndex, which costs a heartbeat to every follower. expiry is the proposer's.
func (c *checker) open(number, expiry uint64) {
	c.forgetOtherEditions()
	// Do not show a key whose time is known to be up. That entry is of this term, and so
	// also follows all that earlier leaders have committed, which a new one's commit index may not.
	round := readindex.Round{Number: number, Index: max(c.state.Commit, expiry)}
	nodes, byNode := make([]cluster.NodeID, 0, 8), c.w.ChecksNodes()
	for m := range c.sm.Members.Voters() {
		switch {
		case m.Replica == c.id:
			c.poll.Ack(c.id, number, 0, 0)
		case byNode && c.poll.NodeSpeaksFor(m.Replica):
			nodes = append(nodes, m.Node)
		default:
			c.net.send(m.Node, &message.LeaderCheck{To: m.Replica, Term: c.state.Term, Round: number})
		}
	}
	if len(nodes) > 0 {
		round.NodeCheck = c.w.NodeChecks.Ask(nodes)
	}
	c.poll.Open(round)
	if len(nodes) == 0 { // it may be the only voter
		c.confirmRounds()
	}
}

func (c *checker) forgetOtherEditions() {
	if now := (checkHeader{c.state.Generation, c.net.introductions.digest}); now != c.checked {
		c.checked = now
		c.poll.ForgetEditions()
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

func (c *checker) receive(m *message.Message, v *message.LeaderCheckResp) {
	if v.Term != c.state.Term {
		return
	}
	c.forgetOtherEditions()
	edition := v.Edition
	if c.checked != (checkHeader{m.Generation, m.Digest}) {
		edition = 0
	}
	c.poll.Ack(v.To, v.Round, m.From, edition)
	c.confirmRounds()
}

func (c *checker) confirmRounds() {
	for {
		round, ok := c.poll.Confirmed(c.sm.Members)
		if !ok {
			return
		}
		c.reads.confirm(round.Number, round.Index, c.time.Stopwatch.Now())
	}
}

// AwaitsNodes reports whether an answer to a node check may give Flush something to do.
func (r *Replica) AwaitsNodes() bool { return r.lead != nil && r.lead.checker.awaitsNodes() }

func (c *checker) awaitsNodes() bool { return c.reads.queue.Len() > 0 && c.poll.AwaitsNodes() }

// nodesHaveAnswered reports whether the answers to node checks have confirmed a round, or call for another.
func (c *checker) nodesHaveAnswered() bool {
	if !c.awaitsNodes() {
		return false
	}
	c.forgetOtherEditions()
	return c.poll.HearNodes(c.w.NodeChecks, &c.sm.Members)
}

func (c *checker) hearNodes() {
	if !c.nodesHaveAnswered() {
		return
	}
	retry := c.poll.TakeNews(c.w.NodeChecks)
	c.confirmRounds()
	if retry {
		c.w.Mark("check.node-changed")
		c.reads.queue.Retry()
	}
}
