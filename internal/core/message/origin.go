package message

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file holds what passes between a request's origin, the node that the
// client sent it to, and a replica. An origin numbers its requests with serials,
// and names its own start with a random Stream, so that no reply meant for an
// earlier start can match.

// A Probe asks for a Status.
type Probe struct {
	Wall   int64 // the sender's clock, or 0
	Steady int64 // its clock that cannot be set, in milliseconds
}

func (*Probe) kind() kind { return kindProbe }

func (p *Probe) fields(c *codec) {
	number(c, &p.Wall)
	number(c, &p.Steady)
}

// Undecided asks a replica to keep the ID floor from passing a write that still waits at its origin.
type Undecided struct {
	Oldest      int64 // the date of its ID, or 0
	OldestBrief int64 // the same among the brief IDs, which the mark may pass much sooner
}

func (*Undecided) kind() kind { return kindUndecided }

func (u *Undecided) fields(c *codec) {
	number(c, &u.Oldest)
	number(c, &u.OldestBrief)
}

// A Status is what a node knows of a group.
type Status struct {
	Members cluster.Members
	Term    uint64
	Leader  cluster.NodeID // of Term; 0 if the sender has none
	Silence time.Duration  // since the sender last heard from Leader

	Time        int64 // group time; 0 if the sender cannot tell
	AppliedTime int64 // the time of the last entry that the sender has applied
	Narrowing   int64 // of the lead of IDs, after that entry
	Floor       int64 // the ID floor
	Echo        int64 // the Wall of the Probe that this answers, or 0

	SteadyEcho int64 // the Steady of that Probe, if Echo is not 0

	Live  bool // the sender is in touch with a leader, or with a majority of the voters
	Reply bool // this answers a message, so the way to the sender works too

	// CancelBacklog answers an [Undecided]. The group is too busy to be sure of holding the floor for that write.
	CancelBacklog bool
}

func (*Status) kind() kind { return kindStatus }

func (s *Status) fields(c *codec) {
	members(c, &s.Members)
	number(c, &s.Term)
	number(c, &s.Leader)
	number(c, &s.Silence)
	number(c, &s.Time)
	number(c, &s.AppliedTime)
	number(c, &s.Floor)
	number(c, &s.Echo)
	number(c, &s.SteadyEcho)
	flag(c, &s.Live)
	flag(c, &s.Reply)
	flagAndNumber(c, &s.CancelBacklog, &s.Narrowing)
}

// A MembersRequest asks a replica for its group's members, as a linearizable read.
type MembersRequest struct {
	Nonce       uint64
	Incarnation uint64 // the sender's; if it is not 0, a majority must store it before the reply
}

func (*MembersRequest) kind() kind { return kindMembersRequest }

func (r *MembersRequest) fields(c *codec) {
	number(c, &r.Nonce)
	number(c, &r.Incarnation)
}

// A MembersReply holds members that were current after its request arrived.
type MembersReply struct {
	MembersRequest
	Members cluster.Members

	// The leader is a hint. Without it, the node's first request would have to connect to every member.
	Term   uint64
	Leader cluster.NodeID
}

func (*MembersReply) kind() kind { return kindMembersReply }

func (r *MembersReply) fields(c *codec) {
	r.MembersRequest.fields(c)
	members(c, &r.Members)
	number(c, &r.Term)
	number(c, &r.Leader)
}

// A Forward carries proposals to the leader of Term, the only term in which
// they can take effect.
type Forward struct {
	Stream uint64
	Term   uint64

	// Prev is the serial of the undecided proposal sent before these in Term,
	// or 0. The leader takes none of these unless it has taken that one.
	Prev      uint64
	Proposals []Proposal // in order of serial

	Urgent bool // it is small, and goes in the control lane

	// The stream's proposals up to serial Due may wait at the leader for DueIn at most.
	Due   uint64
	DueIn time.Duration
}

// A Proposal is one write in a Forward.
type Proposal struct {
	Serial uint64
	ID     outcome.ID
	Write  command.Write
	Room   int32  // the most bytes that the Transcript of its Answer may have
	Since  uint64 // no attempt under ID was made before this term; 0 if the caller has not said

	// Deadline, if not 0, is the last time, by the leader's monotonic clock, at which it may append the write.
	Deadline time.Duration
}

func (*Forward) kind() kind { return kindForward }

func (f *Forward) fields(c *codec) {
	number(c, &f.Stream)
	number(c, &f.Term)
	number(c, &f.Prev)
	list(c, &f.Proposals, func(p *Proposal, c *codec) {
		number(c, &p.Serial)
		fixed(c, p.ID[:])
		blob(c, &p.Write)
		number(c, &p.Room)
		number(c, &p.Since)
		number(c, &p.Deadline)
		c.require(!c.decoding || p.Write.Valid())
	})
	flag(c, &f.Urgent)
	if f.Due != 0 || c.decoding && len(c.buf) > 0 {
		number(c, &f.Due)
		number(c, &f.DueIn)
	}
}

// A Receipt says that the stream's proposals up to Serial are in the leader's
// log, the last of them at Index. It promises nothing about their fate.
type Receipt struct {
	Stream, Term, Serial, Index uint64

	// Urgent sends it in the control lane. Behind the leader's entries it could
	// come so late that the origin would send much again.
	Urgent bool
}

func (*Receipt) kind() kind { return kindReceipt }

func (r *Receipt) fields(c *codec) {
	number(c, &r.Stream)
	number(c, &r.Term)
	number(c, &r.Serial)
	number(c, &r.Index)
	flag(c, &r.Urgent)
}

// A Question asks what became of attempts that were fenced to Term.
type Question struct {
	Stream   uint64
	Term     uint64
	Subjects []Subject

	Urgent bool // it is small, and goes in the control lane, as do its answers
}

// A Subject is one attempt in a Question.
type Subject struct {
	Serial uint64
	ID     outcome.ID
	Hash   command.Hash
	Room   int32  // as in a Proposal
	Since  uint64 // likewise

	Sequence bool // it is the origin's own sequence; see [Answer.Preempted]
}

func (*Question) kind() kind { return kindQuestion }

func (q *Question) fields(c *codec) {
	number(c, &q.Stream)
	number(c, &q.Term)
	list(c, &q.Subjects, func(s *Subject, c *codec) {
		number(c, &s.Serial)
		fixed(c, s.ID[:])
		number(c, &s.Hash)
		number(c, &s.Room)
		number(c, &s.Since)
		flag(c, &s.Sequence)
	})
	flag(c, &q.Urgent)
}

// Answers carries outcomes, for a Forward or a Question of Term.
type Answers struct {
	Stream uint64
	Term   uint64
	List   []Answer

	AppliedTime int64      // the time of an entry that the sender has applied, or 0
	Narrowing   int64      // of the lead of IDs, after that entry
	Grant       flow.Grant // from the leader of Term, or zero

	// MayRefuse says that an attempt which seems open may have been refused without an outcome. Only its write can tell.
	MayRefuse bool

	Urgent bool // as the Question was
}

// An Answer is the outcome of one serial.
type Answer struct {
	Serial     uint64
	Outcome    outcome.Outcome
	Transcript command.Transcript // of a sequence, or else the body of the reply; left out if it has no room

	// Preempted goes with a sequence that lacks its transcript. The ID that one of
	// its parts derives from the sequence's had been used before, as by a CANCEL.
	Preempted bool
}

func (*Answers) kind() kind { return kindAnswers }

func (as *Answers) fields(c *codec) {
	number(c, &as.Stream)
	number(c, &as.Term)
	number(c, &as.AppliedTime)
	number(c, &as.Grant.Allowance)
	number(c, &as.Grant.Span)
	flagAndNumber(c, &as.MayRefuse, &as.Narrowing)
	list(c, &as.List, func(a *Answer, c *codec) {
		o := &a.Outcome
		number(c, &a.Serial)
		number(c, &o.Status)
		number(c, &o.Reason)
		number(c, &o.Position.Group)
		number(c, &o.Position.Term)
		number(c, &o.Position.Index)
		number(c, &o.Position.Offset)
		head(c, &o.Result)
		blob(c, &a.Transcript)
		flag(c, &a.Preempted)
	})
	flag(c, &as.Urgent)
}

// A Read asks a replica to answer queries, in order, once it is sure to be current.
type Read struct {
	Stream, Serial uint64
	Queries        Pack
}

func (*Read) kind() kind { return kindRead }

func (r *Read) fields(c *codec) {
	number(c, &r.Stream)
	number(c, &r.Serial)
	blob(c, &r.Queries)
	if c.decoding {
		for q := range r.Queries.All() {
			c.require(command.Query(q).Valid())
		}
	}
}

// A ReadReply holds the items for the first few of a Read's queries, usually all.
type ReadReply struct {
	Stream, Serial uint64
	Index          uint64 // of the last entry in the state that was read
	Items          Pack

	// More says that the items for the next queries follow, before anything else
	// can happen. Only within a node can that be so.
	More bool

	// Given says that the receiver may keep Items. That too is only so within a node.
	Given bool

	// Pieces, if not 0, names the pieces in which the items have been sent instead.
	Pieces uint64
}

func (*ReadReply) kind() kind { return kindReadReply }

func (r *ReadReply) fields(c *codec) {
	number(c, &r.Stream)
	number(c, &r.Serial)
	number(c, &r.Index)
	blob(c, &r.Items)
	number(c, &r.Pieces)
}

// maxReplySize is more than any reply has: one query's items, and those of the queries before it.
const maxReplySize = 2 * command.MaxReply

// A ReadPiece is some of the items of a reply that is too large for one turn. The ReadReply follows the last.
type ReadPiece struct {
	Stream, Serial uint64
	Reply          uint64 // names the reply; a batch that is repeated may get two
	Offset, Size   uint32 // of Data in the items, and of all of them
	Data           []byte
}

func (*ReadPiece) kind() kind { return kindReadPiece }

func (p *ReadPiece) fields(c *codec) {
	number(c, &p.Stream)
	number(c, &p.Serial)
	number(c, &p.Reply)
	number(c, &p.Offset)
	number(c, &p.Size)
	blob(c, &p.Data)
	c.require(p.Size <= maxReplySize && int(p.Offset)+len(p.Data) <= int(p.Size))
}

// ReplyWaits answers a Read that is held up by a large reply: its own, or one that must leave first.
type ReplyWaits struct {
	Stream, Serial uint64
	Reply          uint64 // names the large reply
}

func (*ReplyWaits) kind() kind { return kindReplyWaits }

func (w *ReplyWaits) fields(c *codec) {
	number(c, &w.Stream)
	number(c, &w.Serial)
	number(c, &w.Reply)
}

// A Pack is a list of byte strings in one buffer, each after its uint32 length.
type Pack []byte

// With adds the string that fill appends.
func (p Pack) With(fill func([]byte) []byte) Pack {
	start := len(p)
	p = fill(append(p, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(p[start:], uint32(len(p)-start-4))
	return p
}

// Cut splits p after n strings, or at its end.
func (p Pack) Cut(n int) (first, rest Pack) {
	end := 0
	for s := range p.All() {
		end += 4 + len(s)
		if n == 1 {
			return p[:end], p[end:]
		}
		n--
	}
	return p, nil
}

// All yields the strings, up to the first that is cut short.
func (p Pack) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := p; len(rest) >= 4; {
			end := 4 + uint64(binary.LittleEndian.Uint32(rest))
			if end > uint64(len(rest)) || !yield(rest[4:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
