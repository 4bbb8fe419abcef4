// Package kv is a group's state machine.
package kv

import (
	"bytes"
	"encoding/gob"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/command"
	"github.com/tallyhoe/verdict/internal/outcome"
)

// A Stamp is what the leader adds to an entry.
type Stamp struct {
	Time, Floor int64 // Unix milliseconds
	Full        bool  // the group is at its memory limit
}

// Stats describes a State's size.
type Stats struct{ Keys, Outcomes, Bytes, Reserved int64 }

type item struct {
	Value    string
	Version  uint64
	Deadline int64
}

type memo struct {
	Hash    command.Hash
	Outcome outcome.Outcome
}

type image struct {
	Keys               map[string]item
	Outcomes           map[outcome.ID]memo
	Time, Floor, Fence int64
	Version            uint64
}

// A State is one replica's copy of a group's data.
type State struct {
	image
	at   outcome.Position
	full bool
}

// New returns an empty State.
func New(g cluster.GroupID, mem Memory, seed uint64) *State {
	return &State{image: image{Keys: map[string]item{}, Outcomes: map[outcome.ID]memo{}}, at: outcome.Position{Group: g}}
}

// Begin starts an entry.
func (s *State) Begin(term, index uint64, at Stamp) {
	s.at.Term, s.at.Index, s.full = term, index, at.Full
	s.image.Time, s.image.Floor = max(s.image.Time, at.Time), max(s.image.Floor, at.Floor)
}

// Apply executes w unless id already has an answer.
func (s *State) Apply(id outcome.ID, w command.Write, offset uint16) (o outcome.Outcome, fresh bool) {
	if o, ok := s.Lookup(id, w.Hash()); ok {
		return o, false
	}
	o = outcome.Outcome{Status: outcome.Committed, Position: s.at, Result: outcome.Result{Kind: outcome.OK}}
	o.Position.Offset = offset
	switch w.Kind() {
	case command.Txn:
		o.Result = s.execute(w)
	case command.Void:
		o = outcome.Refusal(w.Reason())
	}
	s.Outcomes[id] = memo{w.Hash(), o}
	return o, true
}

// Reject voids id unless it already has an answer.
func (s *State) Reject(id outcome.ID, w command.Write, why outcome.Reason) outcome.Outcome {
	if o, ok := s.Lookup(id, w.Hash()); ok {
		return o
	}
	s.Outcomes[id] = memo{w.Hash(), outcome.Refusal(why)}
	return outcome.Refusal(why)
}

// Lookup returns what is known of id.
func (s *State) Lookup(id outcome.ID, h command.Hash) (outcome.Outcome, bool) {
	m, ok := s.Outcomes[id]
	switch {
	case id.Time() < s.image.Floor, !ok && id.Time() < s.Fence:
		return outcome.Outcome{Status: outcome.Expired}, true
	case ok && h != 0 && m.Hash != 0 && h != m.Hash:
		return outcome.Outcome{Status: outcome.Reused}, true
	case !ok && id.Time() > s.Time()+outcome.MaxLead.Milliseconds():
		return outcome.Outcome{Status: outcome.Ahead}, true
	}
	return m.Outcome, ok
}

func (s *State) get(key []byte) (item, bool) {
	it, ok := s.Keys[string(key)]
	if !ok || it.Deadline != 0 && it.Deadline <= s.Time() {
		return item{}, false
	}
	return it, true
}

func (s *State) execute(w command.Write) outcome.Result {
	for st := range w.Steps() {
		if (st.Op == command.Set || st.Op == command.Expire) && st.N > math.MaxInt64-s.Time() {
			return outcome.Result{Kind: outcome.Overflow}
		}
	}
	var sum int64
	for st := range w.Steps() {
		it, ok := s.get(st.Key)
		if st.Op == command.IfAbsent && ok || st.Op == command.IfPresent && !ok ||
			st.Op == command.IfEqual && (!ok || it.Value != string(st.Value)) || st.Op == command.IfVersion && it.Version != uint64(st.N) {
			if w.Reply() == command.ReplyOK {
				return outcome.Result{Kind: outcome.Nil}
			}
			return outcome.Result{Kind: outcome.Integer}
		}
		switch {
		case st.Op == command.Set:
			if it.Value = string(st.Value); st.N == command.Forever {
				it.Deadline = 0
			} else if st.N != command.KeepTTL {
				it.Deadline = s.Time() + st.N
			}
			sum++
		case st.Op == command.Add:
			n, _ := strconv.ParseInt(it.Value, 10, 64)
			if ok && strconv.FormatInt(n, 10) != it.Value {
				return outcome.Result{Kind: outcome.NotInteger}
			}
			if sum = n + st.N; (sum > n) != (st.N > 0) {
				return outcome.Result{Kind: outcome.Overflow}
			}
			it.Value = strconv.FormatInt(sum, 10)
		case st.Op == command.Append:
			if it.Value += string(st.Value); len(it.Value) > command.MaxValue {
				return outcome.Result{Kind: outcome.TooLarge}
			}
			sum = int64(len(it.Value))
		case ok && (st.Op == command.Delete || st.Op == command.Expire && st.N <= 0):
			delete(s.Keys, string(st.Key))
			sum++
			continue
		case ok && st.Op == command.Expire:
			it.Deadline = s.Time() + st.N
			sum++
		case it.Deadline != 0 && st.Op == command.Persist:
			it.Deadline = 0
			sum++
		default:
			continue
		}
		s.Version++
		it.Version = s.Version
		s.Keys[string(st.Key)] = it
	}
	switch w.Reply() {
	case command.ReplyOK:
		return outcome.Result{Kind: outcome.OK}
	case command.ReplyFlag:
		sum = 1
	}
	return outcome.Result{Kind: outcome.Integer, N: sum}
}

// Read appends q's answer to dst.
func (s *State) Read(dst command.Items, q command.Query, asOf int64) command.Items {
	if q.Kind() == command.Size || q.Kind() == command.Scan {
		var n uint64
		for _, key := range slices.Sorted(maps.Keys(s.Keys)) {
			if it, ok := s.get([]byte(key)); ok && q.Kind() == command.Scan {
				dst = dst.With(command.Item{Version: it.Version, Value: []byte(key)})
			} else if ok {
				n++
			}
		}
		return dst.With(command.Item{Size: n})
	}
	for key := range q.Keys() {
		it, _ := s.get(key)
		out := command.Item{Version: it.Version, Size: uint64(len(it.Value))}
		if it.Deadline != 0 {
			out.TTL = max(1, it.Deadline-max(asOf, s.Time()))
		}
		if q.Kind() == command.Values {
			out.Value = []byte(it.Value)
		}
		dst = dst.With(out)
	}
	return dst
}

// Time returns group time.
func (s *State) Time() int64 { return s.image.Time }

// Floor returns the date below which an ID's absence proves nothing.
func (s *State) Floor() int64 { return max(s.image.Floor, s.Fence) }

// NextExpiry returns the earliest deadline after Time, or 0.
func (s *State) NextExpiry() (next int64) {
	for _, it := range s.Keys {
		if it.Deadline > s.Time() && (next == 0 || it.Deadline < next) {
			next = it.Deadline
		}
	}
	return next
}

// Stats describes s.
func (s *State) Stats() Stats {
	return Stats{Keys: int64(len(s.Keys)), Outcomes: int64(len(s.Outcomes))}
}

// Tidy reclaims a little memory, and reports whether there is more to do.
func (s *State) Tidy() (more bool) { return false }

// Reopen prepares a State that may have lost writes.
func (s *State) Reopen(now int64) {
	s.image.Time = max(s.image.Time, now)
	s.Fence = s.Time() + outcome.MaxLead.Milliseconds() + 1000
	s.Version = max(s.Version, uint64(now)*1000)
}

// Close frees s.
func (s *State) Close() {}

// A Snapshot is a State at one instant.
type Snapshot struct{ buf bytes.Buffer }

// Snapshot opens a Snapshot.
func (s *State) Snapshot() *Snapshot {
	p := new(Snapshot)
	if err := gob.NewEncoder(&p.buf).Encode(s.image); err != nil {
		panic(err)
	}
	return p
}

// Next returns the next chunk in buf's memory: about cap(buf) bytes, or 256 KiB if buf is nil.
func (p *Snapshot) Next(buf []byte) (chunk []byte, last bool) {
	n := cap(buf)
	if n == 0 {
		n = 256 << 10
	}
	return append(buf[:0], p.buf.Next(n)...), p.buf.Len() == 0
}

// Close ends the Snapshot.
func (p *Snapshot) Close() {}

// A Loader builds a State from a Snapshot's chunks.
type Loader struct {
	s   *State
	buf bytes.Buffer
}

// NewLoader returns an empty Loader.
func NewLoader(g cluster.GroupID, mem Memory, seed uint64) *Loader {
	return &Loader{s: New(g, mem, seed)}
}

// Load takes the next chunk.
func (l *Loader) Load(chunk []byte) error {
	l.buf.Write(chunk)
	return nil
}

// Finish returns the State.
func (l *Loader) Finish() (*State, error) {
	if gob.NewDecoder(&l.buf).Decode(&l.s.image) != nil {
		return nil, errors.New("kv: malformed snapshot")
	}
	return l.s, nil
}

// Close discards an unfinished State.
func (l *Loader) Close() {}
