// Package message defines what nodes say to each other about a group, and how
// it is encoded. Any message may be lost, delayed, reordered or duplicated.
//
// A frame is a run of messages:
//
//	kind | length | group | generation | from | to | via | then | incarnations | the body's fields, in order
//
// Numbers are varints, and lists and byte strings start with their length. Incarnations are one byte, which
// says whether a digest of 8 bytes follows, and a list after that, or whether the last digest is repeated.
//
// A later release may add kinds, and fields at the end of a body, which this one skips and
// does not relay. Whatever must not be skipped has to wait for its [cluster.Level].
// After a message of a kind that may be skipped, a frame must give the digest anew.
package message

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Message is a Body on its way from one node to another.
type Message struct {
	Group cluster.GroupID
	From  cluster.NodeID
	Route
	Body Body

	// Generation is the latest of the group that the sender knows of. A node acts on no message of an earlier one than its own.
	Generation cluster.Generation

	// Between replicas, Digest stands for the incarnations that the sender knows, its own
	// included. Incarnations is that list itself, or nil if the receiver is known to have it.
	Digest       uint64
	Incarnations cluster.Incarnations

	// Bypass sends it in the bulk lane, past a long queue in the data lane. It is not encoded.
	Bypass bool
}

// A Route leads to a node, directly or through one or two others.
type Route struct {
	To   cluster.NodeID
	Via  cluster.NodeID // 0 if direct
	Then cluster.NodeID // the relay after Via, or 0
}

// Direct returns the route straight to node.
func Direct(node cluster.NodeID) Route { return Route{To: node} }

// Back returns the route for a reply to m.
func (m *Message) Back() Route {
	if m.Then != 0 {
		return Route{To: m.From, Via: m.Then, Then: m.Via}
	}
	return Route{To: m.From, Via: m.Via}
}

// NextHop returns the node to which self must hand m.
func (m *Message) NextHop(self cluster.NodeID) cluster.NodeID {
	switch {
	case m.Via == 0 || m.Then == self:
		return m.To
	case m.Via == self:
		return cmp.Or(m.Then, m.To)
	}
	return m.Via
}

// A Body is a pointer to one of this package's message types.
type Body interface {
	kind() kind
	fields(*codec)
}

type kind uint8

const (
	kindRaft kind = iota
	kindStanding
	kindAdmit
	kindLeaderCheck
	kindLeaderCheckResp
	kindIndexRequest
	kindIndexReply
	kindChunk
	kindChunkAck
	kindProbe
	kindStatus
	kindForward
	kindReceipt
	kindQuestion
	kindAnswers
	kindRead
	kindReadReply
	kindTail
	kindRecount
	kindReaffirm
	kindMembersRequest
	kindMembersReply
	kindPing
	kindPong
	kindBehind
	kindFetch
	kindChunksWait
	kindReadPiece
	kindReplyWaits
	kindUndecided
	kindRenewal
	kindRenewed
	kindIntroduction
	kindFeedRequest
	kindFeedReply
	kindDiffers
	kindMayPause
	kindNodeCheck
	kindNodeCheckResp
	kinds
)

// A Lane is a queue between two nodes. Messages never wait behind those of
// another lane.
type Lane uint8

// The lanes, from the most urgent.
const (
	Control Lane = iota // small messages that keep a group alive
	Data                // entries, requests and answers
	Bulk                // snapshots, old entries, and what bypasses the data lane
	Lanes
)

var table = [kinds]struct {
	lane Lane
	make func() Body
}{
	kindRaft:            {Control, func() Body { return new(Raft) }},
	kindStanding:        {Control, func() Body { return new(Standing) }},
	kindAdmit:           {Control, func() Body { return new(Admit) }},
	kindLeaderCheck:     {Data, func() Body { return new(LeaderCheck) }}, // to share a frame with the entries of its turn
	kindLeaderCheckResp: {Control, func() Body { return new(LeaderCheckResp) }},
	kindNodeCheck:       {Data, func() Body { return new(NodeCheck) }},
	kindNodeCheckResp:   {Control, func() Body { return new(NodeCheckResp) }},
	kindIndexRequest:    {Control, func() Body { return new(IndexRequest) }},
	kindIndexReply:      {Control, func() Body { return new(IndexReply) }},
	kindChunk:           {Bulk, func() Body { return new(Chunk) }},
	kindChunkAck:        {Control, func() Body { return new(ChunkAck) }},
	kindChunksWait:      {Control, func() Body { return new(ChunksWait) }},
	kindBehind:          {Control, func() Body { return new(Behind) }},
	kindFetch:           {Control, func() Body { return new(Fetch) }},
	kindProbe:           {Control, func() Body { return new(Probe) }},
	kindStatus:          {Control, func() Body { return new(Status) }},
	kindForward:         {Data, func() Body { return new(Forward) }},
	kindReceipt:         {Data, func() Body { return new(Receipt) }},
	kindQuestion:        {Data, func() Body { return new(Question) }},
	kindAnswers:         {Data, func() Body { return new(Answers) }},
	kindRead:            {Data, func() Body { return new(Read) }},
	kindReadReply:       {Data, func() Body { return new(ReadReply) }},
	kindReadPiece:       {Data, func() Body { return new(ReadPiece) }},
	kindReplyWaits:      {Control, func() Body { return new(ReplyWaits) }},
	kindIntroduction:    {Control, func() Body { return new(Introduction) }},
	kindUndecided:       {Control, func() Body { return new(Undecided) }},
	kindRenewal:         {Control, func() Body { return new(Renewal) }},
	kindRenewed:         {Control, func() Body { return new(Renewed) }},
	kindTail:            {Data, func() Body { return new(Tail) }},
	kindRecount:         {Control, func() Body { return new(Recount) }},
	kindReaffirm:        {Control, func() Body { return new(Reaffirm) }},
	kindMembersRequest:  {Control, func() Body { return new(MembersRequest) }},
	kindMembersReply:    {Control, func() Body { return new(MembersReply) }},
	kindFeedRequest:     {Control, func() Body { return new(FeedRequest) }},
	kindFeedReply:       {Bulk, func() Body { return new(FeedReply) }},
	kindDiffers:         {Control, func() Body { return new(Differs) }},
	kindPing:            {Control, func() Body { return new(Ping) }},
	kindMayPause:        {Control, func() Body { return new(MayPause) }},
	kindPong:            {Control, func() Body { return new(Pong) }},
}

// Lane returns the lane that m travels in.
func (m *Message) Lane() Lane {
	if m.Bypass {
		return Bulk
	}
	switch body := m.Body.(type) {
	case *Raft:
		if body.isAppend() {
			return Data
		}
	case *Receipt:
		if body.Urgent {
			return Control
		}
	case *Forward:
		if body.Urgent {
			return Control
		}
	case *Question:
		if body.Urgent {
			return Control
		}
	case *Answers:
		if body.Urgent {
			return Control
		}
	case *Ping:
		return body.Lane
	case *Pong:
		return body.Lane
	}
	return table[m.Body.kind()].lane
}

// Heartbeat reports whether m is a leader's heartbeat, or the reply to one.
func (m *Message) Heartbeat() bool {
	r, ok := m.Body.(*Raft)
	return ok && (r.Msg.GetType() == raftpb.MsgHeartbeat || r.Msg.GetType() == raftpb.MsgHeartbeatResp)
}

// Routine reports whether m is one that load sends in every round, and that the next of its kind makes needless.
func (m *Message) Routine() bool {
	switch body := m.Body.(type) {
	case *Raft:
		return body.Msg.GetType() == raftpb.MsgAppResp && !body.Msg.GetReject()
	case *IndexRequest, *IndexReply, *LeaderCheckResp, *NodeCheckResp:
		return true
	}
	return false
}
