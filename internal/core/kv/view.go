package kv

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// A View is all that a command may know of its group. It cannot change anything.
type View interface {
	Order

	// Get returns key's present state. Its Value is good until the next change, and must not be modified.
	Get(key []byte) Key

	// Taken returns the bits of those seats whose keys are present.
	Taken(Seats) uint64

	// RowKeys returns the keys of the rows in r, and of those that the changes add there. They come in no order, and
	// some may be repeated or absent. They are good until the next change.
	RowKeys(r HashRange, changes *RowChanges) [][]byte

	// Held returns the sum of the holds of the pool with that ID.
	Held(pool uint64) int64

	// Version returns the latest version that has been taken.
	Version() uint64

	// Rules returns what the current entry has settled.
	Rules() Rules

	// LastCreation returns a version after which key has not been created. The keys of one bucket share it.
	LastCreation(key []byte) (bucket int, version uint64)

	// AbsentSince returns the token of a watch ever since which key has been absent, or 0.
	AbsentSince(key []byte) uint64

	// ReopenedVersion returns a version above all that were taken before the last Reopen and none since, or 0.
	ReopenedVersion() uint64

	// LargeResponses returns the bytes of the stored responses of over [command.SmallResponse].
	LargeResponses() int
}

// Rules are the clocks and limits under which an entry's commands are evaluated. See [Stamp].
type Rules struct {
	Time, Excess, Stopwatch int64

	Level          cluster.Level
	Short          room.Shortage
	Full           bool
	MarksSums      bool
	KnowsCreations bool // so an absent key has a negative version
}

// A Key is the state of a key. The zero Key is absent.
type Key struct {
	Value    []byte
	Version  uint64
	Deadline int64 // a reading of the stopwatch, or 0 for never
	Type     effect.Type
}

// Present reports whether the key exists.
func (k Key) Present() bool { return k.Version != 0 }

// TTL returns the milliseconds left at a reading of the stopwatch, at least 1, or 0 if k does not expire.
func (k Key) TTL(asOf int64) int64 { return ttl(k.Deadline, asOf) }

func ttl(deadline, asOf int64) int64 {
	if deadline == 0 {
		return 0
	}
	return max(deadline-asOf, 1)
}

// Item returns k as a read shows it. If k is absent, next is its NextVersion.
func (k Key) Item(asOf int64, next uint64, withValue bool) command.Item {
	if !k.Present() {
		return command.Item{NextVersion: next}
	}
	it := command.Item{Version: k.Version, TTL: k.TTL(asOf), Size: uint64(len(k.Value)), Type: k.Type}
	if withValue {
		it.Value = k.Value
	}
	return it
}

// After returns k as e leaves it, if e takes the given version. An Append or a Patch writes to the memory of k's value.
func (k Key) After(e effect.Effect, version uint64) Key {
	switch e.Kind {
	case effect.Put:
		return Key{Value: slices.Clip(e.Value), Version: version, Deadline: e.Deadline, Type: e.Type}
	case effect.Append:
		k.Value, k.Version = append(k.Value, e.Value...), version
	case effect.Patch:
		k.Value, k.Version = append(k.Value, padding(k.Value, &e)...), version
		copy(k.Value[e.Offset:], e.Value)
	case effect.SetDeadline:
		k.Deadline, k.Version = e.Deadline, version
	case effect.Delete:
		return Key{}
	}
	return k
}

// padding returns the zeros by which the Patch e lengthens a value.
func padding(value []byte, e *effect.Effect) []byte {
	return make([]byte, max(int(e.Offset)+len(e.Value)-len(value), 0))
}

var _ View = (*State)(nil)

// Get implements [View].
func (s *State) Get(key []byte) Key { return s.getAt(key, s.stopwatch) }

// getAt is Get at a later reading of the stopwatch.
func (s *State) getAt(key []byte, stopwatch int64) Key {
	rec := s.keys.live(key, stopwatch)
	if rec == nil {
		return Key{}
	}
	return rec.state()
}

// Rules implements [View].
func (s *State) Rules() Rules {
	return Rules{s.time, s.excess, s.stopwatch, s.level, s.short, s.full, s.marksSums, s.keys.creations.kept}
}

// LastCreation implements [View].
func (s *State) LastCreation(key []byte) (bucket int, version uint64) {
	bucket = int(hashOf(key, s.keys.salt) % creationBuckets)
	return bucket, s.keys.creations.last(bucket)
}

// AbsentSince implements [View].
func (s *State) AbsentSince(key []byte) uint64 { return s.keys.absent.keys[string(key)].since }

// ReopenedVersion implements [View].
func (s *State) ReopenedVersion() uint64 { return uint64(s.reopened) * 1000 }

// LargeResponses implements [View].
func (s *State) LargeResponses() int { return s.responses.largeBytes + s.briefResponses.largeBytes }
