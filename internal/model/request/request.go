// Package request defines the unit of work that a connection hands to a node.
package request

import (
	"github.com/tallyhoe/verdict/internal/model/flow"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A Request is one write, read or question for one group. From when it is
// submitted until its Owner is told, it belongs to the node; afterwards the
// node keeps nothing of it, so it and its buffers may be used again.
//
// Of the requests that one source submits for one group, one call after another, the
// writes take effect in order, and so do the reads. Reads and writes are not
// ordered against each other: for that, wait for the earlier to finish, or make
// them the parts of a [Sequence].
type Request struct {
	Kind  Kind
	Slot  int16 // on which it keeps its connection's order, or NoSlot
	Group cluster.GroupID
	Owner Owner

	// Source names the connection that it came on, or is 0.
	Source int64

	ID       outcome.ID    // Write, Fate; a Write that has none is given one
	Write    command.Write // Write
	FailFast bool          // Write: make one attempt only
	Credited bool          // Write: it counts against a credit that its client keeps
	Term     uint64        // Write with FailFast: the fence, or 0 for any one term. Fate: the term asked about
	Since    uint64        // Write: a term that the caller knew before the first attempt under ID, or 0
	CaughtBy uint64        // Write: a term at whose election it probably waited unread in its connection, EndlessTerm if that is not known yet, or 0
	Query    command.Query // Read
	Joined   int32         // Read: how many commands share the query, besides the first
	Parts    []*Request    // Write, if it is a sequence
	Lease    lease.Lease   // Write, if its client cannot cancel it

	Overtakes bool // Write: it is a cancellation that has no order to keep
	Proxied   bool // Write: its sender takes a refusal as true of this attempt alone

	Waited time.Duration // of its timeout; only a proxy heeds it, and updates it if the response is yet to be fetched
	Queued time.Duration // Write, Fate: for how long the node had held its command, behind others of its source. A proxy notes here how long those took to be served
	Came   time.Duration // Write, Fate: the node notes here when it got the request, by its running time

	Outcome    outcome.Outcome // Write, Fate
	RetryAfter time.Duration   // a hint that goes with NotApplied
	Rejected   error           // a node has answered the proxy with this error, and executed nothing
	Items      command.Items   // Read; the memory that it already has is used again
	Refused    bool            // Read: no replica could confirm that it is current
	Resent     bool            // Write: the node has answered it with the outcome of an earlier attempt
	Late       bool            // Write: it was not applied, and its lease had ended
	Skipped    bool            // a part: its sequence ended before it, so it has had no effect and may be submitted again

	// Response is the body of the write's reply, if that has one, and must not be
	// changed. It is left out if it is larger than ResponseRoom.
	ResponseRoom int32
	Response     []byte
}

// NoSlot is the Slot of a request that has no one slot, or no order to keep.
const NoSlot = -1

// Plain reports whether r is a write whose client, on this connection, waits for its usual reply and for no verdict. It may have an ID, from ONCE.
func (r *Request) Plain() bool { return r.Lease.Held() && !r.Proxied }

// Reason returns what to tell people of why r has the outcome o.
func (r *Request) Reason(o outcome.Outcome) outcome.Reason {
	if r.Late {
		return outcome.Late
	}
	return o.Reason
}

// LacksResponse reports whether r's outcome has a response that was left out. See [Fetch].
func (r *Request) LacksResponse() bool {
	return int64(len(r.Response)) < r.Outcome.Result.BodySize()
}

// Reply returns the reply of a committed write that does not lack its response.
func (r *Request) Reply() value.Value { return value.Value{Head: r.Outcome.Result, Body: r.Response} }

// Fetch returns the question whose answer has the response that r lacks. It
// starts with r's outcome, by which any replica can find that response.
func Fetch(r *Request, owner Owner) *Request {
	return &Request{
		Kind: Fate, Group: r.Group, Owner: owner, Source: r.Source, ID: r.ID, Term: EndlessTerm,
		Outcome: r.Outcome, ResponseRoom: int32(r.Outcome.Result.N),
	}
}

// Withdrawal returns the request that has the node finish the writes and questions that source has
// submitted for g, soon and as unknown. The source must submit no more, and tell nobody of those outcomes.
func Withdrawal(g cluster.GroupID, source int64) *Request {
	return &Request{Kind: Withdraw, Group: g, Source: source, Owner: nobody{}}
}

type nobody struct{}

func (nobody) Finished(*Request) {}

// Commands returns how many commands r stands for, if it is no sequence.
func (r *Request) Commands() int { return 1 + int(r.Joined) }

// Cost returns the work in r, as package flow counts it.
func (r *Request) Cost() int {
	switch {
	case r.Kind != Write:
		return int(r.Joined) + flow.ReadCost(len(r.Query))
	case len(r.Write) > 0 && r.Write.Kind() == command.Sequence:
		return flow.WriteCost(int(r.Write.Width()), len(r.Write))
	}
	return flow.WriteCost(1, len(r.Write))
}

// Sequence returns the request that has parts take effect in order, in one round.
// They are reads of keys and writes without Since, for one group. Only a proxy gives it FailFast ones. Each is
// finished as if it had been submitted itself, and the sequence never is.
func Sequence(parts []*Request) *Request {
	size := 0
	for _, p := range parts {
		size += len(p.Write) + len(p.Query) + len(p.ID)
	}
	w := command.NewSequence(make([]byte, 0, size))
	var oldest lease.Lease
	for _, p := range parts {
		w = w.WithPart(command.Part{ID: p.ID, Write: p.Write, Query: p.Query})
		if !oldest.Held() || p.Lease.Held() && p.Lease.Sent < oldest.Sent {
			oldest = p.Lease
		}
	}
	return &Request{Kind: Write, Group: parts[0].Group, Source: parts[0].Source, Write: w, Parts: parts, Lease: oldest,
		Queued: parts[len(parts)-1].Queued, CaughtBy: parts[len(parts)-1].CaughtBy, ResponseRoom: transcriptRoom(parts)}
}

// transcriptRoom returns a size that the transcript of parts cannot exceed.
func transcriptRoom(parts []*Request) int32 {
	items := 0
	for _, part := range parts {
		if part.Kind == Read {
			items = min(items+part.Query.Limit(), command.MaxItems)
		}
	}
	return int32(items + len(parts)*command.PartOverhead)
}

// GiveResponses gives the parts that a sequence has performed the responses that its transcript holds.
// A fetch would take another round, and fail if the group were lost just then.
func GiveResponses(performed []*Request, t command.Transcript) {
	var owed []*Request
	for _, part := range performed {
		var o outcome.Outcome
		if part.Kind == Read {
			_, t = t.CutItems()
		} else {
			o, t = t.CutOutcome()
		}
		if o.Result.BodySize() > 0 {
			owed = append(owed, part)
		}
	}
	for _, part := range owed {
		var response []byte
		response, t = t.CutResponse()
		if len(response) > 0 && len(response) <= int(part.ResponseRoom) {
			part.Response = slices.Clone(response)
		}
	}
}

// Expect prefetches what a loop over requests will need, given two of those that
// it has yet to come to: far itself, and the contents of near, which was far earlier.
func Expect(near, far *Request) {
	prefetch.Object(far)
	if near.Kind == Read {
		prefetch.Bytes(near.Query)
	} else {
		prefetch.Bytes(near.Write)
	}
}

// EndlessTerm is a term that never closes. Asked about it, a group tells what its
// log holds, and concludes nothing from an ID's absence.
const EndlessTerm = math.MaxInt64

// Kind is the kind of a Request.
type Kind uint8

// The kinds of Request. CANCEL and membership changes are writes.
const (
	Write Kind = iota + 1
	Read
	Fate
	Withdraw // see [Withdrawal]
)

// An Owner waits for requests.
type Owner interface {
	// Finished is called exactly once for each request, on a goroutine that
	// serves many groups. It must not block.
	Finished(*Request)
}
