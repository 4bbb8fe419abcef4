package rejoin

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Gate is where one leader, in one term, admits replicas in doubt. The leader
// may be one of them.
//
// Invariant: a new rejoiner's barrier is above every one that Barrier has returned,
// so whoever has heard of it has answered since the rejoiner started.
type Gate struct {
	w         *world.World
	rejoiners []*Rejoiner
	latest    uint64 // of all barriers so far
	fence     uint64 // of those that are fences for all replicas; see [Proof]

	electors []cluster.ReplicaID // those that voted for this leader, and are not known to have started again
}

// A Rejoiner is one start of one replica.
type Rejoiner struct {
	Replica   cluster.ReplicaID
	Doubt     message.Doubt
	Barrier   uint64 // an index that the leader's log had not reached when it heard of this start
	Held      uint64 // the highest index that this start has acknowledged
	Witnessed uint64 // it has heard of this barrier, and stays in doubt until it holds it
	Admitted  bool

	heard      time.Duration // when the leader first heard of this start
	graceBegan time.Duration // since when only the grace period has stood in the way, or Never
}

// NewGate returns the gate of the leader that b has elected. It has heard of the
// voters' starts, so they share a barrier, ahead of all the writes that have been waiting.
//
// Those that witnessed the term's first entry in the last recount back that barrier, so
// nobody waits for one that is lost now. For safety, the first entry is then the barrier.
func NewGate(w *world.World, b *Ballot, members cluster.Members, barrier uint64) *Gate {
	g := &Gate{w: w, latest: barrier, electors: b.voters()}
	for _, id := range b.voters() {
		v := b.votes[id]
		if v.doubt.Trusted() {
			continue
		}
		s := g.add(id, v.counted())
		if v.witness && v.reaffirmed == b.round {
			s.Witnessed = barrier
		}
	}
	if b.fencesAll(members) {
		g.fenceAll()
	}
	return g
}

// Hear returns the rejoiner that sent a message marked with doubt, given the
// index of the leader's next entry. It returns nil for a trusted sender.
func (g *Gate) Hear(id cluster.ReplicaID, doubt message.Doubt, next uint64) *Rejoiner {
	if s := g.find(id); s != nil && s.Doubt.Nonce == doubt.Nonce {
		s.Doubt.Vouched = s.Doubt.Vouched || doubt.Vouched
		s.Doubt.Blank = s.Doubt.Blank || doubt.Blank
		return s
	}
	g.Forget(id)
	if doubt.Trusted() {
		return nil
	}
	g.electors = slices.DeleteFunc(g.electors, func(elector cluster.ReplicaID) bool { return elector == id })
	g.latest = max(g.latest+1, next)
	return g.add(id, doubt)
}

// fenceAll makes the latest barrier a fence for all. That ends the proofs of the rejoiners that wait, so it becomes their barrier too.
func (g *Gate) fenceAll() {
	g.fence = g.latest
	for _, s := range g.rejoiners {
		if s.waitsWithProof() {
			s.Doubt, s.Barrier = s.Doubt.WithoutProof(), g.fence
		}
	}
}

func (s *Rejoiner) waitsWithProof() bool { return s.Doubt.Proved && !s.Admitted }

// Disprove ends the proofs that fall short of fences, of the rejoiners that wait. They get a new barrier.
func (g *Gate) Disprove(fences message.Fences, next uint64) {
	barrier := max(g.latest+1, next)
	for _, s := range g.rejoiners {
		if !s.Admitted && s.Doubt.Disprove(fences.Of(s.Replica)) {
			g.w.Mark("rejoin.disproved")
			s.Barrier, g.latest = barrier, barrier
		}
	}
}

// Fences returns the barriers that are fences, given the leader's term.
func (g *Gate) Fences(term uint64) (f message.Fences) {
	if g.fence != 0 {
		f.All = message.EntryID{Term: term, Index: g.fence}
	}
	for _, s := range g.rejoiners {
		if s.Doubt.Unproved() && s.Barrier > g.fence {
			f.Own = append(f.Own, message.OwnFence{Replica: s.Replica, At: message.EntryID{Term: term, Index: s.Barrier}})
		}
	}
	return f
}

// HasFenceIn reports whether a rejoiner waits for a fence that is above known, and no further than held.
func (g *Gate) HasFenceIn(known message.Fences, held message.EntryID) bool {
	return slices.ContainsFunc(g.rejoiners, func(s *Rejoiner) bool {
		barrier := message.EntryID{Term: held.Term, Index: s.Barrier}
		return !s.Admitted && s.Doubt.Unproved() && barrier.After(known.Of(s.Replica)) && !barrier.After(held)
	})
}

// IsNew reports whether Hear would take the sender for a new start, and so move the latest barrier.
func (g *Gate) IsNew(id cluster.ReplicaID, doubt message.Doubt) bool {
	s := g.find(id)
	return !doubt.Trusted() && (s == nil || s.Doubt.Nonce != doubt.Nonce)
}

func (g *Gate) add(id cluster.ReplicaID, doubt message.Doubt) *Rejoiner {
	s := &Rejoiner{Replica: id, Doubt: doubt, Barrier: g.latest, heard: g.w.Now.Running, graceBegan: world.Never}
	g.rejoiners = append(g.rejoiners, s)
	return s
}

// Forget drops id's rejoiner, if it has one.
func (g *Gate) Forget(id cluster.ReplicaID) {
	g.rejoiners = slices.DeleteFunc(g.rejoiners, func(s *Rejoiner) bool { return s.Replica == id })
}

func (g *Gate) find(id cluster.ReplicaID) *Rejoiner {
	for _, s := range g.rejoiners {
		if s.Replica == id {
			return s
		}
	}
	return nil
}

// Doubt returns what doubt there is about id.
func (g *Gate) Doubt(id cluster.ReplicaID) message.Doubt {
	if s := g.find(id); s != nil && !s.Admitted {
		return s.Doubt
	}
	return message.Doubt{}
}

// Barrier returns the index that the leader's log must reach for every rejoiner's sake.
func (g *Gate) Barrier() uint64 { return g.latest }

// Progress is what a leader knows of its group's logs.
type Progress struct {
	Members cluster.Members
	Commit  uint64
	Match   func(cluster.ReplicaID) uint64 // as far as Raft has been told
	Wait    Wait                           // of the election that began the term
}

// Admit admits the rejoiners whose barriers have become safe, and returns them.
func (g *Gate) Admit(p Progress) (admitted []*Rejoiner) {
	for _, s := range g.rejoiners {
		if !s.Admitted && s.Held >= s.Barrier && g.safe(s, p) {
			admitted = append(admitted, s)
		}
	}
	for _, s := range admitted {
		s.Admitted = true
	}
	return admitted
}

func (g *Gate) safe(s *Rejoiner, p Progress) bool {
	if p.Commit >= s.Barrier {
		g.w.Mark("rejoin.warm")
		return true
	}
	backers, held := g.backers(s.Barrier, p)
	if !held || !backers.Enough(true) {
		s.graceBegan = world.Never
		return false
	}
	if s.graceBegan == world.Never {
		s.graceBegan = g.w.Now.Running
	}
	// A paused leader could gather backers from before one lost disk and after the next. Those of
	// the latest barrier had all started when it was chosen, so they were in this term at one instant.
	backers, held = g.backers(g.latest, p)
	waited := p.Wait.Over && g.backedByElectors(p) || g.w.Since(s.graceBegan) >= g.w.Grace && g.backedByOldStarts(p)
	if !held || !backers.Enough(waited) {
		return false
	}
	g.w.Mark("rejoin.cold")
	return true
}

// backers counts the voters that hold barrier or have witnessed it, and reports
// whether a majority holds it.
func (g *Gate) backers(barrier uint64, p Progress) (_ Count, held bool) {
	holders := p.Members.Count(func(m cluster.Member) bool {
		s := g.find(m.Replica)
		return p.Match(m.Replica) >= barrier || s != nil && s.Held >= barrier
	})
	backers := Tally(p.Members, func(id cluster.ReplicaID) (message.Doubt, bool) { return g.backs(id, barrier, p) })
	return backers, holders >= p.Members.Majority()
}

// backedByElectors reports whether the starts that elected the leader are enough by themselves to back
// the latest barrier. The election's wait speaks for no others: those may have lost their disks since.
func (g *Gate) backedByElectors(p Progress) bool {
	return p.Wait.Enough(p.Members, func(id cluster.ReplicaID) (message.Doubt, bool) {
		doubt, backs := g.backs(id, g.latest, p)
		return doubt, backs && slices.Contains(g.electors, id)
	})
}

// backedByOldStarts reports whether enough back the latest barrier with no more than one start that is
// younger than the grace period. Two such may both have lost their disks since the wait began.
func (g *Gate) backedByOldStarts(p Progress) bool {
	recent := 0
	return Tally(p.Members, func(id cluster.ReplicaID) (message.Doubt, bool) {
		doubt, backs := g.backs(id, g.latest, p)
		if backs && !doubt.Trusted() && g.w.Since(g.find(id).heard) < g.w.Grace {
			recent++
			return doubt, recent < 2
		}
		return doubt, backs
	}).Enough(true)
}

// backs reports whether id holds barrier or has witnessed it, and with what doubt.
func (g *Gate) backs(id cluster.ReplicaID, barrier uint64, p Progress) (message.Doubt, bool) {
	switch s := g.find(id); {
	case p.Match(id) >= barrier:
		return message.Doubt{}, true
	case s == nil:
		return message.Doubt{}, false
	case s.Held >= barrier:
		return s.Doubt, true
	default:
		return s.Doubt, s.Witnessed >= barrier
	}
}
