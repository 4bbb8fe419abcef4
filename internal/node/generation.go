package node

import (
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file moves replicas between the hosts and the disk when a group changes its generation.
// Its functions wait for the disk. Calls for one group must not overlap.

// Retiring lists the groups whose replicas are of an ended generation, and wait for [Node.RetireReplica].
func (n *Node) Retiring() (groups []cluster.GroupID) {
	n.each(func(s *shard) { groups = s.host.Retiring(groups) })
	slices.Sort(groups)
	return groups
}

// errSetAside keeps a replica halted, and so keeps the log that it has set aside, which a tombstone would release.
var errSetAside = errors.New("it could not read the group's files at its last start; mend the disk and restart it, or empty its folder")

// RetireReplica moves g's replica to a file, if its generation has ended.
func (n *Node) RetireReplica(g cluster.GroupID) error {
	var halted *replica.HaltedCopy
	n.between(g, func(h *host.Host) { halted = h.CopyHalted(g) })
	if halted == nil {
		return nil
	}
	var x *Export
	if halted.State != nil {
		x = &Export{node: n, group: g, source: halted.State}
		defer x.Close()
	}
	if n.store.MayComeBack(g) {
		return errSetAside
	}
	if x != nil {
		if err := n.store.KeepRetired(halted.Meta, halted.Bytes, x.Next, halted.Unapplied); err != nil {
			return err
		}
	}
	n.between(g, func(h *host.Host) { h.Release(g) })
	return nil
}

// Vacate retires g's replica for an unfinished generation that has been committed.
// It returns once no start on this disk can run a replica of an earlier one.
func (n *Node) Vacate(g cluster.GroupID, generation cluster.Generation) error {
	n.between(g, func(h *host.Host) { h.Learn(g, generation) })
	if err := n.RetireReplica(g); err != nil {
		return err
	}
	err := errStopping
	n.between(g, func(h *host.Host) { err = h.CheckVacant(g, generation) })
	if err != nil {
		return err
	}
	return errors.Join(n.store.Sync(), n.store.CheckMounts())
}

// Bootstrap durably makes a replica of state, which it takes over. The replica runs once the unfinished generation is published.
func (n *Node) Bootstrap(generation cluster.Generation, meta disk.SnapshotMeta, state *kv.State) error {
	err := errStopping
	n.between(meta.Group, func(h *host.Host) { err = h.Reserve(meta.Group, generation, meta.Replica) })
	if err != nil {
		state.Close()
		return err
	}
	bootstrapped, err := n.store.Bootstrap(meta, state)
	if err != nil {
		state.Close()
	}
	bootstrapped.Group = meta.Group
	n.between(meta.Group, func(h *host.Host) { h.Bootstrap(bootstrapped.Saved, bootstrapped.KV) })
	return err
}
