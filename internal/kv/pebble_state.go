//go:build pebblestate

package kv

import (
	"encoding/binary"
	"math"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/command"
	"github.com/tallyhoe/verdict/internal/outcome"
)

// A State is one replica's copy of a group's data. It and its snapshots belong
// to one goroutine at a time.
//
//  1. Time, floor and fence never fall.
//  2. Every ID from the floor up that has an outcome is in the table, unless
//     Reopen has admitted its loss by putting the fence above it.
//  3. A key is gone once time reaches its deadline, reclaimed or not.
type State struct {
	keys     keyspace
	outcomes outcomes

	time, floor, fence int64

	entry outcome.Position // being applied
	full  bool             // as that entry's Stamp says
}

// A Stamp is what the leader adds to an entry, so that no replica consults a
// clock or a limit of its own.
type Stamp struct {
	Time, Floor int64 // Unix milliseconds
	Full        bool  // the group is at its memory limit
}

// Stats describes what a State holds, including what awaits [State.Tidy]. It
// differs between replicas.
type Stats struct {
	Keys, Outcomes int64
	Bytes          int64 // that those occupy, with their headers and index entries
	Reserved       int64 // bytes taken from the Memory
}

const (
	maxLead = int64(outcome.MaxLead / 1e6) // in milliseconds

	// fenceMargin allows for the lost leader's time having been ahead of the
	// clock that Reopen is given.
	fenceMargin = 1000

	tidySteps = 80 // of about a microsecond each
)

// New returns an empty State. [Open] must have been called.
func New(g cluster.GroupID, _ Memory, _ uint64) *State {
	owner := owners.Add(1)
	return &State{
		entry:    outcome.Position{Group: g},
		keys:     keyspace{table: table{db: keyDB}, owner: owner, byKey: map[string]*timer{}},
		outcomes: outcomes{table: table{db: outcomeDB}, owner: owner, dates: map[int64]int64{}},
	}
}

// Begin starts an entry. A Time or Floor below the current one has no effect.
func (s *State) Begin(term, index uint64, at Stamp) {
	s.entry.Term, s.entry.Index, s.full = term, index, at.Full
	s.time, s.floor = max(s.time, at.Time), max(s.floor, at.Floor)
	s.outcomes.forget(s.floor)
}

// Apply carries out the valid write w, at offset in the current entry, and
// records its outcome. If [State.Lookup] already has an answer, Apply returns
// that instead, does nothing, and reports that the outcome is not fresh.
func (s *State) Apply(id outcome.ID, w command.Write, offset uint16) (o outcome.Outcome, fresh bool) {
	s.keys.forget()
	h := w.Hash()
	if o, ok := s.Lookup(id, h); ok {
		return o, false
	}
	o = outcome.Outcome{Status: outcome.Committed, Position: s.entry}
	o.Position.Offset = offset
	switch w.Kind() {
	case command.Txn:
		o.Result = s.execute(w)
	case command.Change:
		o.Result.Kind = outcome.OK
	case command.Void:
		o = outcome.Refusal(w.Reason())
	}
	s.record(id, h, o)
	return o, true
}

// Reject voids id for the given reason, unless [State.Lookup] has an answer.
func (s *State) Reject(id outcome.ID, w command.Write, why outcome.Reason) outcome.Outcome {
	h := w.Hash()
	o, ok := s.Lookup(id, h)
	if !ok {
		o = outcome.Refusal(why)
		s.record(id, h, o)
	}
	return o
}

func (s *State) record(id outcome.ID, h command.Hash, o outcome.Outcome) { s.outcomes.add(id, h, o) }

// Lookup returns the answer for a command with hash h under id, or false if the
// ID is unused and could be applied now. The answer may be Expired, Reused or Ahead.
func (s *State) Lookup(id outcome.ID, h command.Hash) (outcome.Outcome, bool) {
	if id.Time() < s.floor {
		return outcome.Outcome{Status: outcome.Expired}, true
	}
	o, recorded, ok := s.outcomes.find(id)
	switch {
	case ok && h != 0 && recorded != 0 && h != recorded:
		return outcome.Outcome{Status: outcome.Reused}, true
	case ok && o.Status == outcome.Committed:
		o.Position.Group = s.entry.Group
	case !ok && id.Time() < s.fence:
		return outcome.Outcome{Status: outcome.Expired}, true
	case !ok && id.Time()-maxLead > s.time:
		return outcome.Outcome{Status: outcome.Ahead}, true
	}
	return o, ok
}

// Time returns group time, in Unix milliseconds.
func (s *State) Time() int64 { return s.time }

// Floor returns the time below which an ID's absence proves nothing.
func (s *State) Floor() int64 { return max(s.floor, s.fence) }

// NextExpiry is never later than the earliest deadline after Time, and 0 if there is none.
func (s *State) NextExpiry() int64 {
	if len(s.keys.timers) == 0 {
		return 0
	}
	return max(s.keys.timers[0].deadline, s.time+1)
}

// Stats takes constant time.
func (s *State) Stats() Stats {
	return Stats{Keys: s.keys.count, Outcomes: s.outcomes.count, Bytes: s.keys.bytes + s.outcomes.count*rowSize}
}

// Tidy reclaims some expired keys, and commits the turn's batches.
func (s *State) Tidy() (more bool) {
	s.keys.forget()
	more = true
	for i := 0; more && i < tidySteps; i++ {
		more = s.keys.reclaim(s.time)
	}
	s.commit()
	return more
}

func (s *State) commit() {
	s.keys.commit()
	s.outcomes.commit()
}

// ExpectRead does nothing: Pebble cannot fetch ahead.
func (s *State) ExpectRead(command.Query) {}

// ExpectWrite does nothing.
func (s *State) ExpectWrite(command.Write) {}

// Read appends the answer to q to dst. A Scan finds nothing, and Size counts
// the expired keys that await Tidy.
func (s *State) Read(dst command.Items, q command.Query, asOf int64) command.Items {
	switch q.Kind() {
	case command.Size:
		return dst.With(command.Item{Size: uint64(s.keys.count)})
	case command.Scan:
		return dst.With(command.Item{})
	}
	start, end := len(dst), len(dst)+q.Limit()
	for key := range q.Keys() {
		s.keys.forget()
		p := s.keys.find(key, s.time)
		item := command.Item{Version: p.version(), Size: uint64(len(p.value()))}
		if p.deadline() != 0 {
			item.TTL = max(p.deadline()-max(asOf, s.time), 1)
		}
		if q.Kind() == command.Values {
			item.Value = p.value()
		}
		if dst = dst.With(item); len(dst) > end {
			return dst[:start]
		}
	}
	return dst
}

// Reopen prepares a State that may have lost writes, made up to the Unix
// millisecond now, for further use. IDs that those writes could have had are
// fenced off, and versions resume above theirs, taking it that a group makes
// fewer than a million a second.
func (s *State) Reopen(now int64) {
	s.time = max(s.time, now)
	s.fence = max(s.fence, Fence(s.time))
	s.keys.version = max(s.keys.version, uint64(s.time+fenceMargin)*1000)
}

// Fence returns the date from which a State that was reopened at now takes new IDs.
func Fence(now int64) int64 { return now + maxLead + fenceMargin }

// Close deletes the State from the databases.
func (s *State) Close() {
	name := func(owner uint32) []byte { return binary.BigEndian.AppendUint32(nil, owner) }
	must(s.keys.change().DeleteRange(name(s.keys.owner), name(s.keys.owner+1), nil))
	s.outcomes.forget(math.MaxInt64)
	s.commit()
}
