// Package effect defines the changes that a write can make to a group's keys. An
// effect has no condition and cannot fail, so applying one needs no knowledge of commands.
package effect

// An Effect is one change to one key.
type Effect struct {
	Kind Kind
	Key  []byte

	// The value after a Put is the first Keep bytes of the value before it, and then Tail.
	Keep int
	Tail []byte

	// Deadline is the reading of the group's stopwatch at which the key expires
	// after a Put or a SetDeadline, or 0 for never.
	Deadline int64
}

// Kind is the kind of an Effect.
type Kind uint8

// Put and SetDeadline give the key a new version.
const (
	Put Kind = iota + 1
	Delete
	SetDeadline
)

// A List is the effects of one write, in the order in which they are applied.
type List []Effect
