package backup

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	keepEvery  = 2 * time.Second // how often the nodes are told that the backup goes on
	cutRetries = 2               // after the node that the operator chose has found no cut
)

// findCut has the nodes keep all groups as they are at one instant, until end is called. copied counts the groups that are done.
func (t *taker) findCut(ctx context.Context, copied *atomic.Int32) (end func()) {
	status := t.status.Load()
	if len(status.Groups) == 1 {
		return func() {}
	}
	return t.keepCut(ctx, copied)
}

// keepCut is findCut for any number of groups.
func (t *taker) keepCut(ctx context.Context, copied *atomic.Int32) (end func()) {
	status := t.status.Load()
	if status.Level.Old() { // its nodes cannot make one
		t.noteApart("the upgrade is not finalized")
		return func() {}
	}
	if err := t.askForCut(ctx, status); err != nil {
		t.noteApart(err.Error())
	}
	keep := func(ctx context.Context, addr string) error {
		ctx, cancel := context.WithTimeout(ctx, keepEvery)
		defer cancel()
		return t.ask(ctx, addr, "backup-keep", server.CutRequest{Cluster: status.Cluster, Copied: cluster.GroupID(copied.Load())}, new(struct{}))
	}
	keeping, stop := context.WithCancel(ctx)
	go func() {
		order := rand.Perm(len(status.Nodes))
		for i := 0; sleep.For(keeping, keepEvery); i++ {
			_ = keep(keeping, "")
			_ = keep(keeping, status.Nodes[order[i%len(order)]].Addr) // the node that the operator chose may be cut off
		}
	}()
	return func() {
		stop()
		copied.Store(int32(len(status.Groups)))
		_ = keep(ctx, "") // or the nodes soon give up by themselves
	}
}

// askForCut turns to other nodes after the first, which may not reach every leader, or may die.
func (t *taker) askForCut(ctx context.Context, status *server.Status) error {
	req := server.CutRequest{Cluster: status.Cluster}
	err := t.ask(ctx, "", "backup-cut", req, &t.cut)
	up := slices.DeleteFunc(slices.Clone(status.Nodes), func(n server.NodeStatus) bool { return !n.Up })
	order := rand.Perm(len(up))
	for i := 0; err != nil && i < cutRetries && len(up) > 0; i++ {
		if t.ask(ctx, up[order[i%len(up)]].Addr, "backup-cut", req, &t.cut) == nil {
			return nil
		}
	}
	return err
}

func (t *taker) whyApart() string {
	if why := t.apart.Load(); why != nil {
		return *why
	}
	return ""
}

// noteApart takes the reason why the groups are not all of one instant, unless it has one.
func (t *taker) noteApart(why string) { t.apart.CompareAndSwap(nil, &why) }
