package eval

import (
	"iter"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has a stream's consumer groups. Each group and each consumer has a number that no other of its stream ever has.
//
//	part        order                name              payload
//	groups      0                    its name          number | last delivered ID | entries read
//	consumers   its group's number   order | its name  number | seen | active
//	pending     its group's number   order | ID        owner's number | delivered | deliveries | owner's name
//	owned       its owner's number   order | ID
//
// Invariant: a pending entry has a member in both of the last two parts.
const (
	groupsPart = 1 + iota
	consumersPart
	pendingPart
	ownedPart
)

func init() {
	defineOnStream("xack", xack)
}

// unknownCount is the entries read by a group when that cannot be told, and the time at which a new consumer was active.
const unknownCount = ^uint64(0)

type consumerGroup struct {
	*stream
	name      []byte
	number    uint64
	delivered entryID
	read      uint64 // entries up to that one, since the stream was made
}

type consumer struct {
	name         []byte
	number       uint64
	seen, active uint64 // when it last asked, and last got something
}

// A pendingEntry has been delivered, and not acknowledged.
type pendingEntry struct {
	id               entryID
	owner            consumer // only its name and number
	time, deliveries uint64
}

// now returns the time by which consumers and pending entries are idle. Unlike the stopwatch, it holds in the group that a restore moves them to.
func (t *Tx) now() uint64 { return uint64(t.Time() + t.asOf - t.Stopwatch()) }

func (t *Tx) idleSince(time uint64) int64 { return max(int64(t.now()-time), 0) }

// A run is the members of a part that have one order, with which their names begin.
type run struct {
	Members
	order uint64
}

func (r run) bounds() (from, to int) { return r.Rank(r.order, nil), r.Rank(r.order+1, nil) }

func (r run) len() int {
	from, to := r.bounds()
	return to - from
}

func (r run) nameOf(id entryID) []byte {
	return appendNumbers(make([]byte, 0, 24), r.order, id.ms, id.seq)
}

// between yields the members that are named for the IDs from first to last.
func (r run) between(first, last entryID) iter.Seq[Member] {
	return r.Range(r.Rank(r.order, r.nameOf(first)), r.Rank(r.order, append(r.nameOf(last), 0)))
}

func idInName(name []byte) (id entryID) {
	cutNumbers(name, new(uint64), &id.ms, &id.seq)
	return id
}

func (g *consumerGroup) consumerRun() run { return run{g.Part(consumersPart), g.number} }
func (g *consumerGroup) pendingRun() run  { return run{g.Part(pendingPart), g.number} }
func (s *stream) ownedBy(c consumer) run  { return run{s.Part(ownedPart), c.number} }

func (s *stream) newNumber() uint64 {
	s.numbers++
	s.save()
	return s.numbers
}

func (s *stream) groupOf(m Member) *consumerGroup {
	g := &consumerGroup{stream: s, name: m.Name}
	cutNumbers(m.Payload, &g.number, &g.delivered.ms, &g.delivered.seq, &g.read)
	return g
}

// group returns nil if there is none of that name.
func (s *stream) group(name []byte) *consumerGroup {
	if m, ok := s.Part(groupsPart).Get(name); ok {
		return s.groupOf(m)
	}
	return nil
}

func (s *stream) groups() iter.Seq[*consumerGroup] {
	all := s.Part(groupsPart)
	return mapped(all.Range(0, all.Len()), s.groupOf)
}

func mapped[A, B any](all iter.Seq[A], f func(A) B) iter.Seq[B] {
	return func(yield func(B) bool) { all(func(a A) bool { return yield(f(a)) }) }
}

func (g *consumerGroup) put() {
	g.Part(groupsPart).Put(Member{Name: g.name, Payload: appendNumbers(make([]byte, 0, 32), g.number, g.delivered.ms, g.delivered.seq, g.read)})
}

func consumerOf(m Member) consumer {
	c := consumer{name: cutNumbers(m.Name, new(uint64))}
	cutNumbers(m.Payload, &c.number, &c.seen, &c.active)
	return c
}

func (g *consumerGroup) consumerName(name []byte) []byte {
	return append(appendNumbers(make([]byte, 0, 8+len(name)), g.number), name...)
}

func (g *consumerGroup) consumer(name []byte) (c consumer, ok bool) {
	m, ok := g.consumerRun().Get(g.consumerName(name))
	return consumerOf(m), ok
}

func (g *consumerGroup) consumers() iter.Seq[consumer] {
	r := g.consumerRun()
	return mapped(r.Range(r.bounds()), consumerOf)
}

// see returns the consumer of that name, which may be new, as seen now. The caller must put it.
func (g *consumerGroup) see(name []byte) consumer {
	c, ok := g.consumer(name)
	if !ok {
		c = consumer{name: name, number: g.newNumber(), active: unknownCount}
	}
	c.seen, g.t.knownConsumer = g.t.now(), ok && (len(name) <= nameBeyondLimit || !g.t.guardsCarts())
	return c
}

func (g *consumerGroup) putConsumer(c consumer) {
	g.consumerRun().Put(Member{Name: g.consumerName(c.name), Order: g.number, Payload: appendNumbers(make([]byte, 0, 24), c.number, c.seen, c.active)})
}

func pendingOf(m Member) pendingEntry {
	p := pendingEntry{id: idInName(m.Name)}
	p.owner.name = cutNumbers(m.Payload, &p.owner.number, &p.time, &p.deliveries)
	return p
}

func (g *consumerGroup) pending(id entryID) (p pendingEntry, ok bool) {
	r := g.pendingRun()
	m, ok := r.Get(r.nameOf(id))
	p = pendingOf(m)
	p.id = id
	return p, ok
}

// pendingBetween yields the pending entries from first to last. If c is not nil, they are only its own.
func (g *consumerGroup) pendingBetween(first, last entryID, c *consumer) iter.Seq[pendingEntry] {
	if c == nil {
		return mapped(g.pendingRun().between(first, last), pendingOf)
	}
	return mapped(g.ownedBy(*c).between(first, last), func(m Member) pendingEntry {
		p, _ := g.pending(idInName(m.Name))
		return p
	})
}

// assign stores p with c for its owner. It may have none yet.
func (g *consumerGroup) assign(p pendingEntry, c consumer) {
	if p.owner.number != c.number {
		g.disown(p)
		owned := g.ownedBy(c)
		owned.Put(Member{Name: owned.nameOf(p.id), Order: c.number})
	}
	r := g.pendingRun()
	payload := append(appendNumbers(make([]byte, 0, 24+len(c.name)), c.number, p.time, p.deliveries), c.name...)
	r.Put(Member{Name: r.nameOf(p.id), Order: g.number, Payload: payload})
}

func (g *consumerGroup) disown(p pendingEntry) {
	if owned := g.ownedBy(p.owner); p.owner.number != 0 {
		owned.Remove(owned.nameOf(p.id))
	}
}

// acknowledge removes a pending entry, if there is such.
func (g *consumerGroup) acknowledge(id entryID) (had bool) {
	p, had := g.pending(id)
	if r := g.pendingRun(); had {
		g.disown(p)
		r.Remove(r.nameOf(id))
	}
	return had
}

// acknowledgeAll does so for a run's entries, and returns how many those are.
func (g *consumerGroup) acknowledgeAll(r run) int {
	from, to := r.bounds()
	if g.t.mayChange(2 * (to - from)) {
		for _, m := range slices.Collect(r.Range(from, to)) {
			g.acknowledge(idInName(m.Name))
		}
	}
	return to - from
}

// firstUnacknowledged returns the least ID that some group has yet to read or to acknowledge. It is zero if there is no group.
func (s *stream) firstUnacknowledged() (least entryID) {
	found := false
	for g := range s.groups() {
		first := g.delivered.next()
		if p, ok := firstOf(g.pendingBetween(entryID{}, g.delivered, nil)); ok {
			first = p.id
		}
		if !found || first.before(least) {
			least, found = first, true
		}
	}
	return least
}

// XACK key group id…
func xack(s *stream, args [][]byte) value.Value {
	g := s.group(args[0])
	if g == nil {
		return value.Int(0)
	}
	ids, err := parseEntryIDs(args[1:])
	if err != nil {
		return failure(err)
	}
	var n int64
	for i := 0; i < len(ids) && !s.t.stopped(); i++ {
		n += one(g.acknowledge(ids[i]))
	}
	return value.Int(n)
}
