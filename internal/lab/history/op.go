package history

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// An Op is one command that a client sent, and what came back.
type Op struct {
	Form Form
	ID   ID     // zero for Plain
	Term uint64 // the TERM of FailFast (zero without one) or of Fate

	// Args is the data command as Redis would spell it, with its words in upper
	// case and without REQ: {"SET", "seat", Value(token), "NX", "PX", "500"}.
	// For Fate and Cancel it is the key alone. See also [Multi], [Script] and [Changes].
	Args []string

	Node string // who was asked; empty if a library chose

	// Conn numbers an ordinary connection within its recorder, from 1, and Seq
	// rises along it. Conn is zero where no order is promised, as in the Go client.
	Conn, Seq uint32

	Call, Return int64 // see Now; for NoAnswer, Return is when the client gave up
	Final        bool  // a read made after every write had been settled

	// Held is the longest part of a Library call in which a write had been sent, and had no verdict.
	// It is nil if that is not known, which stands for the whole call.
	Held *Part

	Answer   Answer
	Reason   string   // of NotApplied and Unknown; the text of Failed
	Position Position // of Committed; zero for Plain, which is not told

	// Result is the command's usual reply, if the answer is Committed or Served.
	// An array is flattened: MGET has an item a key, and GETV has value, version
	// and milliseconds to live (-1 for ever), or Nil alone.
	Result []Item
}

// A Part is some of the time of an [Op], counted from its call.
type Part struct{ From, Until time.Duration }

// IsRead tells a read from a write, and from a question about one.
func (op *Op) IsRead() bool {
	if op.Form != Plain || len(op.Args) == 0 {
		return false
	}
	switch op.Args[0] {
	case "GET", "MGET", "EXISTS", "TTL", "PTTL", "STRLEN", "GETV", "POOL", "SEATMAP", "SEATSLEFT", "CHANGES", CollectionRead:
		return true
	}
	return false
}

// A Form is the way in which a command was sent.
type Form uint8

const (
	Plain      Form = iota // a read, or a write without REQ
	Resendable             // REQ id
	FailFast               // REQ id FAILFAST [TERM t]
	Library                // one call of the Go client, however many attempts it made
	Fate                   // one ID of FATE key TERM t
	Cancel                 // CANCEL key id
)

func (f Form) String() string {
	return name(f, "plain", "REQ", "FAILFAST", "library", "FATE", "CANCEL")
}

// An Answer is the kind of reply that a command got.
type Answer uint8

const (
	NoAnswer   Answer = iota // the connection was lost, or the client gave up
	Committed                // also a plain write's usual reply
	NotApplied               // safe to retry
	Unknown                  // said by a node, also as the error UNKNOWN
	Open                     // FATE's "open"
	Served                   // a read's reply
	Refused                  // the error REFUSED
	Expired                  // the error EXPIRED
	Reused                   // the error IDREUSED
	Failed                   // any other error; it says nothing about the write
)

func (a Answer) String() string {
	return name(a, "no-answer", "committed", "not-applied", "unknown", "open",
		"served", "REFUSED", "EXPIRED", "IDREUSED", "failed")
}

func name[T ~uint8](v T, names ...string) string {
	if int(v) < len(names) {
		return names[v]
	}
	return strconv.Itoa(int(v))
}

// An ID is a request ID: a UUIDv7.
type ID [16]byte

func (id ID) String() string {
	h := hex.EncodeToString(id[:])
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}

// A Position is a write's place in its group's log.
type Position struct {
	Group  uint32 `json:"group"`
	Offset uint32 `json:"offset"`
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
}

func (p Position) String() string {
	return fmt.Sprintf("g%d/t%d/%d.%d", p.Group, p.Term, p.Index, p.Offset)
}

// An Item is one element of a result. In a write's result, OK may be recorded
// as Int(1) and Nil as Int(0).
type Item struct {
	Type Type
	Int  int64
	Text string
}

// A Type is the type of an Item.
type Type uint8

const (
	NilType Type = iota
	IntType
	BulkType
	ErrorType
)

// Nil is the reply for an absent key, or for a SET that lost.
func Nil() Item { return Item{} }

// Int is an integer reply.
func Int(n int64) Item { return Item{Type: IntType, Int: n} }

// Won is the result of any conditional write; Won(true) also stands for OK.
func Won(won bool) Item {
	if won {
		return Int(1)
	}
	return Int(0)
}

// Bulk is a value that was read. It applies [Value].
func Bulk(value []byte) Item { return Item{Type: BulkType, Text: Value(value)} }

// Error is the result of a committed write that failed, such as INCR of a word.
func Error(text string) Item { return Item{Type: ErrorType, Text: text} }

func (it Item) String() string {
	switch it.Type {
	case IntType:
		return strconv.FormatInt(it.Int, 10)
	case BulkType:
		return Quote(it.Text)
	case ErrorType:
		return "error(" + it.Text + ")"
	}
	return "nil"
}

// String renders the operation on one line. Such lines sort by time of call.
func (op *Op) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s +%v", Clock(op.Call), time.Duration(op.Return-op.Call).Round(time.Microsecond))
	if op.Node != "" {
		fmt.Fprintf(&b, " %s", op.Node)
	}
	if op.Conn != 0 {
		fmt.Fprintf(&b, " conn %d#%d", op.Conn, op.Seq)
	}
	if op.Form != Plain {
		fmt.Fprintf(&b, " %v %v", op.Form, op.ID)
	}
	if op.Term != 0 {
		fmt.Fprintf(&b, " TERM %d", op.Term)
	}
	for _, arg := range op.Args {
		b.WriteString(" " + Quote(arg))
	}
	fmt.Fprintf(&b, " -> %v", op.Answer)
	if op.Reason != "" {
		fmt.Fprintf(&b, " (%s)", op.Reason)
	}
	if op.Position != (Position{}) {
		fmt.Fprintf(&b, " %v", op.Position)
	}
	if len(op.Result) > 0 {
		fmt.Fprintf(&b, " %v", op.Result)
	}
	if h := op.Held; h != nil {
		fmt.Fprintf(&b, " held from +%v until +%v", h.From.Round(time.Microsecond), h.Until.Round(time.Microsecond))
	}
	if op.Final {
		b.WriteString(" final")
	}
	return b.String()
}

// Clock renders a time of a history, in UTC.
func Clock(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000000") }
