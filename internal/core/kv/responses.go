package kv

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const (
	responseOverhead = 40 // bytes of a responseEntry

	// A block takes no more responses once it has either of these.
	blockBytes   = 64 << 10
	blockEntries = 1 << 10
)

// Response returns the body of a write's reply, if that has one. It
// is kept for at least as long as the outcome. The bytes never change.
func (s *State) Response(o outcome.Outcome) []byte {
	if response := s.responses.find(o); response != nil {
		return response
	}
	return s.briefResponses.find(o)
}

func (s *State) responsesOf(id outcome.ID) *responses {
	if id.Brief() {
		return &s.briefResponses
	}
	return &s.responses
}

// responses stores the bodies of replies, which do not fit in a row of the outcome table.
// They count towards memory like rows, and go with them.
//
//  1. Entries are in order of position, and no block is empty.
//  2. Entries and data are only appended, so a copy of the blocks is a snapshot.
type responses struct {
	blocks     []responseBlock
	saved      logPlace // of the last response at the last State.MarkSaved
	bytes      int64    // of all responses, with their entries
	wrapped    bool     // some entry's offsets have: see [responses.next]
	largeBytes int      // of those over command.SmallResponse
}

// A responseBlock holds consecutive responses, in two objects that have no pointers.
type responseBlock struct {
	entries []responseEntry
	data    []byte
}

type responseEntry struct {
	at         logPlace
	idTime     int64
	start, end uint32 // in the block's data
}

// A logPlace is a position without its group.
type logPlace struct {
	term, index uint64
	offset      uint32
}

func placeOf(at outcome.Position) logPlace { return logPlace{at.Term, at.Index, uint32(at.Offset)} }

func (p logPlace) compare(q logPlace) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index), cmp.Compare(p.offset, q.offset))
}

func (b *responseBlock) response(e responseEntry) []byte {
	return b.data[e.start:e.end:e.end]
}

// lap is how many offsets a position can tell apart.
const lap = 1 << 16

// next returns the place for a response at a position, and whether that is after every place so far.
// Leaders of an earlier release could make an entry so wide that its offsets began again at 0, once.
func (rs *responses) next(at outcome.Position) (_ logPlace, follows bool) {
	place := placeOf(at)
	if len(rs.blocks) == 0 {
		return place, true
	}
	entries := rs.blocks[len(rs.blocks)-1].entries
	last := entries[len(entries)-1].at
	if place.compare(last) <= 0 && place.offset <= 2*command.MaxParts {
		place.offset += lap
	}
	return place, place.compare(last) > 0
}

// add stores a copy of the response of the write at a position, whose ID is dated idTime.
func (rs *responses) add(at outcome.Position, idTime int64, response []byte) {
	place, _ := rs.next(at)
	rs.wrapped = rs.wrapped || place.offset >= lap
	last := len(rs.blocks) - 1
	if last < 0 || len(rs.blocks[last].data) >= blockBytes || len(rs.blocks[last].entries) >= blockEntries {
		rs.blocks = append(rs.blocks, responseBlock{})
		last++
	}
	b := &rs.blocks[last]
	start := len(b.data)
	b.data = append(b.data, response...)
	b.entries = append(b.entries, responseEntry{place, idTime, uint32(start), uint32(len(b.data))})
	rs.count(len(response), +1)
}

// count adds a response of that size to the totals, or with a sign of -1 takes it away.
func (rs *responses) count(size, sign int) {
	rs.bytes += int64(sign * (responseOverhead + size))
	if size > command.SmallResponse {
		rs.largeBytes += sign * size
	}
}

// find returns o's response. Two that share a position are told apart by their sizes, or else neither is given.
func (rs *responses) find(o outcome.Outcome) []byte {
	place := placeOf(o.Position)
	first := rs.at(place)
	if !rs.wrapped {
		return first
	}
	place.offset += lap
	switch second, size := rs.at(place), int(o.Result.BodySize()); {
	case len(second) != size:
		return first
	case len(first) != size || bytes.Equal(first, second):
		return second
	}
	return nil
}

func (rs *responses) at(place logPlace) []byte {
	after := sort.Search(len(rs.blocks), func(i int) bool { return rs.blocks[i].entries[0].at.compare(place) > 0 })
	if after == 0 {
		return nil
	}
	b := &rs.blocks[after-1]
	i, found := slices.BinarySearchFunc(b.entries, place, func(e responseEntry, p logPlace) int { return e.at.compare(p) })
	if !found {
		return nil
	}
	return b.response(b.entries[i])
}

// forget drops the oldest responses, as far as their IDs are below floor. An ID
// that was dated ahead keeps those after it, for a minute at most.
func (rs *responses) forget(floor int64) {
	for len(rs.blocks) > 0 && rs.blocks[0].entries[0].idTime < floor {
		b := &rs.blocks[0]
		rs.count(len(b.response(b.entries[0])), -1)
		b.entries = b.entries[1:]
		if len(b.entries) == 0 {
			rs.blocks[0], rs.blocks = responseBlock{}, rs.blocks[1:]
		}
	}
}
