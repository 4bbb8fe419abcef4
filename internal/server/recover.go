package server

import (
	"context"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A RecoverRequest is the argument of the verb recover.
type RecoverRequest struct {
	Groups []cluster.GroupID `json:"groups"` // by default, all that have lost their majority
	Yes    bool              `json:"yes"`    // otherwise nothing is done
}

// A Recovery says what a group starts again from.
type Recovery struct {
	Group     cluster.GroupID `json:"group"`
	Node      string          `json:"node"`
	Index     uint64          `json:"index"` // of the last entry that survives
	Reachable int             `json:"reachable"`
	Voters    int             `json:"voters"`
	Outcome   string          `json:"outcome"`          // planned, recovered or failed
	Reason    string          `json:"reason,omitempty"` // if failed
}

// recoverGroups makes the best surviving replica of each lost group its only
// voter. The controller then grows the group again.
func (s *server) recoverGroups(ctx context.Context, req RecoverRequest) ([]Recovery, error) {
	// A leader that has only just lost its majority still claims to have one.
	if !sleep.For(ctx, 3*s.settings().ElectionTimeout) {
		return nil, ctx.Err()
	}
	rescues, err := s.rescues(ctx, req.Groups)
	if err == nil && slices.ContainsFunc(rescues, placement.Rescue.MayHeal) {
		// After a restart, a group can wait out the grace period and still elect.
		if !sleep.For(ctx, s.settings().Grace+10*s.settings().ElectionTimeout) {
			return nil, ctx.Err()
		}
		earlier := rescues
		rescues, err = s.rescues(ctx, req.Groups)
		rescues = slices.DeleteFunc(rescues, func(r placement.Rescue) bool { // it may be in an ordinary election
			return !slices.ContainsFunc(earlier, func(e placement.Rescue) bool { return e.Group == r.Group })
		})
	}
	if err != nil {
		return nil, err
	}
	recoveries, _ := each(rescues, func(r placement.Rescue) (Recovery, error) { return s.carryOut(ctx, r, req.Yes), nil })
	return recoveries, nil
}

func (s *server) rescues(ctx context.Context, groups []cluster.GroupID) ([]placement.Rescue, error) {
	reports := s.survey(ctx)
	m := s.cached()
	return placement.Rescues(m, placement.See(m, reports), groups)
}

func (s *server) carryOut(ctx context.Context, r placement.Rescue, yes bool) Recovery {
	n, ok := s.cached().Node(r.Node)
	done := Recovery{Group: r.Group, Node: n.Name, Index: r.Index, Reachable: r.Reachable, Voters: r.Voters, Outcome: "failed"}
	if !ok {
		done.Reason = "no node that answered has any of its data; bring one back, or restore a backup"
	} else if !yes {
		done.Outcome = "planned"
	} else if _, err := call[none](ctx, s, workTimeout, s.addrOf(n), "recover", r); err != nil {
		done.Reason = err.Error()
	} else {
		done.Outcome = "recovered"
	}
	return done
}

func (s *server) recoverReplica(_ context.Context, r placement.Rescue) (none, error) {
	if err := placement.CheckGroup(s.cached(), r.Group); err != nil {
		return none{}, err
	}
	s.log.Warn("recovering a group from this replica alone; writes that it lacks are lost", "group", r.Group, "index", r.Index)
	return none{}, s.node.Recover(r.Group)
}
