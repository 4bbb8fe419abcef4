package node

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Tails has the last entry of some groups' logs.
type Tails = archive.Tails

func (n *Node) eachDataReplica(f func(cluster.GroupID, *replica.Replica)) {
	n.each(func(s *shard) { s.host.EachDataReplica(f) })
}

// Pause keeps this node's leaders from proposing for d, and returns where their logs end. They keep their states as of those entries.
func (n *Node) Pause(d time.Duration) Tails {
	tails := Tails{}
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) {
		tails[g] = r.LeaderTail()
		r.Pause(d)
		r.Cut().Keep(tails[g])
	})
	return tails
}

// Resume ends a pause, and returns where the leaders' logs ended then. A group that the node only follows has zero.
// Each replica keeps its state as of its entry in keep, if there is one, and none that it kept before.
func (n *Node) Resume(keep Tails) Tails {
	tails := Tails{}
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) {
		tails[g] = r.LeaderTail()
		r.Pause(0)
		r.Cut().Keep(keep[g])
	})
	return tails
}

// DropCuts frees the states that are kept for the groups below end.
func (n *Node) DropCuts(end cluster.GroupID) {
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) {
		if g < end {
			r.Cut().Keep(message.EntryID{})
		}
	})
}

// LimitCuts frees kept states until they take at most so many bytes. Followers' go first, since their leaders have them too.
func (n *Node) LimitCuts(bytes int64) {
	for _, leaders := range []bool{true, false} {
		n.eachDataReplica(func(_ cluster.GroupID, r *replica.Replica) {
			switch size := r.Cut().Bytes(); {
			case leaders != (r.LeaderTail().Index != 0):
			case size > bytes:
				r.Cut().Keep(message.EntryID{})
			default:
				bytes -= size
			}
		})
	}
}

// ExportCut opens the state that this node's replica of g has kept as of at.
func (n *Node) ExportCut(ctx context.Context, g cluster.GroupID, at message.EntryID) (*Export, error) {
	x := &Export{At: at, node: n, group: g}
	for {
		later := false
		n.between(g, func(h *host.Host) {
			h.EachDataReplica(func(id cluster.GroupID, r *replica.Replica) {
				if id == g {
					x.source, later = r.Cut().Take(at)
				}
			})
		})
		if x.source != nil {
			return x, nil
		}
		if !later || !sleep.For(ctx, n.electionTimeout()/20) {
			return nil, errors.New("this node has not kept the group as it was when the backup began")
		}
	}
}

// CommitsIn reports whether g commits a new entry in term.
func (n *Node) CommitsIn(ctx context.Context, g cluster.GroupID, term uint64) bool {
	o := n.write(ctx, g, command.NewTxn(nil, command.ReplyOK))
	return o.Status == outcome.Committed && o.Position.Term == term
}
