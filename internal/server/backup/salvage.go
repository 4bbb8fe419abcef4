package backup

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// Salvage is [Take] for a cluster that has lost majorities, and ends that cluster for good. gone names the nodes
// that do not answer. It changes no survivor's keys, so it can be run any number of times.
func Salvage(ctx context.Context, ask Ask, path string, gone []string, progress Progress) error {
	return create(path, func(file *os.File) error {
		var plan server.Salvageable
		if err := ask(ctx, "", "salvage", server.SalvageRequest{Gone: gone}, &plan); err != nil {
			return err
		}
		t := taker{ask: ask, out: &fileSink{File: file}, status: plan.Status, failures: map[string]int{}, sealed: true}
		err := t.salvage(ctx, plan.Lost, progress)
		if err == nil {
			err = checkStillGone(ctx, ask, gone)
		}
		if err != nil {
			return fmt.Errorf("the salvage is unfinished, so run it again: %w", err)
		}
		return nil
	})
}

func (t *taker) salvage(ctx context.Context, lost []placement.LostGroup, progress Progress) error {
	h := headerOf(t.status)
	h.Lost, h.Ends = lost, append(t.status.Succeeds, h.Cluster)
	if err := writeHeader(t.out, h); err != nil {
		return err
	}
	for g := range h.Groups {
		var err error
		if i := slices.IndexFunc(lost, func(l placement.LostGroup) bool { return int(l.Group) == g }); i >= 0 {
			err = t.copyLost(ctx, lost[i])
		} else {
			err = t.follow(ctx, g)
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", g, err)
		}
		progress(g+1, h.Groups)
	}
	return nil
}

// copyLost turns to no other survivor if the chosen one fails, since that may have less.
func (t *taker) copyLost(ctx context.Context, lost placement.LostGroup) error {
	if lost.Node == "" {
		return t.writeEmpty(lost.Group)
	}
	i := slices.IndexFunc(t.status.Nodes, func(n server.NodeStatus) bool { return n.Name == lost.Node })
	if i < 0 {
		return fmt.Errorf("%s has left the cluster", lost.Node)
	}
	if err := t.copy(ctx, server.BackupRequest{Group: lost.Group, Lost: lost}, t.status.Nodes[i]); err != nil {
		return fmt.Errorf("%s: %w", lost.Node, err)
	}
	return nil
}

func (t *taker) writeEmpty(g cluster.GroupID) error {
	state := kv.New(g, kv.Heap, 0)
	defer state.Close()
	source, w := state.Snapshot(), snapshot.NewWriter(t.out, disk.SnapshotMeta{Group: g})
	for !source.Closed() {
		chunk, _ := source.Next(nil)
		if err := w.Write(chunk); err != nil {
			return err
		}
	}
	return w.Close()
}

// checkStillGone fails if a node has come back during the copy, or could have unseen. It may have writes that the copy lacks.
func checkStillGone(ctx context.Context, ask Ask, gone []string) error {
	var status server.Status
	if err := ask(ctx, "", "status", nil, &status); err != nil {
		return err
	}
	for _, n := range status.Nodes {
		switch {
		case !slices.Contains(gone, n.Name):
		case n.Up || n.Unreachable:
			return fmt.Errorf("%s has come back, so leave it out of --gone", n.Name)
		case n.Unresolved:
			return fmt.Errorf("%s may have come back, since the look-up of its name now fails; mend the name service", n.Name)
		}
	}
	return nil
}
