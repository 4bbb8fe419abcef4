package eval

import (
	"math"

	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A trim says which of a stream's oldest entries to remove.
type trim struct {
	byLength, byID bool
	length         uint64  // that remains
	id             entryID // the least that remains

	roughly  bool // only whole blocks go, and at most limit entries
	limit    int64
	hasLimit bool
}

// A rough trim removes at most so many entries unless it has a LIMIT, and in any case at most so many blocks.
const roughLimit = 10_000

// cutOption takes MAXLEN [=|~] n, MINID [=|~] id or LIMIT n from the front of words, if one is there.
func (tr *trim) cutOption(words [][]byte) (rest [][]byte, err error) {
	byLength, byID := syntax.Is(words[0], "maxlen"), syntax.Is(words[0], "minid")
	switch {
	case len(words) == 1:
		return words, nil
	case syntax.Is(words[0], "limit"):
		tr.limit, err = parseAtLeastZero(words[1], "LIMIT")
		tr.hasLimit = true
		return words[2:], err
	case !byLength && !byID:
		return words, nil
	case tr.byLength || tr.byID:
		return nil, syntax.Failure("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	tr.byLength, tr.byID = byLength, byID
	if sign := string(words[1]); len(words) > 2 && (sign == "~" || sign == "=") {
		tr.roughly, words = sign == "~", words[1:]
	}
	if byID {
		tr.id, err = parseEntryID(words[1], 0)
		return words[2:], err
	}
	n, err := parseAtLeastZero(words[1], "MAXLEN")
	tr.length = uint64(n)
	return words[2:], err
}

func parseAtLeastZero(word []byte, option string) (int64, error) {
	n, err := syntax.ParseInt(word)
	if n < 0 {
		err = syntax.Failf("ERR The %s argument must be >= 0.", option)
	}
	return n, err
}

// check comes after the last option.
func (tr *trim) check(needed bool) error {
	switch none := !tr.byLength && !tr.byID; {
	case none && tr.limit > 0:
		return syntax.Failure("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case none && needed:
		return syntax.Failure("ERR syntax error, XTRIM must be called with a trimming strategy")
	case tr.hasLimit && !tr.roughly:
		return syntax.Failure("ERR syntax error, LIMIT cannot be used without the special ~ option")
	case !tr.hasLimit:
		tr.limit = roughLimit
	case tr.limit == 0:
		tr.limit = math.MaxInt64
	}
	return nil
}

// takes reports whether tr removes the entry with that ID, which so many follow.
func (tr *trim) takes(id entryID, following uint64) bool {
	return (!tr.byLength || following >= tr.length) && (!tr.byID || id.before(tr.id))
}

// trim returns how many entries it has removed.
func (s *stream) trim(tr trim) (removed uint64) {
	if !tr.byLength && !tr.byID || tr.byLength && s.length <= tr.length {
		return 0
	}
	before, blocks := s.length, 0
	if !tr.roughly && s.trimFirstBlock(tr) { // as with most appends to a capped stream
		return before - s.length
	}
	if !tr.roughly && (tr.byLength && tr.length < s.length/2 || tr.byID && s.seek(tr.id) > s.Len()/2) {
		blocks, s.length = s.countKept(tr)
	} else {
		blocks, s.length = s.countTaken(tr)
	}
	if blocks > s.Len() {
		s.tail = nil
	}
	s.dropBlocks(min(blocks, s.Len()))
	if !tr.roughly {
		s.trimFirstBlock(tr)
	}
	return before - s.length
}

// countTaken returns how many whole blocks tr takes, the tail among them, and how many entries the others have.
func (s *stream) countTaken(tr trim) (blocks int, left uint64) {
	left = s.length
	for b := range s.blocks(0, false) {
		count, last := b.survey()
		after := left - uint64(count)
		overLimit := tr.roughly && (s.length-after > uint64(tr.limit) || blocks == roughLimit)
		if overLimit || !tr.takes(last, after) || !s.t.mayChange(blocks) {
			break
		}
		blocks, left = blocks+1, after
	}
	return blocks, left
}

// countKept is countTaken from the other end, for an exact trim that takes most of the stream.
func (s *stream) countKept(tr trim) (blocks int, left uint64) {
	blocks = s.Len() + 1
	for b := range s.blocks(s.Len(), true) {
		count, last := b.survey()
		if count > 0 && tr.takes(last, left) || !s.t.mayChange(s.Len()-blocks) {
			break
		}
		blocks, left = blocks-1, left+uint64(count)
	}
	return blocks, left
}

// trimFirstBlock reports whether one of its entries stays.
func (s *stream) trimFirstBlock(tr trim) (done bool) {
	m := s.blockAt(0)
	start, end := 0, 0
	for e := range block(m.Payload).entries() {
		done = !tr.takes(e.id, s.length-1)
		if done {
			break
		}
		if end == 0 {
			start = e.start
		}
		s.length, end = s.length-1, e.end
	}
	if end > 0 {
		s.replace(0, m, block(m.Payload).without(start, end))
	}
	return done
}

// minMoved is the least number of blocks whose removal is worth moving the rest of their stream.
const minMoved = 1024

// dropBlocks removes the first n.
func (s *stream) dropBlocks(n int) {
	if n < minMoved || !s.moveAllBut(n) {
		s.RemoveRange(0, n)
	}
}

// moveAllBut copies the rows after the first n blocks to a new ID, and ends the old one, if they are far fewer and memory allows.
func (s *stream) moveAllBut(n int) (done bool) {
	t, old := s.t, s.id
	start, end := t.rowsOf(old)
	kept := end - start - n
	if kept > n/2 || t.rules.Full && kept > 0 || !t.mayChange(kept) {
		return false
	}
	s.id, s.count = 0, s.count-n
	if kept > 0 {
		s.id = t.copyRows(t.fetchRows(nil, start+n, end), s.deadline)
	}
	t.setEnding(old, t.Stopwatch())
	return true
}
