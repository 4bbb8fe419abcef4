package message

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file holds the messages by which a replica catches up:
//
//	leader   ── Behind ──►  receiver
//	source   ◄── Fetch ───  receiver
//	source   ── Chunk… ──►  receiver
//	source   ─ ChunksWait ► receiver
//	source   ◄─ ChunkAck…   receiver

// Behind tells replica To that its leader sends it no entries for now, and that it is to fetch them.
type Behind struct {
	To         cluster.ReplicaID
	Term       uint64
	Target     uint64            // a committed index that To must reach
	Source     cluster.ReplicaID // the member to ask first
	SourceNode cluster.NodeID    // where that is, which To may not know
	Urgent     bool              // the group cannot commit without To
	Bytes      int64             // of the leader's keys and outcomes
}

func (*Behind) kind() kind { return kindBehind }

func (b *Behind) fields(c *codec) {
	number(c, &b.To)
	number(c, &b.Term)
	number(c, &b.Target)
	number(c, &b.Source)
	number(c, &b.SourceNode)
	flag(c, &b.Urgent)
	number(c, &b.Bytes)
}

// A Fetch asks replica To for what it has applied after an index.
type Fetch struct {
	From, To cluster.ReplicaID
	Request  uint64 // the chunks repeat it
	Term     uint64
	After    uint64 // From's commit index

	// How far From's state has come, or zero if it wants no difference.
	BaseIndex, BaseVersion uint64

	Urgent bool

	Follows Fingerprinted // the entry at After
	Reign   cluster.Reign // as in [Raft]
}

func (*Fetch) kind() kind { return kindFetch }

func (f *Fetch) fields(c *codec) {
	number(c, &f.From)
	number(c, &f.To)
	number(c, &f.Request)
	number(c, &f.Term)
	number(c, &f.After)
	number(c, &f.BaseIndex)
	number(c, &f.BaseVersion)
	flag(c, &f.Urgent)
	if f.Follows != (Fingerprinted{}) || f.Reign.Term != 0 || c.decoding && len(c.buf) > 0 {
		f.Follows.fields(c)
	}
	reignFields(c, &f.Reign)
}

// A Form is what the chunks of a transfer hold.
type Form uint8

// The forms.
const (
	Refusal    Form = iota // nothing: the source cannot serve the request, or no longer
	Entries                // committed entries
	Snapshot               // the chunks of a snapshot
	Difference             // the same, less what the receiver's state holds
)

// A Chunk is one part of the answer to a Fetch.
type Chunk struct {
	Request  uint64
	Transfer uint64 // names the answer; a request that is repeated may get two
	Form     Form

	// Meta describes the snapshot, or has the index before Entries. Its Replica is the receiver.
	Meta disk.SnapshotMeta

	Seq     uint64 // from 0
	Last    bool
	Data    []byte
	Entries []*raftpb.Entry
}

func (*Chunk) kind() kind { return kindChunk }

func (k *Chunk) fields(c *codec) {
	number(c, &k.Request)
	number(c, &k.Transfer)
	number(c, &k.Form)
	c.require(k.Form <= Difference)
	number(c, &k.Meta.Group)
	number(c, &k.Meta.Replica)
	number(c, &k.Meta.Term)
	number(c, &k.Meta.Index)
	members(c, &k.Meta.Members)
	number(c, &k.Seq)
	flag(c, &k.Last)
	blob(c, &k.Data)
	entries(c, &k.Entries, k.Meta.Index)
}

// ChunksWait says that the answer to a Fetch is held up by the source's bulk lane, so the receiver is not to give up.
type ChunksWait struct{ Request uint64 }

func (*ChunksWait) kind() kind        { return kindChunksWait }
func (w *ChunksWait) fields(c *codec) { number(c, &w.Request) }

// A ChunkAck says how far a transfer has come.
type ChunkAck struct {
	Transfer uint64
	Received uint64 // so many chunks need not be sent again
	Taken    uint64 // so many have been dealt with
	Urgent   bool
	Done     bool // the receiver needs no more
}

func (*ChunkAck) kind() kind { return kindChunkAck }

func (a *ChunkAck) fields(c *codec) {
	number(c, &a.Transfer)
	number(c, &a.Received)
	number(c, &a.Taken)
	flag(c, &a.Urgent)
	flag(c, &a.Done)
}
