package kv

import (
	"errors"
	"slices"
)

// This file makes and loads deltas. A delta is a snapshot without the keys, outcomes and
// responses that the state had when it was last saved. All else is small, and is repeated.

const (
	deltaTag = 'D'
	goneTag  = 'G'

	deltaSize = 8
	goneSize  = 4 + 8
	gonePage  = goneSize << 9

	// goneSlack is how many more records may have gone than twice those that are left. Beyond
	// that a delta gains little, and the list would hold on to memory that deletions have freed.
	goneSlack = 1 << 10
)

// A savepoint tracks how a keyspace differs from its last snapshot on disk.
//
//  1. That snapshot has the records with versions up to version that were live at stopwatch.
//  2. Each of those is still in the keyspace, or else is in gone once. So gone is never longer than the snapshot.
type savepoint struct {
	index     uint64 // of the entry that the snapshot ends with; 0 if nothing is tracked
	version   uint64
	stopwatch int64

	gone     array // of hash:4 | version
	newBytes int64 // in the records with later versions
}

// retire is told of a record that is about to be overwritten or removed, and how many others there are.
func (p *savepoint) retire(rec record, h hash, others int64) {
	switch {
	case p.index == 0:
	case rec.version() > p.version:
		p.newBytes -= int64(len(rec.used()))
	case int64(p.gone.len) > 2*others+goneSlack:
		p.drop()
	case rec.liveAt(p.stopwatch):
		entry := p.gone.at(p.gone.push())
		le.PutUint32(entry, uint32(h))
		le.PutUint64(entry[4:], rec.version())
	}
}

func (p *savepoint) drop() {
	p.gone.free()
	*p = savepoint{}
}

// MarkSaved has the next delta begin here. The State must be that of the log's entry at index.
func (s *State) MarkSaved(index uint64) {
	s.keys.saved.drop()
	s.keys.saved = savepoint{index: index, version: s.keys.version, stopwatch: s.stopwatch, gone: newArray(&s.mem, goneSize, gonePage)}
	for _, b := range s.outcomes.buckets {
		b.saved = b.rows.len
	}
	s.responses.markSaved()
	s.briefResponses.markSaved()
}

// Unsaved returns the index of the last [State.MarkSaved], or 0 if no delta can be made,
// and about how many bytes a delta and a whole snapshot would take.
func (s *State) Unsaved() (since uint64, delta, whole int64) {
	repeated := int64(s.keys.absent.bytes + s.filterBytes + len(s.keys.creations.latest)*creationSize)
	whole = repeated + s.keys.bytes + s.outcomes.count*rowSize + s.responses.bytes + s.briefResponses.bytes
	delta = repeated + s.keys.saved.newBytes + int64(s.keys.saved.gone.len)*goneSize + s.responses.unsavedBytes() + s.briefResponses.unsavedBytes()
	for _, b := range s.outcomes.buckets {
		delta += int64(b.rows.len-b.saved) * rowSize
	}
	return s.keys.saved.index, delta, whole
}

// Delta opens a Snapshot of what has changed since the last [State.MarkSaved], and uses that mark up.
// A [Loader] takes its chunks after those of the snapshot that was marked.
func (s *State) Delta() *Snapshot {
	if s.keys.saved.index == 0 {
		panic("kv: a delta needs a state that was marked as saved")
	}
	p := s.Snapshot()
	p.base, s.keys.saved = s.keys.saved, savepoint{}
	p.responses, p.briefResponses = s.responses.unsaved(), s.briefResponses.unsaved()
	for i := range p.shares {
		p.shares[i].next = p.shares[i].bucket.saved
	}
	return p
}

// copyGone reports whether it got to the end.
func (p *Snapshot) copyGone(c *chunker) bool {
	for gone := &p.base.gone; gone.len > 0; {
		if !c.fits(8 + goneSize) {
			return false
		}
		count := min(gone.len, uint32(max((c.room()-8)/goneSize, 1)))
		c.item(goneTag, uint64(count*goneSize))
		for range count {
			c.buf = append(c.buf, gone.at(gone.len-1)...)
			gone.remove(gone.len - 1)
		}
	}
	return true
}

var errOtherState = errors.New("it begins a delta from another state")

// beginsDelta reports whether chunk is the first of a delta.
func beginsDelta(chunk []byte) bool {
	return len(chunk) >= numberSize+1+deltaSize+1 && le.Uint32(chunk) == 0 && chunk[numberSize] == deltaTag
}

// beginDelta forgets all that a delta repeats, and returns the items that follow its header.
func (l *Loader) beginDelta(chunk []byte) (items []byte, err error) {
	s, b := l.state, chunk[numberSize+1:]
	k := s.keys
	if !l.ended || le.Uint64(b) != k.version || b[deltaSize] != headerTag {
		return nil, errOtherState
	}
	*s = State{mem: s.mem, entry: s.entry, keys: k, outcomes: s.outcomes, responses: s.responses, briefResponses: s.briefResponses}
	s.keys.absent, s.keys.creations = absentKeys{}, creations{}
	*l = Loader{state: s, delta: true}
	items, err = l.header(b[deltaSize+1:])
	if err != nil {
		return nil, err
	}
	if s.keys.version < k.version || k.salt != 0 && s.keys.salt != k.salt {
		return nil, errOtherState
	}
	l.forgetOutcomes()
	return items, nil
}

func (l *Loader) gone(b []byte) (rest []byte, err error) {
	list, rest, err := cutBody(b, 8)
	if err != nil || len(list)%goneSize != 0 {
		return nil, errShort
	}
	k := &l.state.keys
	for entry := range slices.Chunk(list, goneSize) {
		h := hash(le.Uint32(entry)) & (1<<hashBits - 1)
		p := place{hash: h, ref: k.withVersion(h, le.Uint64(entry[4:]))}
		if p.ref == 0 {
			return nil, errors.New("a key that has gone was never there")
		}
		k.remove(p)
	}
	return rest, nil
}

// forgetOutcomes frees the outcomes that have expired by what has been loaded so far.
func (l *Loader) forgetOutcomes() {
	l.state.forget()
	for l.state.outcomes.reclaim() {
	}
}

// endDelta frees what has expired since the snapshot before, of which a delta says nothing.
func (l *Loader) endDelta() {
	l.forgetOutcomes()
	for l.state.keys.reclaim(l.state.stopwatch) {
	}
}

func (rs *responses) markSaved() {
	if len(rs.blocks) > 0 {
		entries := rs.blocks[len(rs.blocks)-1].entries
		rs.saved = entries[len(entries)-1].at
	}
}

// unsaved returns a copy of the blocks, with only the entries after saved.
func (rs *responses) unsaved() []responseBlock {
	i := len(rs.blocks)
	for i > 0 && rs.blocks[i-1].entries[len(rs.blocks[i-1].entries)-1].at.compare(rs.saved) > 0 {
		i--
	}
	blocks := slices.Clone(rs.blocks[i:])
	for len(blocks) > 0 && blocks[0].entries[0].at.compare(rs.saved) <= 0 {
		blocks[0].entries = blocks[0].entries[1:]
	}
	return blocks
}

func (rs *responses) unsavedBytes() (n int64) {
	for _, b := range rs.unsaved() {
		n += int64(len(b.entries)*responseOverhead + len(b.data) - int(b.entries[0].start))
	}
	return n
}
