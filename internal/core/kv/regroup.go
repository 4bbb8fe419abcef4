package kv

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// This file builds the State of a group from those of a cluster that had another number of groups.
//
// Outcomes are not carried over. They name no key, and an ID may have different ones in two groups.
// Every ID that they could have is fenced off instead.

// NewRegrouped returns an empty State, with the arguments of [New], that is to [State.Inherit] from
// groups which have ended by the Unix millisecond now. It must be reopened before it is used.
func NewRegrouped(g cluster.GroupID, mem Memory, seed uint64, now int64) *State {
	s := New(g, mem, seed)
	s.keys.salt, s.stopwatch = seed|1, now
	s.Reopen(now, 0)
	return s
}

// Issued is how far the time, ID floor and versions of one or more groups have come.
type Issued struct {
	Time, Floor int64
	Version     uint64
}

// Issued returns how far s has come.
func (s *State) Issued() Issued { return Issued{s.time, s.Floor(), s.keys.version} }

// Max returns the higher of each field.
func (a Issued) Max(b Issued) Issued {
	return Issued{max(a.Time, b.Time), max(a.Floor, b.Floor), max(a.Version, b.Version)}
}

// Inherit puts the time, fence and versions of s above all that the old groups can have given out.
func (s *State) Inherit(old Issued) {
	s.fence, s.keys.version = max(s.fence, old.Floor), max(s.keys.version, old.Version)
	s.Reopen(old.Time, 0)
}

// Distribute copies each key to the State that to returns for its slot, which must have inherited from s. Keys keep
// their versions and the time that they have left. Holds go with their pools, and rows with their heads. It fails if to returns nil.
func (s *State) Distribute(to func(slot int) *State) (ok bool) {
	type owner struct {
		to *State
		id uint64 // a new one, since a pool or a collection from another group may have the old
	}
	owners := map[uint64]owner{}
	move := func(id uint64, dst *State) uint64 {
		owners[id] = owner{dst, dst.takeVersion()}
		return owners[id].id
	}
	for rec := range s.liveRecords {
		if rec.keyType().Hidden() {
			continue
		}
		dst, k := to(cluster.Slot(rec.key())), rec.state()
		if dst == nil {
			return false
		}
		if k.Type == effect.Pool {
			pool := effect.PoolOf(k.Value)
			pool.ID = move(pool.ID, dst)
			k.Value = pool.Append(nil)
		}
		if head := effect.HeadOf(k.Value); k.Type.IsCollection() && head.ID != 0 {
			head.ID = move(head.ID, dst)
			k.Value = head.Append(nil)
			dst.adoptEnding(head.ID, k.Deadline, s.stopwatch)
		}
		dst.adopt(rec.key(), k, s.stopwatch)
	}
	for rec := range s.liveRecords {
		switch key := rec.key(); rec.keyType() {
		case effect.Hold:
			if pool, ok := owners[effect.PoolOfHold(key)]; ok {
				pool.to.adopt(effect.AppendHoldKey(nil, pool.id, effect.TokenOfHold(key)), rec.state(), s.stopwatch)
			}
		case effect.Row:
			part := effect.PartOfRow(key)
			if head, ok := owners[part.ID()]; ok {
				head.to.adopt(part.In(head.id).AppendKey(nil, effect.MemberOfRow(key, rec.value()).Name), rec.state(), s.stopwatch)
			}
		}
	}
	return true
}

// adoptEnding stores the ending of a collection, if that has a deadline by the given reading.
func (s *State) adoptEnding(id uint64, deadline, reading int64) {
	if deadline != 0 {
		m := effect.Ending(id, deadline+s.stopwatch-reading)
		s.adopt(effect.Endings.AppendKey(nil, m.Name), Key{Type: effect.Row, Value: effect.Endings.AppendValue(nil, m), Version: s.takeVersion()}, reading)
	}
}

func (s *State) liveRecords(yield func(record) bool) {
	for _, class := range s.keys.records.classes {
		for i := range class.len {
			if rec := record(class.at(i)); rec.liveAt(s.stopwatch) && !yield(rec) {
				return
			}
		}
	}
}

// Names yields every key that a client can see, in no order. Each is good until the next change.
func (s *State) Names(yield func([]byte) bool) {
	for rec := range s.liveRecords {
		if !rec.keyType().Hidden() && !yield(rec.key()) {
			return
		}
	}
}

func (s *State) takeVersion() uint64 {
	s.keys.version++
	return s.keys.version
}

// adopt stores a key from a State whose stopwatch has the given reading.
func (s *State) adopt(key []byte, k Key, reading int64) {
	if k.Deadline != 0 {
		k.Deadline += s.stopwatch - reading
	}
	p := s.keys.find(key, s.stopwatch)
	for s.keys.withVersion(p.hash, k.Version) != 0 { // deltas and differences name a record by these two
		k.Version = s.takeVersion()
	}
	s.keys.store(&p, key, &edit{tail: k.Value, deadline: k.Deadline, of: k.Type}, k.Version)
}
