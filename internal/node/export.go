package node

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// An Export copies out one group as it was at one entry, while the group goes on.
type Export struct {
	At      message.EntryID
	Members cluster.Members // as of At; only [Node.Export] and [Node.ExportSealed] give them

	node   *Node
	group  cluster.GroupID
	source *kv.Snapshot // touched only between that group's turns
	own    *kv.State    // unless a replica has it

	buffers, chunks [][]byte // empty; copied and not yet returned
	ended           bool     // the last chunk has been copied
}

// Export opens a copy of this node's replica of g, with every write that was
// acknowledged before the call: it commits an empty write, and waits for the replica to apply it.
func (n *Node) Export(ctx context.Context, g cluster.GroupID) (*Export, error) {
	o := n.write(ctx, g, command.NewTxn(nil, command.ReplyOK))
	if o.Status != outcome.Committed {
		return nil, errors.New("the group commits nothing, so no copy is known to be current; see 'verdict status'")
	}
	n.Commits(ctx, g) // a follower of an idle group would hear of the first commit only with the next heartbeat
	return n.exportFrom(ctx, g, o.Position.Index)
}

// ExportSealed seals g, though it may be sealed already, and opens a copy that has the seal.
func (n *Node) ExportSealed(ctx context.Context, g cluster.GroupID) (*Export, error) {
	o := n.write(ctx, g, command.NewSeal())
	if o.Status != outcome.Committed {
		return nil, errors.New("the group has stopped committing; see 'verdict status'")
	}
	return n.exportFrom(ctx, g, o.Position.Index)
}

// Seal proposes a [command.Seal] to g, and reports whether that is known to be committed.
func (n *Node) Seal(ctx context.Context, g cluster.GroupID) bool {
	return n.write(ctx, g, command.NewSeal()).Status == outcome.Committed
}

// Commits reports whether g commits an entry, which changes no key. Unlike a read, that works in a sealed group.
func (n *Node) Commits(ctx context.Context, g cluster.GroupID) bool {
	o := n.write(ctx, g, command.NewTxn(nil, command.ReplyOK))
	return o.Status == outcome.Committed || o.Reason == outcome.Sealed
}

// write returns the outcome of w, which is zero if ctx ends first. It waits out
// a lack of room for brief outcomes, which ends by itself as those grow old.
func (n *Node) write(ctx context.Context, g cluster.GroupID, w command.Write) outcome.Outcome {
	for {
		r := &request.Request{Kind: request.Write, Group: g, Write: w}
		_ = n.Do(ctx, r)
		if r.Outcome.Reason != outcome.NoRoom || !sleep.For(ctx, roomInterval/2) {
			return r.Outcome
		}
	}
}

// Freeze is [host.Host.Freeze] for each of groups. To make it last, give them in [Config] at every later start.
func (n *Node) Freeze(groups []cluster.GroupID) {
	n.each(func(s *shard) {
		for _, g := range groups {
			if n.shardFor(g) == s {
				s.host.Freeze(g)
			}
		}
	})
}

// exportFrom waits until this node's replica of g has applied index.
func (n *Node) exportFrom(ctx context.Context, g cluster.GroupID, index uint64) (*Export, error) {
	x := &Export{node: n, group: g}
	for {
		n.between(g, func(h *host.Host) {
			x.source, x.At = h.Snapshot(g, index)
			x.Members = h.Replica(g).Members
		})
		if x.source != nil {
			return x, nil
		}
		select {
		case <-time.After(n.electionTimeout() / 20):
		case <-ctx.Done():
			return nil, errors.New("this node has no current replica of the group")
		}
	}
}

// ExportApplied opens a copy of what this node's replica of g has applied, which may not be current. It returns nil if that is nothing.
func (n *Node) ExportApplied(g cluster.GroupID) *Export {
	x := &Export{node: n, group: g}
	n.between(g, func(h *host.Host) { x.source, x.At = h.Snapshot(g, 1) })
	if x.source == nil {
		return nil
	}
	return x
}

// ExportState opens a copy of a state that no replica holds, and takes the state over.
func (n *Node) ExportState(state *kv.State, at message.EntryID) *Export {
	return &Export{At: at, node: n, source: state.Snapshot(), own: state}
}

// A turn copies up to so many chunks, for up to so long. On a busy node, turns are milliseconds apart.
const (
	chunksInTurn = 4
	exportSlice  = 500 * time.Microsecond
)

// Next returns the next chunk, as [kv.Snapshot.Next] does.
func (x *Export) Next() (chunk []byte, last bool, err error) {
	if len(x.chunks) == 0 {
		for len(x.buffers) < chunksInTurn {
			x.buffers = append(x.buffers, make([]byte, 0, kv.ChunkSize))
		}
		x.node.between(x.group, x.copyChunks)
	}
	if len(x.chunks) == 0 {
		return nil, false, errors.New("the replica has been stopped or replaced")
	}
	chunk, x.chunks = x.chunks[0], x.chunks[1:]
	return chunk, x.ended && len(x.chunks) == 0, nil
}

func (x *Export) copyChunks(*host.Host) {
	for began := time.Now(); len(x.buffers) > 0 && !x.source.Closed(); {
		var chunk []byte
		chunk, x.ended = x.source.Next(x.buffers[0])
		x.chunks, x.buffers = append(x.chunks, chunk), x.buffers[1:]
		if time.Since(began) >= exportSlice {
			return
		}
	}
}

// Close abandons the copy, if it has not ended.
func (x *Export) Close() {
	x.node.between(x.group, func(*host.Host) { x.source.Close() })
	if x.own != nil {
		x.own.Close()
	}
}
