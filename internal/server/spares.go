package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file keeps a second copy of a group through a recovery that accepts loss.
//
// The other survivors' replicas are destroyed as soon as they hear of the new history. So each first
// writes what it has applied to a spare. A spare never votes or serves. It can only be the source of
// another such recovery, and for that it stands in for the replica: the same claims bind it.

// spareLock returns the lock under which g's spare changes.
func (s *server) spareLock(g cluster.GroupID) *sync.Mutex {
	mu, _ := s.spareLocks.LoadOrStore(g, new(sync.Mutex))
	return mu.(*sync.Mutex)
}

// orSpare returns own, the node's replica of g. If that has no state, it describes g's spare, if there is one.
func (s *server) orSpare(g cluster.GroupID, own replica.Report) replica.Report {
	if meta, ok := s.store.Spares()[g]; ok && own.Applied == 0 {
		return replica.Report{Group: g, Applied: meta.Index, LastTerm: meta.Term}
	}
	return own
}

// reportSpares adds to r the spares that stand in for replicas, and their claims.
func (s *server) reportSpares(r *placement.Report) {
	spares := s.store.Spares()
	for _, own := range r.Replicas {
		if own.Applied > 0 {
			delete(spares, own.Group)
		}
	}
	for g, meta := range spares {
		r.Spares = append(r.Spares, placement.Spare{Group: g, Term: meta.Term, Index: meta.Index})
		if c, ok := s.claims.on(s.orSpare(g, replica.Report{})); ok {
			r.Claims = append(r.Claims, c)
		}
	}
}

// keepSpare writes what own has applied to a spare, unless an earlier claim has done so.
func (s *server) keepSpare(own replica.Report) error {
	mu := s.spareLock(own.Group)
	mu.Lock()
	defer mu.Unlock()
	x := s.node.ExportApplied(own.Group)
	if x == nil {
		return nil
	}
	defer x.Close()
	if kept := s.store.Spares()[own.Group]; kept.Index >= x.At.Index {
		return nil
	}
	meta := disk.SnapshotMeta{Group: own.Group, Replica: own.Replica, Term: x.At.Term, Index: x.At.Index, Members: own.Members}
	return s.store.KeepSpare(meta, int64(own.KV.Bytes), x.Next)
}

// recoverFromSpare is [node.Node.Recover] for a node that has only a spare.
func (s *server) recoverFromSpare(c recoverCall) error {
	mu := s.spareLock(c.Group)
	mu.Lock()
	defer mu.Unlock()
	meta, ok := s.store.Spares()[c.Group]
	if !ok || meta.Index != c.Index {
		return errors.New("its spare copy is not the one that the plan was for; see 'verdict status', and try again")
	}
	state, err := s.store.LoadSpare(c.Group)
	if err != nil {
		return fmt.Errorf("its spare copy cannot be read; restart it to try that again, or run 'verdict recover' to do without: %w", err)
	}
	return s.node.RecoverFrom(c.Group, state, message.EntryID{Term: max(meta.Term, c.Term), Index: meta.Index}, c.Time, c.Latest)
}

// dropSpares removes each spare once its group can do without it.
func (s *server) dropSpares(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		for g := range s.store.Spares() {
			if err := s.dropSpare(g); err != nil {
				s.log.Warn("cannot remove a spare copy", "group", g, "err", err)
			}
		}
	}
}

func (s *server) dropSpare(g cluster.GroupID) error {
	mu := s.spareLock(g)
	if !mu.TryLock() {
		return nil
	}
	defer mu.Unlock()
	m := s.cached()
	if placement.CheckGroup(m, g) != nil {
		return nil
	}
	s.claims.mu.Lock()
	term := max(s.claims.taken[g].Term, s.store.Spares()[g].Term)
	s.claims.mu.Unlock()
	if needsSpare(m, g, s.node.Replica(g), term) {
		return nil
	}
	return s.store.DropSpare(g)
}

// needsSpare reports whether g may still depend on a spare whose history ends with term. own is the node's replica.
func needsSpare(m *cluster.Map, g cluster.GroupID, own replica.Report, term uint64) bool {
	group := m.Group(g)
	voters := group.Members.Count(func(cluster.Member) bool { return true })
	hasLater := own.Applied > 0 && own.LastTerm > term
	regrown := own.Applied == 0 && group.Term > term && voters >= min(m.Replicas, 3)
	return !hasLater && !regrown
}

// diskFailing reports whether the disk has failed or stalled, and is not merely nearly full.
func (s *server) diskFailing() bool {
	err := s.node.Trouble()
	return err != nil && !errors.Is(err, store.ErrFull)
}
