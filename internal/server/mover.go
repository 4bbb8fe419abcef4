package server

import (
	"context"
	"log/slog"
	"math/rand/v2"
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

// A mover turns a controller's steps into changes, and sees each through the change log.
type mover struct {
	placement *placementGroup
	changer   *memberChanger
	news      chan<- struct{} // for the controller
	log       *slog.Logger

	outcomes  chan []Change
	submitted map[outcome.ID][]Change // nil until collected; then the change with its outcome, and after a swap its removal
	backoffs  map[cluster.GroupID]changeBackoff
}

// A changeBackoff says when a group may have its next change.
type changeBackoff struct {
	epoch uint64 // not until the view has caught up with the last that committed
	until time.Time
	rest  time.Duration
}

func newMover(pg *placementGroup, changer *memberChanger, news chan<- struct{}, log *slog.Logger) mover {
	return mover{
		placement: pg, changer: changer, news: news, log: log,
		outcomes: make(chan []Change, maxOpen), submitted: map[outcome.ID][]Change{}, backoffs: map[cluster.GroupID]changeBackoff{},
	}
}

// collect takes the outcomes that have come in, for the next round to file.
func (mv *mover) collect() {
	for range len(mv.outcomes) {
		changes := <-mv.outcomes
		mv.submitted[changes[0].ID] = changes
		for _, c := range changes {
			mv.log.Info("membership change", "group", c.Group, "op", c.Op, "node", c.Node, "id", c.ID, "outcome", c.Outcome, "reason", c.Reason)
			mv.backoffs[c.Group] = mv.backoffs[c.Group].after(c)
		}
	}
}

// after returns the pace that follows c's outcome.
func (p changeBackoff) after(c Change) changeBackoff {
	if c.Position != nil {
		return changeBackoff{epoch: c.Position.Index}
	}
	p.rest = min(max(2*p.rest, firstRest), longestRest)
	p.until = time.Now().Add(p.rest)
	return p
}

// advance files the collected outcomes and enters a change for each step that
// is due, in one write. Then it submits whatever is open and not yet under way.
func (mv *mover) advance(ctx context.Context, a *placementState, v placement.View, steps []placement.Step) error {
	l := &a.changeLog
	var filings []command.Step
	for id, changes := range mv.submitted {
		if !l.holds(id) {
			delete(mv.submitted, id)
			continue
		}
		for _, c := range changes {
			filings = append(filings, l.close(c))
		}
	}
	carried := len(l.Open)
	for _, step := range steps {
		seen, p := v.Group(step.Group), mv.backoffs[step.Group]
		rested := seen.Members.Epoch >= p.epoch && time.Now().After(p.until)
		if step.Op != 0 && len(l.Open) < maxOpen && !l.busy(step.Group) && rested {
			l.Open = append(l.Open, changeFor(a.m, step, outcome.NewID(seen.Lead.Date, rand.Uint64(), rand.Uint64())))
		}
	}
	if len(filings) > 0 || len(l.Open) > carried {
		if err := mv.placement.swap(ctx, changeLogKey, a.changeLogVersion, l, filings...); err != nil {
			return err
		}
	}
	for _, c := range l.Open {
		if _, ok := mv.submitted[c.ID]; !ok {
			mv.submitted[c.ID] = nil
			go mv.settle(ctx, c)
		}
	}
	return nil
}

func changeFor(m *cluster.Map, step placement.Step, id outcome.ID) Change {
	c := Change{Group: step.Group, Op: step.Op.String(), Node: placement.NodeName(m, step.Node), NodeID: step.Node, ID: id}
	if step.Replaces != 0 {
		c.Replaces, c.ReplacesID = placement.NodeName(m, step.Replaces), step.Replaces
	}
	if step.Partner != 0 {
		c.Partner, c.PartnerID = placement.NodeName(m, step.Partner), step.Partner
	}
	return c
}

// settle submits c until its outcome is definite.
func (mv *mover) settle(ctx context.Context, c Change) {
	for {
		if changes, err := mv.carryOut(ctx, c); err == nil && changes[0].Outcome != outcome.Unknown.String() {
			select {
			case mv.outcomes <- changes:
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

// carryOut returns c with its outcome and, if that has begun a joint consensus, the change that has ended it.
func (mv *mover) carryOut(ctx context.Context, c Change) ([]Change, error) {
	c, err := mv.changer.submit(ctx, c, false, 0)
	if err != nil || c.ReplacesID == 0 && c.PartnerID == 0 || c.Position == nil {
		return []Change{c}, err
	}
	end, err := mv.changer.recall(ctx, c, changeHistory.endAfter)
	return []Change{c, end}, err
}
