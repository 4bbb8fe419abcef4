package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file ends a cluster that has lost majorities, so that a successor can be founded from a copy of it.
//
//  1. Every survivor freezes the groups that are lost, so it never again helps one to commit.
//  2. Every other group is sealed, so any later copy has all that it ever commits.
//
// Both steps only forbid, neither is ever undone, and either may be repeated. So a salvage keeps no
// record of its progress: the next one plans afresh. The model is in proof/salvage.

// A SalvageRequest is the argument of the verb salvage.
type SalvageRequest struct {
	Gone []string `json:"gone"` // the nodes that are gone for good
}

// Salvageable is the reply to the verb salvage. The groups that it does not call lost are sealed.
type Salvageable struct {
	Status Status                `json:"status"`
	Lost   []placement.LostGroup `json:"lost"`
}

var errStillChanging = errors.New("the groups' states are still changing; see 'verdict status'")

func (rc *recoverer) salvage(ctx context.Context, req SalvageRequest) (reply Salvageable, err error) {
	lost, err := rc.lastingLoss(ctx, req.Gone)
	if err != nil {
		return reply, fmt.Errorf("nothing was changed: %w", err)
	}
	reply.Lost, err = rc.freezeAndSeal(ctx, lost, req.Gone)
	if err != nil {
		return reply, fmt.Errorf("the salvage is unfinished, so run it again: %w", err)
	}
	found := rc.surveys.patientSurvey(ctx)
	reply.Status = statusOf(rc.cached(), found)
	return reply, nil
}

// lastingLoss returns the groups that two surveys find lost, if the second allows a salvage.
// It waits for the same reasons as [recoverer.lastingOutages].
func (rc *recoverer) lastingLoss(ctx context.Context, gone []string) ([]cluster.GroupID, error) {
	sleep.For(ctx, 3*rc.electionTimeout())
	lost := placement.LostGroups(rc.surveys.view(ctx))
	sleep.For(ctx, max(rc.electionTimeout(), callerMemory(rc.cached())-3*rc.electionTimeout()))
	_, err := rc.confirmLoss(ctx, lost, gone)
	return lost, err
}

// confirmLoss plans a salvage from a new survey, and fails unless the same groups are lost.
func (rc *recoverer) confirmLoss(ctx context.Context, lost []cluster.GroupID, gone []string) ([]placement.LostGroup, error) {
	m, v := rc.viewBetweenElections(ctx)
	sources, err := placement.PlanSalvage(m, v, gone)
	if err == nil && !slices.Equal(lost, placement.LostGroups(m, v)) {
		err = errStillChanging
	}
	return sources, cmp.Or(ctx.Err(), err)
}

// viewBetweenElections surveys until no group is about to elect a leader, or those have had their time.
func (rc *recoverer) viewBetweenElections(ctx context.Context) (*cluster.Map, placement.View) {
	limit, cancel := context.WithTimeout(ctx, min(rc.settings().Grace, longestGrace)+10*rc.electionTimeout())
	defer cancel()
	for {
		m, v := rc.surveys.view(ctx)
		if !slices.ContainsFunc(placement.Outages(m, v), placement.Outage.Electing) || !sleep.For(limit, rc.electionTimeout()) {
			return m, v
		}
	}
}

// freezeAndSeal returns the sources of the lost groups. It chooses them once no survivor can apply any more.
func (rc *recoverer) freezeAndSeal(ctx context.Context, lost []cluster.GroupID, gone []string) ([]placement.LostGroup, error) {
	m := rc.cached()
	rc.log.Warn("an operator is salvaging the cluster", "gone", gone, "lost", lost)
	survivors := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return slices.Contains(gone, n.Name) })
	_, errs := each(survivors, func(n cluster.Node) (none, error) { return none{}, rc.tell(ctx, n.ID, "freeze", lost) })
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	sources, err := rc.confirmLoss(ctx, lost, gone)
	if err != nil {
		return nil, err
	}
	if rc.cached().LastNode != m.LastNode { // one has joined, and is not frozen
		return nil, errStillChanging
	}
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	serving := slices.DeleteFunc(m.GroupIDs(), func(g cluster.GroupID) bool { return slices.Contains(lost, g) })
	_, errs = each(serving, func(g cluster.GroupID) (none, error) {
		if !rc.node.Seal(ctx, g) {
			return none{}, fmt.Errorf("%s has not committed its seal; see 'verdict status'", placement.GroupName(g))
		}
		return none{}, nil
	})
	return sources, cmp.Or(errs...)
}

// freeze returns once no process on this folder can take part in groups again.
func (rc *recoverer) freeze(_ context.Context, groups []cluster.GroupID) (none, error) {
	for _, g := range groups {
		if err := placement.CheckGroup(rc.cached(), g); err != nil {
			return none{}, err
		}
	}
	if err := rc.frozen.add(groups, rc.writeFile); err != nil {
		return none{}, fmt.Errorf("cannot record the salvage; make room on its disk or mend it, and restart it: %w", err)
	}
	rc.node.Freeze(groups)
	rc.log.Warn("the cluster is being salvaged, so this node never takes part in these groups again", "groups", groups)
	return none{}, nil
}
