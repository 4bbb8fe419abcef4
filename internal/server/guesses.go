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

// servedByOthers returns those of groups that serve without the node self, which has not started yet. It will guess in the rest; see [guessKeeper].
func (s *server) servedByOthers(ctx context.Context, self cluster.NodeID, groups []cluster.GroupID) []cluster.GroupID {
	others := slices.DeleteFunc(slices.Clone(s.cached().Nodes), func(n cluster.Node) bool { return n.ID == self })
	s.log.Info("asking the others for groups with ambiguous entries of the earlier release", "groups", groups, "at_most", guessPatience)
	for began := time.Now(); ; {
		reports, errs := askForReports(ctx, &s.calls, others)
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
			s.guessed.Store(&guesses{withheld: guessed})
			return served
		}
	}
}

func askForReports(ctx context.Context, calls *caller, nodes []cluster.Node) ([]report, []error) {
	return each(nodes, func(n cluster.Node) (report, error) {
		return callNode[report](ctx, calls, askTimeout, n, "report", nil)
	})
}

// whole returns r's replica of g, unless that lacks its state.
func (r report) whole(g cluster.GroupID) (_ placement.Replica, ok bool) {
	i := slices.IndexFunc(r.Replicas, func(x placement.Replica) bool { return x.Group == g })
	if i < 0 || r.Replicas[i].Doubt.Blank || r.Stopped[g] != "" {
		return placement.Replica{}, false
	}
	return r.Replicas[i], true
}

// knows reports whether r's node has a state of g that it has not guessed at.
func (r report) knows(g cluster.GroupID) bool {
	_, whole := r.whole(g)
	return whole && !slices.Contains(r.Guessed, g) && !slices.Contains(r.Accepted, g)
}

// holdersOf says whether those that gave the reports serve g by themselves, and whether any has a state that it has not guessed at.
// A voter counts only by its own report, since its leader may not have missed it yet. So two that start together never count each other.
// One that withholds a guess counts for its log, but not as the leader.
func holdersOf(g cluster.GroupID, reports []report) (serves, knows bool) {
	var leader placement.Replica
	var whole []cluster.NodeID
	for _, r := range reports {
		x, ok := r.whole(g)
		if !ok || r.Stopping {
			continue
		}
		whole, knows = append(whole, r.Node), knows || r.knows(g)
		if x.Leading && x.Term > leader.Term && !slices.Contains(r.Guessed, g) {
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
