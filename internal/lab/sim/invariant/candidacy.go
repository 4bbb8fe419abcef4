package invariant

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A candidacy is one start's run for leader in one term, and the leadership that it may win.
// A lone voter asks for no votes, and so has none.
type candidacy struct {
	start     *start
	run, term uint64
	last      message.EntryID
	members   cluster.Members

	trustedVoters []*history
	voters        []*start

	// Once it has won.
	configs [2]cluster.Members // the members that it has applied, and those before
	commit  message.EntryID
	safe    message.EntryID // at most the proof's safe_barrier
	reached message.EntryID // the end of its log, until a later leader is elected

	acknowledged map[cluster.ReplicaID]uint64 // the last entry of its term that each has said it holds
}

func (g *Group) campaign(s *start, m *message.Raft) {
	term, last := m.Msg.GetTerm(), message.EntryID{Term: m.Msg.GetLogTerm(), Index: m.Msg.GetIndex()}
	if g.candidacyOf(m.Run, term) != nil {
		return
	}
	c := &candidacy{start: s, run: m.Run, term: term, last: last, members: s.members, voters: []*start{s}}
	g.candidacies = append(g.candidacies, c)
	if m.Doubt.Trusted() {
		c.trustedVoters = append(c.trustedVoters, s.history)
	}
	if s.term == term && s.last == last { // it has not moved on while the request waited for the disk
		changes := s.process.ChangesAfter(g.id, s.applied)
		g.require("candidacy_is_well_formed", changes <= 1, "replica %d campaigns with %d changes of members not applied", s.id, changes)
	}
}

func (g *Group) vote(s *start, m *message.Raft) {
	c := g.candidacyOf(m.Run, m.Msg.GetTerm())
	if c == nil {
		return
	}
	c.voters = append(c.voters, s)
	if m.Doubt.Trusted() {
		c.trustedVoters = append(c.trustedVoters, s.history)
	}
}

// dropUnsyncedVotes takes the term with which a new process has begun. A candidate asks for votes while it writes its own, and
// counts that one only once it is durable. So if an intact disk lacks a term that a candidate which never won had written, that vote was never cast.
func (g *Group) dropUnsyncedVotes(s *start, term uint64) {
	for _, c := range g.candidacies {
		unsynced := !s.beganLost && c.start.history == s.history && c.start.term >= c.term && term < c.term
		if unsynced && g.leaderOf(c.term) != c {
			c.trustedVoters = slices.DeleteFunc(c.trustedVoters, func(h *history) bool { return h == s.history })
		}
	}
}

func (g *Group) canWinWarm(c *candidacy) bool {
	possible := c.members.Count(func(m cluster.Member) bool {
		hasVoted := slices.ContainsFunc(c.trustedVoters, func(h *history) bool { return h.id == m.Replica })
		return hasVoted || !g.backing(m.Replica).After(c.last)
	})
	return possible >= c.members.Majority()
}

// elect notes that s leads term, and returns its candidacy, or nil.
func (g *Group) elect(s *start, term uint64) *candidacy {
	if leader := g.leaderOf(term); leader != nil {
		if leader.start != s {
			g.require("one_leader_a_term", false, "replica %d leads term %d, which replica %d has led", s.id, term, leader.start.id)
		}
		return leader
	}
	c := findLast(g.candidacies, func(c *candidacy) bool { return c.start == s && c.term == term })
	if c == nil {
		return nil
	}
	c.configs, c.acknowledged = [2]cluster.Members{c.members, c.members}, map[cluster.ReplicaID]uint64{}
	g.leaders, g.topTerm = append(g.leaders, c), max(g.topTerm, term)
	g.checkElectors(c)
	for _, earlier := range g.leaders {
		g.checkSuccessor(earlier, c)
	}
	return c
}

// checkElectors checks that a majority of intact disks has elected c.
func (g *Group) checkElectors(c *candidacy) {
	if !g.isModelled(c.members) {
		return
	}
	electors := c.members.Count(func(m cluster.Member) bool {
		return slices.ContainsFunc(c.voters, func(s *start) bool { return s.id == m.Replica && s.isIntact() })
	})
	g.require("leader_has_electors", electors >= c.members.Majority(),
		"replica %d leads term %d with the votes of %d intact disks", c.start.id, c.term, electors)
}

func (g *Group) checkSuccessor(earlier, later *candidacy) {
	if later.term <= earlier.term {
		return
	}
	g.require("leader_completeness", !earlier.commit.After(later.last),
		"the leader of term %d began with %+v, and %+v is committed", later.term, later.last, earlier.commit)
	g.require("later_leader_holds_safe_barrier", !earlier.safe.After(later.last),
		"the leader of term %d began with %+v, and a barrier at or after %+v is safe", later.term, later.last, earlier.safe)
}

func (g *Group) observeLeader(s *start, r *replica.Report) {
	c := g.elect(s, r.Term)
	if c == nil {
		return
	}
	if r.Members.Epoch != c.configs[0].Epoch {
		c.configs = [2]cluster.Members{r.Members, c.configs[0]}
	}
	g.checkMatches(c, r)
	isCurrent := g.topTerm == c.term
	if isCurrent {
		c.reached = s.last
	}
	if r.Commit <= max(c.commit.Index, c.last.Index) {
		return
	}
	c.commit = message.EntryID{Term: c.term, Index: r.Commit}
	if !isCurrent {
		g.require("safe_barrier_precedes_later_leaders", !c.commit.After(c.reached),
			"%+v commits, and was appended after a later leader was elected", c.commit)
		g.checkSuccessors(c)
	}
}

// noteAcknowledgement records m, if it says that its sender holds an entry of its leader's own term.
func (g *Group) noteAcknowledgement(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetLogTerm() != m.GetTerm() {
		return
	}
	if c := g.leaderOf(m.GetTerm()); c != nil {
		from := cluster.ReplicaID(m.GetFrom())
		c.acknowledged[from] = max(c.acknowledged[from], m.GetIndex())
	}
}

// checkMatches checks that c counts nobody as holding more of its entries than they have said.
func (g *Group) checkMatches(c *candidacy, r *replica.Report) {
	for _, p := range r.Peers {
		if p.Replica != r.Replica && p.Match > max(c.last.Index, c.acknowledged[p.Replica]) {
			g.require("acknowledgement_is_kept", false,
				"the leader of term %d counts replica %d as holding its entry %d, which that has not said", c.term, p.Replica, p.Match)
		}
	}
}

func (g *Group) checkSuccessors(c *candidacy) {
	for _, later := range g.leaders {
		g.checkSuccessor(c, later)
	}
}

// passBarrier checks the barrier by which leader admits s. It is taken to be the earliest that it can have been.
func (g *Group) passBarrier(leader *candidacy, s *start) {
	barrier := newer(message.EntryID{Term: leader.term, Index: leader.last.Index}, s.position)
	barrier.Index++
	leader.safe = newer(leader.safe, barrier)
	g.checkSuccessors(leader)
	if !g.isModelled(leader.configs[0]) || !g.isModelled(leader.configs[1]) {
		return
	}

	a := admission{replica: s.id, barrier: barrier, configs: leader.configs}
	for _, h := range g.histories {
		backed := h.backed
		if backed == (message.EntryID{Term: leader.term}) {
			backed.Index = leader.last.Index + 1 // a recount names the term's first entry without an index
		}
		if !barrier.After(backed) {
			a.backers = append(a.backers, h.id)
		}
	}
	leader.start.admissions = append(leader.start.admissions, a)
	for _, c := range g.candidacies[:s.earlier] {
		if c.term > leader.term {
			g.require("safe_barrier_defeats_older_candidacies", !g.canWinWarm(c),
				"replica %d is admitted in term %d, and replica %d may yet win term %d", s.id, leader.term, c.start.id, c.term)
		}
	}
}

// An admission is a barrier that a leader has passed in its present turn.
type admission struct {
	replica cluster.ReplicaID
	barrier message.EntryID
	backers []cluster.ReplicaID // with intact disks, at that moment
	configs [2]cluster.Members  // the leader's, when the turn began
}

// checkAdmissions waits for the end of s's turn, because s may have applied a change of members earlier in it.
func (g *Group) checkAdmissions(s *start) {
	for _, a := range s.admissions {
		isBacked := func(members cluster.Members) bool {
			return members.Count(func(m cluster.Member) bool { return slices.Contains(a.backers, m.Replica) }) >= members.Majority()
		}
		g.require("safe_barrier_has_a_majority", slices.ContainsFunc(a.configs[:], isBacked) || isBacked(s.members),
			"replica %d is admitted, and no majority of intact disks has backed %+v", a.replica, a.barrier)
	}
	s.admissions = nil
}

func (g *Group) candidacyOf(run, term uint64) *candidacy {
	return findLast(g.candidacies, func(c *candidacy) bool { return c.run == run && c.term == term })
}

func (g *Group) leaderOf(term uint64) *candidacy {
	return findLast(g.leaders, func(c *candidacy) bool { return c.term == term })
}

// leaderOn returns the leadership that p has now, or nil.
func (g *Group) leaderOn(p Process) *candidacy {
	if c := g.leaderOf(p.Term(g.id)); c != nil && c.start.process == p {
		return c
	}
	return nil
}

func findLast(list []*candidacy, match func(*candidacy) bool) *candidacy {
	for _, c := range slices.Backward(list) {
		if match(c) {
			return c
		}
	}
	return nil
}
