package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/lab/sim/invariant"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A referenceLog is the truth about one group. It takes each entry from the first
// replica to commit it, and applies it to a state that never crashes or forgets.
type referenceLog struct {
	s  *sim
	id cluster.GroupID

	proposed  map[message.EntryID]proposal // every entry that has been in any log
	committed map[uint64]committedEntry    // by index
	last      uint64
	lastIn    map[uint64]uint64 // by term: the last index that a replica in it was the first to commit

	incarnations map[message.EntryID]cluster.Incarnations // that the leader knew, by entry or barrier
	lists        map[uint64]cluster.Incarnations          // that have been sent, by digest

	state       *kv.State
	readAll     command.Query
	pool        []byte // its key
	members     cluster.Members
	outcomes    map[outcome.ID]outcome.Outcome
	bodies      map[outcome.ID][]byte // of the replies that have one
	appendTimes appendTimes
	twins       *twins // nil unless the run has collections

	leaders   map[uint64]*process // by term
	term      uint64              // the latest that has had a leader
	elections []time.Duration

	invariants *invariant.Group
	closed     uint64 // the latest term that was called closed in this turn, or 0

	stamp stamp // of the last committed entry that has one
	wrote stamp // of the last that has a write, or else of the recovered state, or else of the first

	record   cluster.Group // what the placement group would hold of recoveries
	survived bool          // the source of the last one had a state

	removing bool // the operator has asked for a removal or a swap, and has no answer yet
}

type proposal struct {
	prevTerm  uint64
	data      []byte
	at        time.Duration // when its leader wrote it
	witnessed time.Duration // of the time since the stamp before, as far as that leader could know
}

// A committedEntry is what a referenceLog keeps of an entry.
type committedEntry struct {
	term  uint64
	epoch uint64 // of the members after it
	at    time.Duration
	state fingerprint // after it
}

// A fingerprint stands for a state: the keys that jobs use, and counts of the rest.
type fingerprint struct {
	items, version uint64
	outcomes, held int64
}

func (c *referenceLog) fingerprintOf(state *kv.State) fingerprint {
	pool := state.Get(c.pool).Value
	return fingerprint{xxh3.Hash(append(state.Read(nil, c.readAll, 0), pool...)), state.Version(), state.Stats().Outcomes, state.Held(effect.PoolOf(pool).ID)}
}

// checkSnapshot compares a snapshot that has reached a disk with the state that its entry left.
func (c *referenceLog) checkSnapshot(n *node, snap snapshot) {
	truth, known := c.committed[snap.Index] // a recovery's is not known yet
	if known && c.s.marks["state.differs"] == 0 && c.fingerprintOf(snap.load(kv.Heap, 0)) != truth.state {
		c.s.fail("one-state", "%v stores a snapshot of group %d that is not the state at index %d", n, c.id, snap.Index)
	}
}

func newReferenceLog(s *sim, origin snapshot) *referenceLog {
	c := &referenceLog{
		s: s, id: origin.Group, proposed: map[message.EntryID]proposal{}, committed: map[uint64]committedEntry{},
		outcomes: map[outcome.ID]outcome.Outcome{}, leaders: map[uint64]*process{},
		bodies:       map[outcome.ID][]byte{},
		incarnations: map[message.EntryID]cluster.Incarnations{},
		lists:        map[uint64]cluster.Incarnations{},
	}
	c.invariants = invariant.NewGroup(s, c.id)
	c.appendTimes = newAppendTimes()
	c.readAll, c.pool = readAll(c.id).query, []byte(key(c.id, "pool"))
	c.begin(origin, s.now)
	return c
}

// begin starts the group's history, at its founding or after a recovery. No replica has held origin before made.
func (c *referenceLog) begin(origin snapshot, made time.Duration) {
	c.state, c.members, c.last = origin.load(kv.Heap, 0), origin.Members, origin.Index
	if c.s.collections {
		c.twins = newTwins(c.s, origin)
	}
	c.lastIn, c.stamp = map[uint64]uint64{}, stamp{at: c.s.now}
	c.wrote = stamp{reading: time.Duration(c.state.Stopwatch()) * time.Millisecond, at: made}
	c.committed[c.last] = committedEntry{origin.Term, c.members.Epoch, c.s.now, c.fingerprintOf(c.state)}
}

// leader returns the node that leads the latest term, if it still does.
func (c *referenceLog) leader() *node {
	if p := c.leaders[c.term]; p != nil && p.n.process == p && p.n.replica(c.id).Leading {
		return p.n
	}
	return nil
}

// leads checks that no other node, and no other start of p's, has led term.
func (c *referenceLog) leads(p *process, term uint64) {
	switch first := c.leaders[term]; {
	case first == nil:
		c.s.tracef("%v leads term %d of group %d", p.n, term, c.id)
		c.checkComplete(p, term)
		c.leaders[term], c.term, c.elections = p, max(c.term, term), append(c.elections, c.s.now)
	case first != p:
		c.s.fail("one-leader", "%v leads term %d of group %d, which %v has led", p.n, term, c.id, first.n)
	}
}

// checkComplete checks that the new leader of term holds all that was committed in earlier terms.
func (c *referenceLog) checkComplete(p *process, term uint64) {
	var index uint64
	for earlier, last := range c.lastIn {
		if earlier < term {
			index = max(index, last)
		}
	}
	if sh := &p.drive.written[c.id]; index > sh.snapshot.Index && sh.entry(index).GetTerm() != c.committed[index].term {
		c.s.fail("complete-leader", "%v leads term %d of group %d without index %d, which is committed", p.n, term, c.id, index)
	}
}

// appended checks that a term and an index name one entry, and one log before it.
func (c *referenceLog) appended(n *node, r disk.Record) {
	prevTerm := r.PrevTerm
	for _, e := range r.Entries {
		id := message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		if first, seen := c.proposed[id]; !seen {
			c.proposed[id] = proposal{prevTerm, bytes.Clone(e.Data), c.s.now, n.process.holding(c.id).length}
			c.noteIncarnations(id, r.State.Incarnations)
			if entry := machine.Contents(e); len(entry) > 0 {
				c.appendTimes.noteEntry(id, entry)
				c.stamped(n.process, entry.Stamp().Time)
			}
		} else if first.prevTerm != prevTerm || !bytes.Equal(first.data, e.Data) {
			c.s.fail("log-matching", "%v holds a second entry %+v of group %d", n, id, c.id)
		}
		prevTerm = id.Term
	}
}

// observe learns from a replica what is newly committed, and checks the rest.
func (c *referenceLog) observe(p *process, r *replica.Report) {
	c.invariants.Observe(p, r)
	if r.Leading {
		c.leads(p, r.Term)
		c.appendTimes.noteLeader(r, c.s.now)
	}
	sh := &p.drive.written[c.id]
	for c.last < r.Commit {
		e := sh.entry(c.last + 1)
		if e == nil {
			c.s.fail("one-log", "%v commits index %d of group %d, and has not written index %d", p.n, r.Commit, c.id, c.last+1)
		}
		c.apply(e)
		c.lastIn[sh.state.Term] = c.last
	}

	term := sh.entry(r.Commit).GetTerm()
	if r.Commit == sh.snapshot.Index {
		term = sh.snapshot.Term
	}
	if truth := c.committed[r.Commit].term; r.Commit >= sh.snapshot.Index && term != truth {
		c.s.fail("one-log", "%v commits term %d at index %d of group %d, where term %d is committed", p.n, term, r.Commit, c.id, truth)
	}
	if truth := c.committed[r.Applied].epoch; r.Members.Epoch != truth {
		c.s.fail("one-membership", "%v has %+v at index %d of group %d, where the epoch is %d", p.n, r.Members, r.Applied, c.id, truth)
	}
	c.checkClosed()
}

func (c *referenceLog) apply(e *raftpb.Entry) {
	c.last++
	if c.twins != nil {
		c.twins.apply(e)
	}
	if entry := machine.Contents(e); len(entry) > 0 {
		c.timed(message.EntryID{Term: e.GetTerm(), Index: c.last}, entry)
		c.state.Begin(e.GetTerm(), c.last, entry.Stamp())
		if entry.Stamp().Mark != 0 {
			c.s.mark("log.marked")
		}
		offset := uint16(0)
		for id, w := range entry.Writes() {
			c.write(id, w, offset)
			offset += w.Width()
		}
	}
	c.committed[c.last] = committedEntry{e.GetTerm(), c.members.Epoch, c.s.now, c.fingerprintOf(c.state)}
}

func (c *referenceLog) write(id outcome.ID, w command.Write, offset uint16) {
	next, valid := c.members, true
	if w.Kind() == command.Change {
		next, valid = c.changed(w)
	}
	if c.state.Ahead(id) {
		c.s.fail("forwarded_id_is_never_ahead", "%v is in the log of group %d at time %d", id, c.id, c.state.Time())
	}
	if _, known := c.state.Lookup(id, w.Hash()); known {
		c.s.mark("log.repeated-id")
		return
	}
	if first, again := c.outcomes[id]; again {
		c.s.fail("at-most-once", "%v is decided a second time, after %+v", id, first)
	}
	if w.Kind() == command.Decided {
		w = c.whole(id, w)
	}
	if w.Kind() == command.DecidedParts {
		c.performWhole(id, w, offset)
		return
	}
	if !valid {
		c.outcomes[id] = machine.Of(c.state).Reject(id, w, outcome.ChangeInvalid)
		return
	}
	o, fresh := machine.Of(c.state).Write(id, w, offset)
	if !fresh { // the audit sees to it that whoever is told of this refusal is never proved wrong
		c.s.mark("log.barred")
		return
	}
	c.outcomes[id] = o
	c.s.shop.applied(w)
	if o.Result.BodySize() > 0 {
		c.bodies[id] = bytes.Clone(c.state.Response(o))
	}
	if w.Kind() == command.Sequence {
		c.performed(id, w)
	}
	if next.Epoch != c.members.Epoch {
		next.Term = c.outcomes[id].Position.Term
		c.s.tracef("group %d is now %+v", c.id, next)
		c.members = next
	}
}

// performed notes what a sequence has just done with its writes.
func (c *referenceLog) performed(sequence outcome.ID, w command.Write) {
	at := c.outcomes[sequence].Position
	for i, p := range w.Parts() {
		id := cmp.Or(p.ID, command.PartID(sequence, i))
		at.Offset++
		if c.state.MayRefuse(id) {
			c.s.mark("log.barred")
		}
		o, _ := c.state.Lookup(id, 0)
		if _, decided := c.outcomes[id]; !decided && p.Write != nil && p.Write.Kind() == command.Void && o.Reason == p.Write.Reason() {
			c.outcomes[id] = o // a proxy's purge; a cancellation has no position
		} else if o.Position == at {
			if first, again := c.outcomes[id]; again {
				c.s.fail("at-most-once", "%v is decided a second time, after %+v", id, first)
			}
			c.outcomes[id] = o
			if o.Result.BodySize() > 0 {
				c.bodies[id] = bytes.Clone(c.state.Response(o))
			}
		}
	}
}

func (c *referenceLog) changed(w command.Write) (_ cluster.Members, valid bool) {
	if w.Partner() != 0 || c.members.Pair != (cluster.Pair{}) {
		return c.changedByPair(w)
	}
	op, id := w.Change()
	var swap cluster.Swap
	list := slices.Clone(c.members.List)
	i := slices.IndexFunc(list, func(m cluster.Member) bool { return m.Node == id })
	switch out, present := c.members.On(w.Replaces()); {
	case c.members.Joint() && !(op == command.Remove && i >= 0 && list[i].Replica == c.members.Swap.Out):
		return c.members, false
	case w.Replaces() != 0 && (!present || out.Learner || i < 0 || !list[i].Learner):
		return c.members, false
	case w.Replaces() != 0:
		list[i].Learner, swap = false, cluster.Swap{In: list[i].Replica, Out: out.Replica}
	case op == command.AddLearner && i < 0:
		list = append(list, cluster.Member{Replica: cluster.ReplicaID(c.last), Node: id, Learner: true})
	case op == command.Promote && i >= 0 && list[i].Learner:
		list[i].Learner = false
	case op == command.Remove && i >= 0 && (list[i].Learner || c.members.Joint() || c.members.Size() > 1):
		list = slices.Delete(list, i, i+1)
	default:
		return c.members, false
	}
	return cluster.Members{Epoch: c.last, List: list, Swap: swap}, true
}
