package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A changeHistory is what one replica remembers of its group's changes of members. It is
// all committed, so what it proves is true however far behind the replica is.
type changeHistory struct {
	kv.Changes
	Epoch uint64 `json:"epoch"` // of its members
	Floor int64  `json:"floor"` // no change with an older ID takes effect from now on
}

// outcomeOf returns c with its outcome, or false if the replica has not come far enough to say.
// The outcome is expired only if the group has lost its history, or has had many changes since.
func (h changeHistory) outcomeOf(c Change) (_ Change, ok bool) {
	switch i := h.Find(c.ID); {
	case i >= 0 && h.List[i].Hash == c.write().Hash():
		c.Outcome, c.Reason, c.Position = outcome.Committed.String(), "", &h.List[i].Position
	case i >= 0:
		c.Outcome, c.Reason = outcome.Reused.String(), ""
	case c.ID.Time() >= h.Floor:
		return c, false
	case c.ID.Time() >= h.Since:
		c.Outcome, c.Reason = outcome.NotApplied.String(), outcome.Expired.String()
	default:
		c.Outcome, c.Reason = outcome.Expired.String(), ""
	}
	return c, true
}

// endAfter is outcomeOf for the change that ends a committed swap or pair. No other change can come between the two.
func (h changeHistory) endAfter(joint Change) (_ Change, ok bool) {
	end := Change{Group: joint.Group, Op: command.Remove.String(), Node: joint.Replaces, NodeID: joint.ReplacesID, Outcome: outcome.Expired.String()}
	if joint.PartnerID != 0 {
		end.Op, end.Node, end.NodeID = joint.Op, joint.Partner, joint.PartnerID
	}
	if i := h.Find(joint.ID); i >= 0 && i+1 < len(h.List) {
		next := h.List[i+1]
		end.ID, end.Outcome, end.Position = next.ID, outcome.Committed.String(), &next.Position
	}
	return end, h.Epoch > joint.Position.Index
}

func (mc *memberChanger) giveChanges(_ context.Context, g cluster.GroupID) (changeHistory, error) {
	if err := placement.CheckGroup(mc.cached(), g); err != nil {
		return changeHistory{}, err
	}
	r := mc.node.Replica(g)
	return changeHistory{r.Changes, r.Members.Epoch, r.Floor}, nil
}

const (
	recallInterval = 50 * time.Millisecond
	recallTimeout  = 5 * time.Second
)

var errNotRecalled = errors.New("no replica has said what became of the change")

// recall asks replicas of c's group for their histories, until judge finds its answer in one.
// The map may be behind, so the nodes that the group is intended for are asked too.
func (mc *memberChanger) recall(ctx context.Context, c Change, judge func(changeHistory, Change) (Change, bool)) (Change, error) {
	began := time.Now()
	for turn := rand.IntN(1 << 16); time.Since(began) < recallTimeout; turn++ {
		m := mc.cached()
		_, leaving := placement.Difference(m.Group(c.Group))
		holders := slices.Concat(m.Group(c.Group).Intended, leaving)
		n, _ := m.Node(holders[turn%len(holders)])
		if h, err := callNode[changeHistory](ctx, mc.calls, askTimeout, n, "changes", c.Group); err == nil {
			if answer, ok := judge(h, c); ok {
				return answer, nil
			}
		}
		if !sleep.For(ctx, recallInterval) {
			return c, ctx.Err()
		}
	}
	return c, errNotRecalled
}
