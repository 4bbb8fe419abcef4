// Package command defines what a group can be asked to do, in the encoding
// that travels from a connection through the log to the state machine.
package command

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Limits on what a client may send.
const (
	MaxKey   = 1 << 10
	MaxValue = 1 << 20
	MaxBytes = 4 << 20 // a whole command
	MaxKeys  = 1 << 10
	MaxWords = 16 * MaxKeys // of a command: enough for a TXN with the most conditions and effects
	MaxTTL   = 1 << 62      // milliseconds; it keeps deadlines far from overflow
)

// A Write is an encoded command that goes through the log:
//
//	Txn       kind | reply | step…         step = op | len key | len value | varint n
//	General   kind | call                  see [Call]
//	Void      kind | reason | [uint64 hash of the write that it replaces]
//	Change    kind | change op | uint32 node | [uint32 node that a promotion replaces]
//	Seal      kind | 0
//	Sequence  kind | uint16 count | part…  see sequence.go
//	Decided, DecidedParts                  see decided.go
//	Multi, Watch                           see multi.go
//
// A Txn is the compact form of the hot commands: conditions, then effects that all happen if
// every condition holds. The accessors assume a Write that is [Write.Valid].
type Write []byte

// Kind is the kind of a Write.
type Kind uint8

// The kinds of Write.
const (
	Txn          Kind = iota + 1
	Void              // make the request ID unusable, unless it already has an outcome
	Change            // alter the group's members
	Sequence          // perform reads and writes in order
	Multi             // perform reads and writes at one position
	Watch             // mark an instant, for a later Multi
	Seal              // refuse all later reads and writes
	General           // any command of the table in package syntax
	Decided           // the effects and reply of a write that the leader has evaluated
	DecidedParts      // a Sequence whose parts may be Decided
)

// Reply says how a Txn's result is formed.
type Reply uint8

// The forms of result.
const (
	ReplyOK   Reply = iota + 1 // OK, or Nil if a condition failed
	ReplyFlag                  // 1, or 0 if a condition failed
	ReplySum                   // the sum of what the effects yield, or 0 if a condition failed
)

// A Step is one condition or effect of a Txn.
type Step struct {
	Op    Op
	Key   []byte
	Value []byte
	N     int64
}

// Op is the operation of a Step.
type Op uint8

// Conditions come before effects. If an effect fails, or a Reserve or a Claim yields 0, the whole Txn changes nothing.
const (
	IfAbsent  Op = iota + 1
	IfPresent    //
	IfEqual      // the key holds Value
	IfVersion    // the key has version N; if N is 0 it is absent, and if negative it has been since before version -N

	Set     // store Value for N milliseconds, Forever or KeepTTL; yields 1
	Delete  // yields 1 if the key was present
	Add     // add N to a decimal integer; yields the sum
	Append  // append Value; yields the new length
	Expire  // expire in N milliseconds, or now if N <= 0; yields 1 if the key was present
	Persist // yields 1 if the key had a time to live

	IfUnequal // the key is absent, or holds another value than Value
	IfAtLeast // the key holds an integer of at least N; an absent key counts as 0
	IfAtMost  // likewise

	Reserve   // hold N units of a pool, as the [Reservation] in Value says; yields 1, or 0 if there are too few
	Claim     // sell the units that the token in Value holds; yields their number
	Unreserve // return them; likewise
)

// Special times to live for Set.
const (
	Forever = 0
	KeepTTL = -1
)

// Known reports whether op is one of this release's operations.
func (op Op) Known() bool { return IfAbsent <= op && op <= Unreserve }

// IsCondition reports whether op tests a key rather than changes it.
func (op Op) IsCondition() bool { return op < Set || IfUnequal <= op && op <= IfAtMost }

// NewTxn starts a Txn in buf's memory. Add its steps with [Write.With].
func NewTxn(buf []byte, reply Reply) Write { return append(buf[:0], byte(Txn), byte(reply)) }

// With appends a step to a Txn.
func (w Write) With(s Step) Write {
	w = append(w, byte(s.Op))
	w = appendBytes(w, s.Key)
	w = appendBytes(w, s.Value)
	return binary.AppendVarint(w, s.N)
}

// NewVoid returns the Write that voids its request ID for the given reason.
func NewVoid(why outcome.Reason) Write { return Write{byte(Void), byte(why)} }

// Cancellation returns the Void that can go in w's place. It has w's hash, so an ID that belongs to another command still shows as reused.
func (w Write) Cancellation() Write {
	return binary.LittleEndian.AppendUint64(append(make(Write, 0, 10), byte(Void), byte(outcome.Cancelled)), uint64(w.Hash()))
}

// ChangeOp is a single step of membership change.
type ChangeOp uint8

// A replica moves by these three, in this order.
const (
	AddLearner ChangeOp = iota + 1
	Promote
	Remove
)

var changeNames = []string{AddLearner: "add-learner", Promote: "promote", Remove: "remove"}

func (op ChangeOp) String() string { return changeNames[op] }

// ChangeNamed returns the ChangeOp of that name, or 0.
func ChangeNamed(name string) ChangeOp { return ChangeOp(max(0, slices.Index(changeNames, name))) }

// NewChange returns the Write that applies op to the group's replica on node.
func NewChange(op ChangeOp, node cluster.NodeID) Write {
	return binary.LittleEndian.AppendUint32(Write{byte(Change), byte(op)}, uint32(node))
}

// NewSwap returns the Change that promotes the learner on node in place of the voter on
// replaced: see [cluster.Swap]. The group's leader then removes that voter by itself.
func NewSwap(node, replaced cluster.NodeID) Write {
	return binary.LittleEndian.AppendUint32(NewChange(Promote, node), uint32(replaced))
}

// The lengths of a Change.
const (
	changeSize = 6
	swapSize   = 10
)

// Kind returns w's kind.
func (w Write) Kind() Kind { return Kind(w[0]) }

// Reply returns how a Txn's result is formed.
func (w Write) Reply() Reply { return Reply(w[1]) }

// Reason returns a Void's reason.
func (w Write) Reason() outcome.Reason { return outcome.Reason(w[1]) }

// Change returns a Change's operation and subject.
func (w Write) Change() (ChangeOp, cluster.NodeID) {
	return ChangeOp(w[1]), cluster.NodeID(binary.LittleEndian.Uint32(w[2:]))
}

// Replaces returns the node whose voter a Change swaps out, or 0.
func (w Write) Replaces() cluster.NodeID {
	if len(w) != swapSize {
		return 0
	}
	return cluster.NodeID(binary.LittleEndian.Uint32(w[changeSize:]))
}

// Steps yields a Txn's steps. Their keys and values point into w.
func (w Write) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for rest := []byte(w[2:]); len(rest) > 0; {
			op := Op(rest[0])
			var key, value []byte
			key, rest = cutValid(rest[1:])
			value, rest = cutValid(rest)
			n, size := binary.Varint(rest)
			rest = rest[size:]
			if !yield(Step{op, key, value, n}) {
				return
			}
		}
	}
}

// A Hash tells two commands under one request ID apart. Zero matches any command.
type Hash uint64

// Hash returns w's hash. A Void from [NewVoid] is about whatever command has its ID, so its
// hash is zero; no other is. A Multi's leaves out the watches, which differ
// when it is sent again on another connection.
func (w Write) Hash() Hash {
	switch w.Kind() {
	case Void:
		if len(w) == 2 {
			return 0
		}
		return Hash(binary.LittleEndian.Uint64(w[2:]))
	case Decided, DecidedParts:
		return Hash(binary.LittleEndian.Uint64(w[1:]))
	case Multi:
		_, queue := w.Multi()
		return Hash(xxh3.HashSeed(queue, uint64(Multi)) | 1)
	}
	return Hash(xxh3.Hash(w) | 1)
}

// Valid reports whether w is well formed and within the limits.
func (w Write) Valid() bool {
	if len(w) < 2 {
		return false
	}
	switch w.Kind() {
	case Txn:
		return ReplyOK <= w.Reply() && w.Reply() <= ReplySum && validSteps(w[2:])
	case General:
		return w.Call().valid()
	case Void:
		return (len(w) == 2 || len(w) == 10) && outcome.Cancelled <= w.Reason() && w.Reason() <= outcome.ChangeUnsafe
	case Change:
		isSwap := w.Replaces() != 0 && ChangeOp(w[1]) == Promote
		return isSwap || w.isPair() || len(w) == changeSize && AddLearner <= ChangeOp(w[1]) && ChangeOp(w[1]) <= Remove
	case Sequence:
		return w.validSequence()
	case Multi:
		return w.validMulti()
	case Watch:
		return w.validWatch()
	case Seal:
		return len(w) == 2 && w[1] == 0
	}
	return false
}

func validSteps(b []byte) bool {
	effects := 0
	for len(b) > 0 {
		s, rest, ok := cutStep(b)
		if !ok || !s.Op.Known() || len(s.Key) > MaxKey || len(s.Value) > MaxValue || !s.validOperands() {
			return false
		}
		if !s.Op.IsCondition() {
			effects++
		} else if effects > 0 {
			return false
		}
		b = rest
	}
	return true
}

func cutStep(b []byte) (s Step, rest []byte, ok bool) {
	s.Op = Op(b[0])
	s.Key, rest, ok = cutBytes(b[1:])
	if !ok {
		return s, nil, false
	}
	s.Value, rest, ok = cutBytes(rest)
	if !ok {
		return s, nil, false
	}
	var n int
	s.N, n = binary.Varint(rest)
	if n <= 0 {
		return s, nil, false
	}
	return s, rest[n:], true
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func cutBytes(b []byte) (field, rest []byte, ok bool) {
	if len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		end := 1 + int(b[0])
		return b[1:end:end], b[end:], true
	}
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:size:size], b[n+int(size):], true
}

// cutValid is cutBytes for a write that has been checked. Most fields have a size of one byte.
func cutValid(b []byte) (field, rest []byte) {
	size, at := int(b[0]&0x7f), 1
	for ; b[at-1] >= 0x80; at++ {
		size |= int(b[at]&0x7f) << (7 * at)
	}
	return b[at : at+size : at+size], b[at+size:]
}
