package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file decides whether a starting node has to guess at entries of level 11. See journal/419-one-log-gives-one-state.md.

// guessPatience is how long a start waits for a group that may have the truth to serve. The group may need this node for that.
const guessPatience = 30 * time.Second

// servedByOthers returns those of groups that serve without the node self, which has not started yet. It will guess in the rest.
func (s *server) servedByOthers(ctx context.Context, self cluster.NodeID, groups []cluster.GroupID) []cluster.GroupID {
	others := slices.DeleteFunc(slices.Clone(s.cached().Nodes), func(n cluster.Node) bool { return n.ID == self })
	s.log.Info("asking the others for groups with ambiguous entries of the earlier release", "groups", groups, "at_most", guessPatience)
	for began := time.Now(); ; {
		reports, errs := each(others, func(n cluster.Node) (report, error) {
			return callNode[report](ctx, &s.calls, askTimeout, n, "report", nil)
		})
		var served, guessed []cluster.GroupID
		silent := slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, context.DeadlineExceeded) }) // it may know
		wait := false
		for _, g := range groups {
			if serves, knows := holdersOf(g, reports); serves {
				served = append(served, g)
			} else {
				guessed, wait = append(guessed, g), wait || knows || silent
			}
		}
		if !wait || time.Since(began) > guessPatience || !sleep.For(ctx, s.electionTimeout()) {
			s.guessed.Store(&guessed)
			return served
		}
	}
}

// holdersOf says whether those that gave the reports serve g by themselves, and whether any has a state that it has not guessed at.
// A voter counts only by its own report, since its leader may not have missed it yet. So two that start together never count each other.
func holdersOf(g cluster.GroupID, reports []report) (serves, knows bool) {
	var leader placement.Replica
	var whole []cluster.NodeID
	for _, r := range reports {
		i := slices.IndexFunc(r.Replicas, func(x placement.Replica) bool { return x.Group == g })
		if i < 0 || r.Replicas[i].Doubt.Blank || r.Stopped[g] != "" || r.Stopping {
			continue
		}
		whole, knows = append(whole, r.Node), knows || !slices.Contains(r.Guessed, g)
		if x := r.Replicas[i]; x.Leading && x.Term > leader.Term {
			leader = x
			leader.Healthy = append(slices.Clone(x.Healthy), r.Node)
		}
	}
	voters, counted := 0, 0
	for _, m := range leader.Members.List {
		if m.Learner {
			continue
		}
		voters++
		if slices.Contains(whole, m.Node) && slices.Contains(leader.Healthy, m.Node) {
			counted++
		}
	}
	return !leader.Members.Joint() && 2*counted > voters, knows
}
