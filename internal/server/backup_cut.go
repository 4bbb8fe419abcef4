package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file finds a cut: for each group, the entry at which its log ended at one and the same instant. A backup of the states at
// those entries has no write without all those that came before it, in any group. So it tears no cart, nor any protocol of a user's.
// Package archive has the argument. A backup's cut differs in that the replicas keep their states at it.

const (
	cutAttempts = 20
	cutPatience = 5 * time.Second // after which no further attempt begins
)

var errPauseEnded = errors.New("the leaders did not all answer within their pause")

// A CutRequest is the argument of the verbs backup-cut and backup-keep.
type CutRequest struct {
	Cluster string          `json:"cluster"`
	Copied  cluster.GroupID `json:"copied,omitempty"` // for backup-keep: the groups below this one are no longer needed
}

func (b *backupSource) mapFor(req CutRequest) (*cluster.Map, error) {
	m := b.cached()
	if req.Cluster != m.Cluster {
		return nil, fmt.Errorf("this node is not in cluster %q", req.Cluster)
	}
	return m, nil
}

// findCut returns a cut, at which the replicas keep their states for as long as keepCut is repeated.
func (b *backupSource) findCut(ctx context.Context, req CutRequest) (node.Tails, error) {
	// The first pause allows for two round trips of the slowest network that the election timeout suits. Starved nodes need more.
	pause, longest := b.electionTimeout()/4, 4*b.electionTimeout()
	for attempt, began := 1, time.Now(); ; attempt++ {
		m, err := b.mapFor(req)
		if err != nil {
			return nil, err
		}
		cut, err := b.tryCut(ctx, m, pause)
		if err == errPauseEnded && pause < longest && sleep.For(ctx, pause) {
			pause *= 2
			continue
		}
		if err == nil || attempt >= cutAttempts || time.Since(began) > cutPatience || !sleep.For(ctx, b.electionTimeout()) {
			return cut, err
		}
	}
}

func (b *backupSource) tryCut(ctx context.Context, m *cluster.Map, pause time.Duration) (node.Tails, error) {
	// This round opens the connections, and finds the nodes that are silent, so that the pause waits for neither.
	held, _ := each(m.Nodes, func(n cluster.Node) (node.Tails, error) { return b.askTails(ctx, n, "resume", node.Tails{}) })
	if len(archive.Latest(held)) < len(m.Groups) {
		return nil, errors.New("some group has no leader that this node can reach")
	}
	var leaders, holders []int
	for i := range held {
		if len(archive.Latest(held[i:i+1])) > 0 {
			leaders = append(leaders, i)
		}
		if len(held[i]) > 0 {
			holders = append(holders, i)
		}
	}

	before, _ := each(leaders, func(i int) (node.Tails, error) { return b.askTails(ctx, m.Nodes[i], "pause", pause) })
	cut := archive.Latest(before)
	after, _ := each(holders, func(i int) (node.Tails, error) {
		for g := range held[i] {
			held[i][g] = cut[g]
		}
		return b.askTails(ctx, m.Nodes[i], "resume", held[i])
	})
	if archive.Unmoved(len(m.Groups), before, after) == nil {
		return nil, errPauseEnded
	}

	ctx, cancel := context.WithTimeout(ctx, 5*askTimeout)
	defer cancel()
	confirmed, _ := each(slices.Collect(maps.Keys(cut)), func(g cluster.GroupID) (bool, error) { return b.node.CommitsIn(ctx, g, cut[g].Term), nil })
	if slices.Contains(confirmed, false) {
		return nil, errors.New("some group has changed its leader, or commits nothing")
	}
	return cut, nil
}

func (b *backupSource) askTails(ctx context.Context, n cluster.Node, step string, arg any) (node.Tails, error) {
	return callKept[node.Tails](ctx, b.calls, n, "cut-"+step, arg)
}

func (b *backupSource) pause(_ context.Context, d time.Duration) (node.Tails, error) {
	b.watchCuts(exportIdle)
	return b.node.Pause(d), nil
}

func (b *backupSource) resume(_ context.Context, keep node.Tails) (node.Tails, error) {
	b.watchCuts(exportIdle)
	return b.node.Resume(keep), nil
}

// keepCut tells every node that the backup goes on, and how far it is.
func (b *backupSource) keepCut(ctx context.Context, req CutRequest) (none, error) {
	m, err := b.mapFor(req)
	if err == nil {
		each(m.Nodes, func(n cluster.Node) (node.Tails, error) { return b.askTails(ctx, n, "keep", req) })
	}
	return none{}, err
}

func (b *backupSource) keepOwnCuts(_ context.Context, req CutRequest) (none, error) {
	b.node.DropCuts(req.Copied)
	if int(req.Copied) < len(b.cached().Groups) {
		b.watchCuts(exportIdle)
	} else {
		b.watchCuts(0)
	}
	return none{}, nil
}

// A cutWatch frees the states that a node keeps for a backup, if that is abandoned or they grow too large.
type cutWatch struct {
	mu    sync.Mutex
	until time.Time
	timer *time.Timer
}

const cutWatchEvery = 100 * time.Millisecond

// watchCuts lets the node keep its states for d more.
func (b *backupSource) watchCuts(d time.Duration) {
	w := &b.cutWatch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.until = time.Now().Add(d)
	if w.timer != nil {
		return
	}
	w.timer = time.AfterFunc(cutWatchEvery, func() {
		b.node.LimitCuts(int64(b.allowance().plan) / 8)
		w.mu.Lock()
		defer w.mu.Unlock()
		if time.Now().Before(w.until) {
			w.timer.Reset(cutWatchEvery)
			return
		}
		b.node.DropCuts(cluster.PlacementGroup)
		w.timer = nil
	})
}
