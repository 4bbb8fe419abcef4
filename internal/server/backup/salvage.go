package backup

import (
	"context"
	"fmt"
	"io"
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
		t := newTaker(ask, plan.Status, spoolsBeside(file))
		t.sealed = true
		err := t.salvage(ctx, file, plan.Lost, progress)
		if err == nil {
			err = checkStillGone(ctx, ask, gone)
		}
		if err != nil {
			return fmt.Errorf("the salvage is unfinished, so run it again: %w", err)
		}
		return nil
	})
}

// salvage copies one group at a time, since one survivor may be the chosen source of many.
func (t *taker) salvage(ctx context.Context, out io.Writer, lost []placement.LostGroup, progress Progress) error {
	status := t.status.Load()
	h := headerOf(*status)
	h.Lost, h.Ends = lost, append(status.Succeeds, h.Cluster)
	t.tie = h.Tie
	if err := writeHeader(out, h); err != nil {
		return err
	}
	copyOf := func(ctx context.Context, g int) (spool, error) {
		if i := slices.IndexFunc(lost, func(l placement.LostGroup) bool { return int(l.Group) == g }); i >= 0 {
			return t.copyLost(ctx, lost[i])
		}
		return t.follow(ctx, g)
	}
	return copyGroups(ctx, out, h.Groups, 1, copyOf, progress)
}

// copyLost turns to no other survivor if the chosen one fails, since that may have less.
func (t *taker) copyLost(ctx context.Context, lost placement.LostGroup) (spool, error) {
	if lost.Node == "" {
		return t.fill(func(out io.Writer) error { return t.writeEmpty(out, lost.Group) })
	}
	nodes := t.status.Load().Nodes
	i := slices.IndexFunc(nodes, func(n server.NodeStatus) bool { return n.Name == lost.Node })
	if i < 0 {
		return nil, fmt.Errorf("%s has left the cluster", lost.Node)
	}
	copied, err := t.copy(ctx, server.BackupRequest{Group: lost.Group, Lost: lost}, nodes[i])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", lost.Node, err)
	}
	return copied, nil
}

func (t *taker) writeEmpty(out io.Writer, g cluster.GroupID) error {
	state := kv.New(g, kv.Heap, 0)
	defer state.Close()
	source, w := state.Snapshot(), snapshot.NewWriter(out, disk.SnapshotMeta{Group: g, Replica: t.tie})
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
