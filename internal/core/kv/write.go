package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file has what changes a State within an entry. Only package machine calls it.

// Salt seeds the hash of keys from the group's first write. It must come before that write is evaluated.
func (s *State) Salt(id outcome.ID) {
	if s.keys.salt == 0 {
		s.keys.salt = xxh3.Hash(id[:]) | 1
	}
}

// Do applies an effect, whose key and value must not point into s.
func (s *State) Do(e *effect.Effect) {
	switch e.Kind {
	case effect.TakeToken:
		s.keys.version++
		return
	case effect.Publish, effect.ShardPublish:
		return
	case effect.WatchAbsent:
		s.keys.absent.add(absentWatch{key: string(e.Key), token: s.keys.version, time: s.time}, s.keys.version)
		return
	}

	// Freeing a key for each that may be made keeps memory flat even if the
	// owner is too busy to call Tidy.
	s.keys.reclaim(s.stopwatch)
	if e.Type == effect.Row {
		s.keys.sweepRows(s.stopwatch, sweptPerPut)
	}

	p := place{hash: hashOf(e.Key, s.keys.salt)}
	p.ref, p.live = s.keys.locate(e.Key, p.hash, s.stopwatch)
	switch {
	case e.Kind == effect.Put:
		s.keys.write(&p, e.Key, &edit{tail: e.Value, deadline: e.Deadline, of: e.Type})
	case e.Kind == effect.Append && p.live != nil:
		s.keys.write(&p, e.Key, &edit{keep: len(p.value()), tail: e.Value, deadline: p.live.deadline(), of: p.live.keyType()})
	case e.Kind == effect.Patch && p.live != nil:
		s.keys.write(&p, e.Key, &edit{keep: len(p.value()), tail: padding(p.value(), e), deadline: p.live.deadline(), of: p.live.keyType()})
		copy(s.keys.live(e.Key, s.stopwatch).value()[e.Offset:], e.Value)
	case e.Kind == effect.SetDeadline && p.live != nil:
		s.keys.write(&p, e.Key, &edit{keep: len(p.value()), deadline: e.Deadline, of: p.live.keyType()})
	case e.Kind == effect.Delete && p.live != nil:
		s.keys.remove(place{hash: p.hash, ref: p.ref})
	default:
		panic(fmt.Sprintf("the entry at %v has an effect of kind %d, which is unknown or does not fit its key", s.entry, e.Kind))
	}
}

// Record stores the outcome of id, which must not have one, and a copy of its reply's body. It frees before
// it allocates, so that the table does not outgrow its retention even if the owner is too busy to call Tidy.
func (s *State) Record(id outcome.ID, h command.Hash, o *outcome.Outcome, body []byte) {
	s.outcomes.reclaim()
	s.outcomes.add(bucketDate(id), id, h, o)
	if len(body) > 0 {
		s.responsesOf(id).add(o.Position, id.Time(), body)
	}
}

// RecordUnseen is Record for a sequence whose ID one of its parts has taken, in an entry of an earlier release. Lookup gives
// the part's outcome. The row is kept all the same, since deltas and differences go by the numbers of rows.
func (s *State) RecordUnseen(id outcome.ID, h command.Hash, o *outcome.Outcome) {
	t := &s.outcomes
	t.add(bucketDate(id), id, h, o)
	b := t.buckets[t.latest]
	b.index.remove(hashOf(id[:], t.seed), ref(b.rows.len))
}

// NoteChange adds a committed change of members to the latest ones.
func (s *State) NoteChange(c Change) { s.changes = s.changes.with(c) }

// maxWave is how many keys may expire at once and be reported. That takes about 50 ms.
const maxWave = 100_000

// ReportExpired tells of the keys that have expired since the stopwatch read since, by deadline and then version,
// which is the same on every replica, and reclaims them. Nothing may be reclaimed between Begin and this call.
// If too many are due for one turn, it leaves them all to Tidy, and reports false.
func (s *State) ReportExpired(since int64, report func(key []byte, was Key)) (ok bool) {
	k := &s.keys
	if k.timers.due(s.stopwatch) == 0 {
		return true
	}
	if due, _ := k.timers.survey(s.stopwatch, maxWave); due >= maxWave {
		return false
	}
	type expiry struct {
		timer
		version uint64
	}
	all := make([]expiry, 0, 64)
	k.timers.eachDue(0, s.stopwatch, func(t timer) {
		if rec := k.records.at(t.ref); t.deadline > since && !rec.keyType().Hidden() {
			all = append(all, expiry{t, rec.version()})
		}
	})
	slices.SortFunc(all, func(a, b expiry) int {
		if order := cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.version, b.version)); order != 0 {
			return order
		}
		return bytes.Compare(k.records.at(a.ref).key(), k.records.at(b.ref).key()) // keys that a restore has merged may share a version
	})
	for _, e := range all {
		rec := k.records.at(e.ref)
		report(rec.key(), Key{Version: e.version, Deadline: e.deadline, Type: rec.keyType()})
	}
	for k.reclaim(s.stopwatch) {
	}
	return true
}
