package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// This file makes a running member of a process that has a record, or has just been given one.

// enter returns once the node runs as a member.
func (s *server) enter(ctx context.Context) error {
	s.keeper.mu.Lock()
	if s.cached() != nil && !s.isMember() {
		defer s.keeper.mu.Unlock()
		return s.resume()
	}
	s.keeper.mu.Unlock()
	return s.joiner.awaitAdmission(ctx)
}

// admit makes an empty node the member that the map lists under its name. If the
// founding plan names its folder, it founds its replicas. Otherwise the
// map must name its folder, and any replicas that it has start blank, and rejoin.
func (s *server) admit(a admission) error {
	m, c := a.Map, a.FoundingPlan
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	r := *s.record.Load()
	self, listed := m.Named(s.cfg.Name)
	founder := c != nil && c.Folders[s.cfg.Name] == r.Folder
	switch {
	case r.Map != nil && r.Map.Cluster == m.Cluster:
		return nil
	case r.Map != nil:
		return fmt.Errorf("%s already belongs to cluster %s", r.Name, r.Map.Cluster)
	case !listed:
		return fmt.Errorf("%s is not a founder of this cluster; start it with --join and --cluster instead", s.cfg.Name)
	case !founder && self.Folder != r.Folder:
		return fmt.Errorf("cluster %s lists another folder as %s, so this one is no founder; with --join and --cluster, it joins once its groups serve without it", m.Cluster, s.cfg.Name)
	case s.stopping.Load():
		return fmt.Errorf("%s is stopping", s.cfg.Name)
	}
	if err := m.CurrentLevel().Check(); err != nil {
		return err
	}
	if err := s.store.CheckMounts(); err != nil { // the folder that is there now may not be empty
		err = fmt.Errorf("%s has stopped, so start it again: %w", s.cfg.Name, err)
		s.fail(err)
		return err
	}
	r.Name, r.Self, r.Restoring = self.Name, self.ID, false
	r.setMap(m, nil)
	if founder {
		r.FoundingPlan, r.Bootstrapping = c, true
	} else {
		r.Incarnation = self.Incarnation
	}
	err := s.keeper.setRecord(r)
	if err == nil {
		err = s.resume()
	}
	if err != nil {
		s.fail(err)
	}
	return err
}

// resume starts the node that the record describes. The caller holds mu.
func (s *server) resume() error {
	if r := *s.record.Load(); r.Bootstrapping {
		if err := s.bootstrap(r.FoundingPlan, r.Self); err != nil {
			return fmt.Errorf("founding replicas: %w", err)
		}
		r.Bootstrapping = false
		if err := s.keeper.setRecord(r); err != nil {
			return err
		}
	}
	s.restoreBuffer.discard()
	s.startNode()
	return nil
}

// bootstrap makes the node's founding replicas, over any that an earlier try made.
func (s *server) bootstrap(c *FoundingPlan, self cluster.NodeID) error {
	empty := c.Map.GroupIDs()
	if c.Restored != 0 {
		empty = []cluster.GroupID{cluster.PlacementGroup}
		if err := s.bootstrapRestored(c, self); err != nil {
			return err
		}
	}
	replicas, err := node.Found(s.store, c.Map, empty, self, s.memory)
	s.saved = slices.DeleteFunc(s.saved, func(r store.Replica) bool { return slices.Contains(empty, r.Group) })
	s.saved = append(s.saved, replicas...)
	return err
}
