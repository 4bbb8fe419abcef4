package kv

// A View reads a group's keys, and cannot change them.
type View interface {
	// Get returns key's present state. Its Value is good until the next change, and must not be modified.
	Get(key []byte) (k Key, present bool)

	// Stopwatch returns the clock by which keys expire, in milliseconds.
	Stopwatch() int64
}

// A Key is the state of a key that is present.
type Key struct {
	Value    []byte
	Version  uint64
	Deadline int64 // a reading of the stopwatch, or 0 for never
}

var _ View = (*State)(nil)

// Get implements [View].
func (s *State) Get(key []byte) (k Key, present bool) {
	p := s.keys.find(key, s.stopwatch)
	return Key{Value: p.value(), Version: p.version(), Deadline: p.deadline()}, p.live != nil
}
