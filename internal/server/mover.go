package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A group whose change was refused rests, for twice as long each time.
const (
	firstRest   = 100 * time.Millisecond
	longestRest = 10 * time.Second
)

// A mover turns a controller's steps into changes, and sees each through the ledger.
type mover struct {
	*server
	outcomes  chan Change
	submitted map[outcome.ID]Change // with its outcome, once collected
	expired   map[outcome.ID]Change // those of them whose outcome must be deduced
	paces     map[cluster.GroupID]pace
}

// A pace says when a group may have its next change.
type pace struct {
	epoch uint64 // not until the view has caught up with the last that committed
	until time.Time
	rest  time.Duration
}

func newMover(s *server) mover {
	return mover{
		server: s, outcomes: make(chan Change, maxOpen),
		submitted: map[outcome.ID]Change{}, expired: map[outcome.ID]Change{}, paces: map[cluster.GroupID]pace{},
	}
}

// collect takes the outcomes that have come in.
func (mv *mover) collect() {
	for range len(mv.outcomes) {
		c := <-mv.outcomes
		if c.Outcome == outcome.Expired.String() {
			mv.expired[c.ID] = c
		} else {
			mv.conclude(c)
		}
	}
}

// conclude notes a change's final outcome, for the next round to file.
func (mv *mover) conclude(c Change) {
	mv.submitted[c.ID] = c
	mv.log.Info("membership change", "group", c.Group, "op", c.Op, "node", c.Node, "id", c.ID, "outcome", c.Outcome, "reason", c.Reason)
	p := mv.paces[c.Group]
	if c.Position != nil {
		p = pace{epoch: c.Position.Index}
	} else {
		p.rest = min(max(2*p.rest, firstRest), longestRest)
		p.until = time.Now().Add(p.rest)
	}
	mv.paces[c.Group] = p
}

// concludeExpired concludes each expired change whose group is seen in a state
// from after the expiry. An earlier state could still be followed by the change.
func (mv *mover) concludeExpired(l *ledger, v placement.View) {
	for id, c := range mv.expired {
		seen := v.Group(c.Group)
		switch {
		case !l.holds(id): // another controller has filed it
			delete(mv.submitted, id)
		case id.Time() < seen.Floor:
			mv.conclude(deduce(c, l.Before[c.Group], seen.Members))
		default:
			continue
		}
		delete(mv.expired, id)
	}
}

// deduce gives a change that the outcome table has forgotten the outcome that its
// group's members show. The controller makes no other change while one is open. If
// a recovery or an operator has made one, the outcome stays expired.
func deduce(c Change, before, after cluster.Members) Change {
	switch {
	case before.Epoch == 0:
	case after.Epoch == before.Epoch:
		c.Outcome, c.Reason = outcome.NotApplied.String(), outcome.Expired.String()
	case after.Term != 0 && c.leads(before, after):
		c.Outcome, c.Reason = outcome.Committed.String(), ""
		c.Position = &outcome.Position{Group: c.Group, Term: after.Term, Index: after.Epoch}
	}
	return c
}

// leads reports whether c, and nothing else, is the difference between two memberships.
func (c Change) leads(before, after cluster.Members) bool {
	want := slices.Clone(before.List)
	i := slices.IndexFunc(want, func(x cluster.Member) bool { return x.Node == c.NodeID })
	switch op := c.op(); {
	case op == command.AddLearner && i < 0:
		want = append(want, cluster.Member{Replica: cluster.ReplicaID(after.Epoch), Node: c.NodeID, Learner: true})
	case op == command.Promote && i >= 0 && want[i].Learner:
		want[i].Learner = false
	case op == command.Remove && i >= 0:
		want = slices.Delete(want, i, i+1)
	default:
		return false
	}
	return slices.Equal(want, after.List)
}

// advance files the collected outcomes and enters a change for each step that
// is due, in one write. Then it submits whatever is open and not yet under way.
func (mv *mover) advance(ctx context.Context, a *atlas, v placement.View, steps []placement.Step) error {
	l := &a.ledger
	mv.concludeExpired(l, v)
	var filings []command.Step
	for id, c := range mv.submitted {
		if c.Outcome == "" {
			continue
		} else if l.holds(id) {
			filings = append(filings, l.close(c))
		} else {
			delete(mv.submitted, id)
		}
	}
	carried := len(l.Open)
	for _, step := range steps {
		seen, p := v.Group(step.Group), mv.paces[step.Group]
		if step.Op != 0 && len(l.Open) < maxOpen && !l.busy(step.Group) && seen.Members.Epoch >= p.epoch && time.Now().After(p.until) {
			id := outcome.NewID(seen.Lead.Date, rand.Uint64(), rand.Uint64())
			l.open(Change{Group: step.Group, Op: step.Op.String(), Node: placement.NodeName(a.m, step.Node), NodeID: step.Node, ID: id}, seen.Members)
		}
	}
	if len(filings) > 0 || len(l.Open) > carried {
		if err := mv.swap(ctx, ledgerKey, a.ledgerVersion, l, filings...); err != nil {
			return err
		}
	}
	for _, c := range l.Open {
		if _, ok := mv.submitted[c.ID]; !ok {
			mv.submitted[c.ID] = c
			go mv.settle(ctx, c)
		}
	}
	return nil
}

// settle submits c until its outcome is definite.
func (mv *mover) settle(ctx context.Context, c Change) {
	for {
		if done, err := mv.submit(ctx, c, false, 0); err == nil && done.Outcome != outcome.Unknown.String() {
			select {
			case mv.outcomes <- done:
				offer(mv.news, struct{}{})
			case <-ctx.Done():
			}
			return
		}
		if !sleep.For(ctx, firstRest) {
			return
		}
	}
}
