package node

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// An Export copies out one group as it was at one entry, while the group goes on.
type Export struct {
	At message.EntryID

	node   *Node
	source *kv.Snapshot // touched only between turns
}

// Export opens a copy of this node's replica of g, with every write that was
// acknowledged before the call: it commits an empty write, and waits for the replica to apply it.
func (n *Node) Export(ctx context.Context, g cluster.GroupID) (*Export, error) {
	mark := &request.Request{Kind: request.Write, Group: g, Write: command.NewTxn(nil, command.ReplyOK)}
	if err := n.Do(ctx, mark); err != nil || mark.Outcome.Status != outcome.Committed {
		return nil, errors.New("the group commits nothing, so no copy is known to be current; see 'verdict status'")
	}
	x := &Export{node: n}
	for {
		n.between(func() { x.source, x.At = n.hostOf(g).Snapshot(g, mark.Outcome.Position.Index) })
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
	x := &Export{node: n}
	n.between(func() { x.source, x.At = n.hostOf(g).Snapshot(g, 1) })
	if x.source == nil {
		return nil
	}
	return x
}

// RecoverFrom is [Node.Recover] from a state that was exported, which it takes over.
func (n *Node) RecoverFrom(g cluster.GroupID, state *kv.State, last message.EntryID, now, latest int64) error {
	done := make(chan error, 1)
	if !n.loop.inbox.post(func() { n.hostOf(g).RecoverFrom(g, state, last, now, latest, func(err error) { done <- err }) }) {
		state.Close()
		return errStopping
	}
	return <-done
}

// Next returns the next chunk, as [kv.Snapshot.Next] does.
func (x *Export) Next() (chunk []byte, last bool, err error) {
	buf := make([]byte, 0, kv.ChunkSize)
	err = errors.New("the replica has been stopped or replaced")
	x.node.between(func() {
		if !x.source.Closed() {
			chunk, last = x.source.Next(buf)
			err = nil
		}
	})
	return chunk, last, err
}

// Close abandons the copy, if it has not ended.
func (x *Export) Close() { x.node.between(x.source.Close) }
