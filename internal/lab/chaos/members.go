package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// move asks the placement controller to move every replica off one node. The
// work goes on through later faults, and must be done by the end of the run.
func (s *injection) move() error {
	voters := s.members[0].Voters
	from := voters[s.IntN(len(voters))]
	s.logf("%s every replica off %s", s.name, from)
	if err := s.admin(s.ctx, s.nodes[0], "move", map[string]any{"all": true, "from": from}, nil); err != nil {
		s.logf("  not begun: %v", err) // another fault may be in the way
	}
	s.hold()
	return nil
}

// change moves a replica of every group at once, step by step and through any
// node. The controller is paused, so each answer can be held against the result.
func (s *injection) change() error {
	s.logf("%s the members of every group", s.name)
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	errs := make([]error, len(s.members))
	var groups sync.WaitGroup
	for i, m := range s.members {
		rng := rand.New(rand.NewPCG(s.Uint64(), 0))
		spare := slices.IndexFunc(s.nodes, func(n *local.Node) bool { return !slices.Contains(m.Voters, n.Name) })
		steps := []history.Change{
			{Group: m.Group, Step: history.AddLearner, Node: s.nodes[spare].Name},
			{Group: m.Group, Step: history.Promote, Node: s.nodes[spare].Name},
			{Group: m.Group, Step: history.Remove, Node: m.Voters[rng.IntN(len(m.Voters))]},
		}
		groups.Go(func() { errs[i] = s.takeSteps(ctx, rng, steps) })
	}
	groups.Wait()
	return errors.Join(errs...)
}

// takeSteps tries each step a few times, and stops at one that stays refused,
// as the removal of a leader does.
func (r *run) takeSteps(ctx context.Context, rng *rand.Rand, steps []history.Change) error {
	for refusals := 0; len(steps) > 0 && refusals < 8; {
		sleep.For(ctx, between(rng, 0, 300*time.Millisecond))
		c := steps[0]
		c.ID = history.ID(client.NewID())
		for failFast := rng.IntN(2) == 0; c.Answer != history.Committed && c.Answer != history.NotApplied; failFast = false {
			c = r.submit(ctx, rng, c, failFast)
			if ctx.Err() != nil {
				return fmt.Errorf("a membership change got no definite answer: %v", c)
			}
		}
		if c.Answer == history.Committed {
			steps = steps[1:]
		} else {
			refusals++
		}
	}
	return nil
}

// submit makes one attempt at a change, and records it.
func (r *run) submit(ctx context.Context, rng *rand.Rand, c history.Change, failFast bool) history.Change {
	nodes := r.cluster.Nodes()
	request := map[string]any{"group": c.Group, "op": c.Step, "node": c.Node, "id": c.ID.String(), "failfast": failFast}
	var reply struct {
		Outcome, Reason string
		Position        history.Position
	}
	c.Call = history.Now()
	err := r.admin(ctx, nodes[rng.IntN(len(nodes))], "change", request, &reply)
	c.Return, c.Answer, c.Reason, c.Position = history.Now(), verdicts[reply.Outcome], reply.Reason, reply.Position
	if err != nil {
		c.Reason = err.Error()
		sleep.For(ctx, 2*beat)
	}
	r.history.Note(func(f *history.Facts) { f.Changes = append(f.Changes, c) })
	return c
}

func (r *run) admin(ctx context.Context, n *local.Node, verb string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	arg, err := json.Marshal(request)
	if err != nil {
		return err
	}
	text, err := client.Admin(ctx, n.AdvertisedAddr, client.Options{}, verb, arg)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

// withoutController runs an episode with the controller idle and paused, between
// two records of the membership. Afterwards the controller undoes the changes.
func (r *run) withoutController(ctx context.Context, episode func() error) error {
	pause := func(undo bool) func() error {
		return func() error {
			return r.insist(ctx, func() error {
				return r.admin(ctx, r.cluster.Nodes()[0], "pause", map[string]any{"undo": undo}, nil)
			})
		}
	}
	return inTurn(
		func() error { return r.movesDone(ctx) },
		pause(false),
		func() error { return r.noteMembers(ctx, names(r.cluster.Nodes())) },
		episode,
		func() error { return r.noteMembers(ctx, nil) },
		pause(true),
	)
}

// movesDone waits until every group's replicas are where they are meant to be.
func (r *run) movesDone(ctx context.Context) error {
	return r.insist(ctx, func() error {
		m, err := r.cluster.Status(ctx)
		if err != nil {
			return err
		}
		for g, group := range m.Groups {
			done := len(group.Members.List) == m.Replicas
			for _, member := range group.Members.List {
				done = done && !member.Learner && (group.Intended == nil || slices.Contains(group.Intended, member.Node))
			}
			if !done {
				return fmt.Errorf("group %d has not finished its move: it is on %v, and meant for nodes %v", g, group.Members.List, group.Intended)
			}
		}
		return nil
	})
}

// insist repeats try until it succeeds, or until recoveryTimeout has passed.
func (r *run) insist(ctx context.Context, try func() error) error {
	for began := time.Now(); ; sleep.For(ctx, 50*time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Since(began) > recoveryTimeout {
			return err
		}
	}
}

// noteMembers records every group's members.
func (r *run) noteMembers(ctx context.Context, unrecorded []string) error {
	m, err := r.cluster.Status(ctx)
	if err != nil {
		return err
	}
	r.members = make([]history.Members, len(m.Groups))
	for g, group := range m.Groups {
		now := &r.members[g]
		*now = history.Members{Group: uint32(g), At: history.Now(), Unrecorded: unrecorded}
		for _, member := range group.Members.List {
			if n, _ := m.Node(member.Node); member.Learner {
				now.Learners = append(now.Learners, n.Name)
			} else {
				now.Voters = append(now.Voters, n.Name)
			}
		}
	}
	r.history.Note(func(f *history.Facts) { f.Members = append(f.Members, r.members...) })
	return nil
}

// inTurn runs steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
