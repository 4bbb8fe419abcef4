package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file says whether to send a node clients, and whether to go on to the next node in a restart.

// Ready implements [admin.Node].
//
// A node that has yet to rejoin a group is never ready, since the next disk may be emptied once it is. But a
// group that loses its leader later is missed by all its nodes alike, and a balancer gains nothing by avoiding them.
func (s *server) Ready() (remark string, err error) {
	if s.stopping.Load() {
		return "", errors.New("stopping")
	} else if !s.isMember() {
		return "", s.joiner.notMember()
	}
	if err := s.keys.Usable(); err != nil {
		return "", err
	}
	if s.frozen.salvageBegun() {
		return "", errors.New("the cluster is being salvaged")
	}
	if withheld := s.guesses().withheld; len(withheld) > 0 {
		return "", errors.New(withheldAdvice(withheld))
	}
	// A disk that is only nearly full still counts towards a majority.
	if err := s.node.Trouble(); err != nil && !errors.Is(err, store.ErrFull) {
		return "", err
	}
	m, _ := s.node.Map()
	leaderless, most := withoutLeaders(m, s.node.Replicas())
	if len(leaderless) > 0 {
		remark = fmt.Sprintf("%s has no leader; 'verdict status' says why", placement.GroupName(leaderless[0]))
	}
	rejoining := s.node.Rejoining()
	switch {
	case remark != "" && (most || len(rejoining) > 0):
		return "", errors.New(remark)
	case len(rejoining) > 0:
		return "", fmt.Errorf("the node has yet to rejoin %s", placement.GroupNames(rejoining))
	}
	return remark, nil
}

// withoutLeaders returns the groups whose replicas know of no leader, and whether those are at least half of the data groups' replicas.
func withoutLeaders(m *cluster.Map, replicas []replica.Report) (groups []cluster.GroupID, most bool) {
	balance := 0
	for _, r := range replicas {
		if m.Group(r.Group).Members.Dropped(r.Replica) { // it lingers, and hears no leader
			continue
		}
		if r.Leader == 0 {
			groups = append(groups, r.Group)
		}
		switch {
		case r.Group == cluster.PlacementGroup:
		case r.Leader == 0:
			balance--
		default:
			balance++
		}
	}
	return groups, len(groups) > 0 && balance <= 0
}

// hasServed reports whether the node has known a leader of one of its groups. One with no replica only passes requests on.
func (s *server) hasServed() bool {
	if !s.served.Load() && s.isMember() {
		replicas := s.node.Replicas()
		if len(replicas) == 0 || slices.ContainsFunc(replicas, func(r replica.Report) bool { return r.Leader != 0 }) {
			s.served.Store(true)
		}
	}
	return s.served.Load()
}

// awaitServing makes sure that hasServed sees the first leader, even if nobody asks.
func (s *server) awaitServing(ctx context.Context) {
	for !s.hasServed() && sleep.For(ctx, s.electionTimeout()/2) {
	}
}
