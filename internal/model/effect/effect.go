// Package effect defines the changes that a write can make to a group's keys. An
// effect has no condition and cannot fail, so applying one needs no knowledge of commands.
package effect

// An Effect is one change to one key.
type Effect struct {
	Kind   Kind
	Type   Type   // Put
	Offset uint32 // Patch
	Key    []byte
	Value  []byte // Put, Append, Patch, or a message

	// Deadline is the reading of the group's stopwatch at which the key expires after a Put
	// or a SetDeadline, or 0 for never. It is after the present reading.
	Deadline int64
}

// Kind is the kind of an Effect.
type Kind uint8

// The kinds of Effect. See [Kind.NeedsKey].
const (
	Put         Kind = iota + 1 // replace the key, or create it
	Append                      // lengthen its value
	SetDeadline                 // change only when it expires
	Delete
	TakeToken   // take a version that no key has, to mark an instant for watches; it has no key
	WatchAbsent // remember that the key is absent at the instant of the last token
	Expire      // the key's deadline has come; no write makes this effect, and it is only reported
	Patch       // overwrite its value from Offset on, after zeros if it is shorter; the log never holds this effect

	// From level 12. The key is a channel and the value a message, which only the feed is given.
	Publish
	ShardPublish // on a channel of SPUBLISH, which has names of its own
)

// IsMessage reports whether an effect of kind k is a Publish or a ShardPublish.
func (k Kind) IsMessage() bool { return k >= Publish }

// TakesVersion reports whether an effect of kind k takes the group's next version.
func (k Kind) TakesVersion() bool {
	return k == Put || k == Append || k == SetDeadline || k == TakeToken || k == Patch
}

// KeepsValue reports whether an effect of kind k leaves its key with some or all of its value.
func (k Kind) KeepsValue() bool { return k == Append || k == SetDeadline || k == Patch }

// NeedsKey reports whether an effect of kind k is only for a key that is present.
func (k Kind) NeedsKey() bool { return k.KeepsValue() || k == Delete }

// ChangesKey reports whether an effect of kind k changes its key.
func (k Kind) ChangesKey() bool { return k != TakeToken && k != WatchAbsent && !k.IsMessage() }

// A Type says what a key's value is. Only commands interpret it.
type Type uint8

// The types of key. Snapshots hold these numbers.
const (
	String Type = iota
	Pool
	Hold        // of a pool; see pool.go
	DeletedPool // a note that a pool's holds are to be freed

	// From level 11; see collection.go.
	Row // a member of a collection
	Hash
	Set
	SortedSet
	ListType
	Stream
)

var typeNames = [...]string{
	String: "string", Pool: "pool", Hold: "hold", DeletedPool: "deleted pool",
	Row: "row", Hash: "hash", Set: "set", SortedSet: "zset", ListType: "list", Stream: "stream",
}

func (t Type) String() string {
	if !t.Known() { // at a proxy of an earlier release than its nodes
		return "unknown"
	}
	return typeNames[t]
}

// Known reports whether t is one of this release's types.
func (t Type) Known() bool { return int(t) < len(typeNames) }

// IsCollection reports whether a key of type t is the head of a collection.
func (t Type) IsCollection() bool { return t >= Hash }

// Ranked reports whether commands choose the order of the members of a collection of type t.
func (t Type) Ranked() bool { return t >= SortedSet }

// Hidden reports whether keys of type t are [Reserved], and so are no keys to a client.
func (t Type) Hidden() bool { return Hold <= t && t <= Row }

// A List is the effects of one write, in the order in which they are applied.
type List []Effect
