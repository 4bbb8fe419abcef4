package eval

import (
	"iter"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A stream is a collection whose members are blocks of entries. The newest entries are in the head, so that
// most appends change only that. See journal/288-streams.md.
//
//		Meta = length | added | last ID | greatest deleted ID | numbers | tail
//
//	 1. A block's name is an ID, and its order that ID's milliseconds. No entry of the block is after that ID, and all of later blocks are.
//	 2. The tail comes after all blocks, and has the rank Len. Only it may be empty.
//	 3. All but the tail has a fixed size, so removing entries never needs memory.
type stream struct {
	*Collection
	length, added    uint64 // entries now, and ever
	last, maxDeleted entryID
	numbers          uint64 // that groups and consumers have been given
	tail             block
}

// openStream returns the stream under key, which may be absent. It is stored only by save.
func (t *Tx) openStream(key []byte) (s stream, ok bool) {
	s.Collection, ok = t.Open(key, effect.Stream)
	if ok {
		s.tail = cutNumbers(s.Meta(), &s.length, &s.added, &s.last.ms, &s.last.seq, &s.maxDeleted.ms, &s.maxDeleted.seq, &s.numbers)
	}
	return s, ok
}

func (s *stream) save() {
	t := s.t
	t.encoded = appendNumbers(reuse(t.encoded), s.length, s.added, s.last.ms, s.last.seq, s.maxDeleted.ms, s.maxDeleted.seq, s.numbers)
	t.encoded = append(t.encoded, s.tail...)
	s.SetMeta(t.encoded)
}

func (s *stream) exists() bool { return len(s.Meta()) > 0 }

// nextID returns the ID of an entry that is given none. Group time never falls. The writes that a restore
// has lost may have had somewhat later IDs than its time, but none as late as the versions that it skips.
func (s *stream) nextID() entryID {
	if now := max(uint64(s.t.rules.Time), s.t.view.ReopenedVersion()/1000); now > s.last.ms {
		return entryID{ms: now}
	}
	return s.last.next()
}

// add appends an entry, whose ID must be after the last. It reports whether that has closed a block.
func (s *stream) add(id entryID, fields [][]byte) (closed bool) {
	size := 0
	for _, word := range fields {
		size += len(word)
	}
	if size >= maxBlockBytes && len(s.tail) > 0 { // so that it may have all of a row, and its neighbours are read without it
		s.closeTail()
	}
	t := s.t
	t.encoded = block(append(reuse(t.encoded), s.tail...)).with(id, fields)
	s.tail, s.last = t.copy(t.encoded), id
	s.length++
	s.added++
	closed = s.tail.isFull()
	if closed {
		s.closeTail()
	}
	return closed
}

func (s *stream) closeTail() {
	s.putBlock(s.tail)
	s.tail = nil
}

// putBlock stores b under the ID of its last entry.
func (s *stream) putBlock(b block) {
	_, last := b.survey()
	s.Put(Member{Name: appendNumbers(nil, last.ms, last.seq), Order: last.ms, Payload: b})
}

// seek returns the rank of the first block that can have an entry from id on.
func (s *stream) seek(id entryID) int {
	for first := range s.tail.entries() {
		if !id.before(first.id) {
			return s.Len()
		}
		break
	}
	return min(max(s.Rank(id.ms, appendNumbers(make([]byte, 0, 16), id.ms, id.seq)), 0), s.Len())
}

// blockAt returns the block with that rank, which may be the tail.
func (s *stream) blockAt(rank int) Member {
	if rank >= s.Len() {
		return Member{Payload: s.tail}
	}
	return s.At(rank)
}

// replace gives the block m of that rank other entries, or removes it if there are none.
func (s *stream) replace(rank int, m Member, b block) {
	switch {
	case rank >= s.Len():
		s.tail = b
	case len(b) == 0:
		s.Remove(m.Name)
	default:
		m.Payload = b
		s.Put(m)
	}
}

// blocks yields those from a rank to the tail, or backward to the first. Most callers want only one or two, so it fetches more as it goes.
func (s *stream) blocks(rank int, backward bool) iter.Seq[block] {
	return func(yield func(block) bool) {
		n := s.Len()
		if backward && rank >= n && !yield(s.tail) {
			return
		}
		from, to := rank, n
		if backward {
			from, to = 0, min(rank+1, n)
		}
		for step := 1; from < to && !s.t.stopped(); step = min(2*step, maxBatch) {
			var batch iter.Seq[Member]
			if backward {
				batch, to = s.Backward(max(to-step, from), to), to-step
			} else {
				batch, from = s.Range(from, min(from+step, to)), from+step
			}
			for m := range batch {
				s.t.charge(packedWork * min(len(m.Payload), maxBlockBytes) / 8)
				if !yield(m.Payload) {
					return
				}
			}
		}
		if !backward {
			yield(s.tail)
		}
	}
}

// between yields the entries from one ID to another, both included.
func (s *stream) between(first, last entryID) iter.Seq[streamEntry] {
	return func(yield func(streamEntry) bool) {
		if s.last.before(first) {
			return
		}
		for b := range s.blocks(s.seek(first), false) {
			for e := range b.entries() {
				if last.before(e.id) || !e.id.before(first) && !(s.mayRead() && yield(e)) || e.id == last {
					return
				}
			}
		}
	}
}

// backwardBetween is between from the other end.
func (s *stream) backwardBetween(first, last entryID) iter.Seq[streamEntry] {
	return func(yield func(streamEntry) bool) {
		var entries []streamEntry
		for b := range s.blocks(s.seek(last), true) {
			entries = slices.AppendSeq(entries[:0], b.entries())
			for _, e := range slices.Backward(entries) {
				if e.id.before(first) || !last.before(e.id) && !(s.mayRead() && yield(e)) {
					return
				}
			}
		}
	}
}

func (s *stream) mayRead() bool {
	s.t.chargeForReads(1)
	return !s.t.stopped()
}

func firstOf[T any](all iter.Seq[T]) (first T, ok bool) {
	for first = range all {
		return first, true
	}
	return first, false
}

// atMost yields the first n of all, or all if n is 0.
func atMost[T any](n int64, all iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		left := n
		for x := range all {
			if left--; !yield(x) || left == 0 {
				return
			}
		}
	}
}

func (s *stream) entry(id entryID) (streamEntry, bool) { return firstOf(s.between(id, id)) }

// after yields the entries after id.
func (s *stream) after(id entryID) iter.Seq[streamEntry] {
	if id == maxEntryID {
		return slices.Values([]streamEntry(nil))
	}
	return s.between(id.next(), maxEntryID)
}

// firstID is zero if there is no entry.
func (s *stream) firstID() entryID {
	e, _ := firstOf(s.between(entryID{}, maxEntryID))
	return e.id
}

// list returns an array of the entries.
func (s *stream) list(entries iter.Seq[streamEntry]) value.Value {
	var body, scratch []byte
	for e := range entries {
		body = e.show(body, &scratch)
		if !s.t.mayReply(len(body)) {
			break
		}
	}
	return value.WithBody(value.Array, body)
}

// delete removes one entry, if there is such.
func (s *stream) delete(id entryID) (had bool) {
	rank := s.seek(id)
	m := s.blockAt(rank)
	for e := range block(m.Payload).entries() {
		if e.id == id {
			s.replace(rank, m, block(m.Payload).without(e.start, e.end))
			s.length--
			if s.maxDeleted.before(id) {
				s.maxDeleted = id
			}
			return true
		}
	}
	return false
}

// setLast makes id the last, though that may be before the name of the last block. No entry may be after it.
func (s *stream) setLast(id entryID) {
	if rank := s.seek(id); rank < s.Len() {
		m := s.At(s.Len() - 1)
		s.Remove(m.Name)
		s.putBlock(m.Payload)
	}
	s.last = id
}
