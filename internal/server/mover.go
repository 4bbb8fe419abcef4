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
	paces     map[cluster.GroupID]pace
}

// A pace says when a group may have its next change.
type pace struct {
	epoch uint64 // not until the view has caught up with the last that committed
	until time.Time
	rest  time.Duration
}

func newMover(s *server) mover {
	return mover{server: s, outcomes: make(chan Change, maxOpen), submitted: map[outcome.ID]Change{}, paces: map[cluster.GroupID]pace{}}
}

// collect takes the outcomes that have come in.
func (mv *mover) collect() {
	for range len(mv.outcomes) {
		c := <-mv.outcomes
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
}

// advance files the collected outcomes and enters a change for each step that
// is due, in one write. Then it submits whatever is open and not yet under way.
func (mv *mover) advance(ctx context.Context, a *atlas, v placement.View, steps []placement.Step) error {
	l := &a.ledger
	var filings []command.Step
	for id, c := range mv.submitted {
		if c.Outcome == "" {
			continue
		} else if slices.ContainsFunc(l.Open, func(open Change) bool { return open.ID == id }) {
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
			l.Open = append(l.Open, Change{Group: step.Group, Op: step.Op.String(), Node: placement.NodeName(a.m, step.Node), NodeID: step.Node, ID: id})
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
