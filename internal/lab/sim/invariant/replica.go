package invariant

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A history is what one replica has done over all its starts, whatever its disk remembers.
// A node that replaces another has a history of its own.
type history struct {
	id          cluster.ReplicaID
	incarnation uint64

	lost         bool            // its disk was lost, and it has not been trusted since
	acknowledged message.EntryID // the newest entry of a leader's own term
	backed       message.EntryID // the newest that it has held or witnessed while intact; at least the proof's safe_entry

	admittedIn     uint64                     // the chain of the start that was admitted last
	acknowledgedIn map[uint64]message.EntryID // acknowledged, by chain
}

// A start is one start of a replica.
type start struct {
	*history
	process   Process
	position  message.EntryID // the newest entry that existed when it began
	beganLost bool
	stayedUp  bool // it began when a trusted replica gave up its trust
	earlier   int  // how many candidacies had begun by then

	admissions []admission // that it has made in this turn

	// As of its last turn.
	term, applied     uint64
	members           cluster.Members
	last, peak        message.EntryID
	admitted, trusted bool
	grantTerm         uint64
	lastAtGrant       message.EntryID
}

func (g *Group) begin(p Process, r *replica.Report) *start {
	hasRun := slices.ContainsFunc(g.histories, func(h *history) bool { return h.id == r.Replica })
	s := &start{history: g.historyOf(r.Replica, p.Incarnation()), process: p, position: g.newest, earlier: len(g.candidacies)}
	s.lost = s.lost || hasRun && p.DiskLost()
	if s.lost && r.Doubt.Proved && p.Chain() == s.admittedIn { // all that it lacks was said by starts that were not admitted
		s.lost, s.acknowledged = false, s.acknowledgedIn[p.Chain()]
	}
	s.beganLost = s.lost
	g.starts[startKey{p, r.Replica}], g.byNonce[r.Doubt.Nonce] = s, s
	return s
}

// giveUpTrust follows old with a new start, which must be admitted like any other. Its disk is intact, since old was trusted.
func (g *Group) giveUpTrust(old *start, r *replica.Report) *start {
	g.require("lost_replica_is_in_doubt", old != nil && old.trusted, "replica %d vouches for itself, and was not trusted", r.Replica)
	s := g.begin(old.process, r)
	s.lost, s.beganLost, s.stayedUp = false, false, true
	return s
}

func (g *Group) historyOf(id cluster.ReplicaID, incarnation uint64) *history {
	for _, h := range g.histories {
		if h.id == id && h.incarnation == incarnation {
			return h
		}
	}
	h := &history{id: id, incarnation: incarnation, acknowledgedIn: map[uint64]message.EntryID{}}
	g.histories = append(g.histories, h)
	return h
}

func (s *start) update(r *replica.Report, last message.EntryID, term uint64) {
	s.term, s.applied, s.members = term, r.Applied, r.Members
	s.last, s.peak = last, newer(s.peak, last)
	if r.Doubt.Vouched && !s.process.DiskLost() {
		s.lost, s.beganLost = false, false // the operator is right, as the proof assumes
	}
	if s.isIntact() {
		s.backed = newer(s.backed, newer(s.peak, r.Witnessed))
	}
}

func (s *start) isIntact() bool { return !s.beganLost || s.admitted }

// backing returns the newest entry that any process has backed as replica id.
func (g *Group) backing(id cluster.ReplicaID) (backed message.EntryID) {
	for _, h := range g.histories {
		if h.id == id {
			backed = newer(backed, h.backed)
		}
	}
	return backed
}

// admit checks a start that leader has admitted. leader is nil if it is not known.
func (g *Group) admit(s *start, leader *candidacy) {
	if s.admitted {
		return
	}
	g.require("admitted_log_is_newer_than_start", s.peak.After(s.position),
		"replica %d is admitted with %+v, and started when %+v existed", s.id, s.peak, s.position)
	if leader != nil {
		g.passBarrier(leader, s)
	}
	s.admitted, s.backed = true, newer(s.backed, s.peak)
	s.admittedIn = s.process.Chain()
}

func (g *Group) becomeTrusted(s *start, r *replica.Report) {
	var leader *candidacy
	if r.Leading {
		leader = g.leaderOf(r.Term) // it has admitted itself, without a message
	}
	g.admit(s, leader)
	s.trusted, s.lost = true, false

	g.require("trusted_holds_what_it_witnessed", !r.Witnessed.After(s.peak),
		"replica %d is trusted with %+v, and has witnessed %+v", s.id, s.peak, r.Witnessed)
	for _, c := range g.candidacies {
		if c.term > s.term && slices.Contains(c.trustedVoters, s.history) {
			g.require("vote_is_kept", !g.canWinWarm(c),
				"replica %d is trusted in term %d, and its vote may yet elect replica %d in term %d", s.id, s.term, c.start.id, c.term)
		}
	}
}

// checkGrant checks that a replica would not reaffirm a vote after a leader has changed its log.
// A trusted replica's log may also change by a tail, which cannot be told apart here.
func (g *Group) checkGrant(s *start, r *replica.Report) {
	if r.GrantTerm != s.grantTerm {
		s.grantTerm, s.lastAtGrant = r.GrantTerm, s.last
	}
	if s.grantTerm == 0 || s.trusted && !r.Leading {
		return
	}
	g.require("grant_speaks_for_the_log", !r.Leading && s.last == s.lastAtGrant && s.last.Term < s.grantTerm,
		"replica %d would reaffirm its vote in term %d, and its log has gone from %+v to %+v", s.id, s.grantTerm, s.lastAtGrant, s.last)
}

func (g *Group) acknowledge(s *start, entry message.EntryID) {
	if leader := g.leaderOf(entry.Term); leader != nil && entry.Index > leader.last.Index {
		s.acknowledged = newer(s.acknowledged, entry)
		s.acknowledgedIn[s.process.Chain()] = newer(s.acknowledgedIn[s.process.Chain()], entry)
	}
}

func (g *Group) checkAcknowledgement(s *start) {
	if s.lost || !s.acknowledged.After(s.last) {
		return
	}
	isOverwritten := slices.ContainsFunc(g.leaders, func(c *candidacy) bool {
		return s.acknowledged.Term < c.term && c.term <= s.term && s.acknowledged.After(c.last)
	})
	g.require("acknowledgement_is_kept", isOverwritten,
		"replica %d has acknowledged %+v, which no leader has overwritten, and its log ends at %+v", s.id, s.acknowledged, s.last)
}
