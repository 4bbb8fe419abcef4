package message

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file holds the check by which one node confirms the reads of all its groups. See package readindex.

// A NodeCheck asks a node for the edition of its responders. It is of no group, and waits for [cluster.NodeCheckLevel].
type NodeCheck struct {
	Nonce, Number uint64

	// From [cluster.DirectReadLevel] on, it can ask for the rows that have changed since a version.
	WantsRows bool
	Have      TableVersion
}

// A TableVersion names one state of a node's table of rows.
type TableVersion struct {
	Start   uint64 // names a start of the node
	Changes uint64 // since then
}

func (v *TableVersion) fields(c *codec) {
	number(c, &v.Start)
	number(c, &v.Changes)
}

func (*NodeCheck) kind() kind { return kindNodeCheck }

func (p *NodeCheck) fields(c *codec) {
	p.name(c)
	p.rowFields(c)
}

func (p *NodeCheck) name(c *codec) {
	number(c, &p.Nonce)
	number(c, &p.Number)
}

func (p *NodeCheck) rowFields(c *codec) {
	if p.WantsRows || c.decoding && len(c.buf) > 0 {
		flag(c, &p.WantsRows)
	}
	if p.WantsRows {
		p.Have.fields(c)
	}
}

// A NodeCheckResp answers a NodeCheck.
type NodeCheckResp struct {
	NodeCheck
	Edition uint64

	// If the check wants rows:
	Version TableVersion
	Steady  time.Duration // the clock by which the node's stopwatches run
	Rows    []Row         // that have changed since Have; all, if that is of another start
}

func (*NodeCheckResp) kind() kind { return kindNodeCheckResp }

func (p *NodeCheckResp) fields(c *codec) {
	p.name(c)
	number(c, &p.Edition)
	p.rowFields(c)
	if p.WantsRows {
		p.Version.fields(c)
		number(c, &p.Steady)
		list(c, &p.Rows, (*Row).fields)
	}
}

// A Row is what a node says for its replica of one group. Replica is 0 unless it runs one that is trusted.
type Row struct {
	Group      cluster.GroupID
	Generation cluster.Generation
	Replica    cluster.ReplicaID
	Term       uint64
	Digest     uint64 // of the incarnations that the replica knows
	Lead       Lead
}

func (r *Row) fields(c *codec) {
	number(c, &r.Group)
	number(c, &r.Generation)
	number(c, &r.Replica)
	number(c, &r.Term)
	number(c, &r.Digest)
	r.Lead.fields(c)
}

// A Lead is a leader's read index, which holds if a majority of its members is still in its term. The zero value is none.
type Lead struct {
	Commit EntryID       // of the leader's own term
	Epoch  uint64        // of its members
	Reign  cluster.Reign // its own, without Last

	Offset time.Duration // of its stopwatch from the node's steady clock
	Until  int64         // the reading from which reads must wait for an entry that ends keys, or 0
}

func (l *Lead) fields(c *codec) {
	number(c, &l.Commit.Index)
	if l.Commit.Index == 0 {
		return
	}
	number(c, &l.Commit.Term)
	number(c, &l.Epoch)
	number(c, &l.Reign.Term)
	number(c, &l.Reign.First)
	number(c, &l.Reign.Fingerprint)
	number(c, &l.Offset)
	number(c, &l.Until)
}
