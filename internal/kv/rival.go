//go:build !pebblestate

package kv

// LeastLog is the smallest log budget that suits this kind of State.
const LeastLog = 0

// Open prepares dir for states that live on disk. These do not.
func Open(dir string) error { return nil }

// Checkpoint opens the Snapshot that lets the log be cut.
func (s *State) Checkpoint() *Snapshot { return s.Snapshot() }
