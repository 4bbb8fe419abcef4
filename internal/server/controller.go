package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Each new map goes to every node's disk and is announced to every client, so
// what is only a hint waits for company.
const membersDelay = time.Second

// afterglow is how long after its last step a controller keeps up the quick pace.
const stayBusyFor = 5 * time.Second

// A round costs a call to each node and a report on each replica, so large clusters have fewer rounds.
func busyInterval(m *cluster.Map) time.Duration {
	return time.Duration(50+len(m.Nodes)) * time.Millisecond
}

func roundInterval(m *cluster.Map) time.Duration {
	return max(busyInterval(m), time.Duration(len(m.Groups)*m.Replicas/16)*time.Millisecond)
}

func idleInterval(m *cluster.Map) time.Duration {
	return time.Duration(max(1000+4*len(m.Nodes), len(m.Groups)*m.Replicas)) * time.Millisecond
}

// A controller brings the groups to where the map intends them, in rounds: ask
// every node, read the placement state, take the next step in each group. What it
// remembers only paces it, so it may end at any moment; and two at once do no
// harm, because only one can enter a change in the change log.
type controller struct {
	*controlAccess
	poller    poller
	mover     mover
	balancer  placement.Balancer
	handovers placement.Handovers

	began, wroteMap, stepped time.Time
}

// controlAccess is all that a controller may use.
type controlAccess struct {
	*identity
	calls         *caller
	surveys       *surveyor
	placement     *placementGroup
	changer       *memberChanger
	frozen        *frozenGroups
	nodesMap      func() (*cluster.Map, <-chan struct{}) // see [node.Node.Map]
	adoptSettings func(context.Context) error            // see [mapEditor.adoptSettings]
	news          chan struct{}                          // a new map, or the outcome of a change
}

// control runs a controller whenever this node leads the placement group.
func (a *controlAccess) control(ctx context.Context) {
	for a.awaitLead(ctx, true) {
		leading, cancel := context.WithCancel(ctx)
		go func() {
			a.awaitLead(leading, false)
			cancel()
		}()
		c := &controller{controlAccess: a, mover: newMover(a.placement, a.changer, a.news, a.log), began: time.Now()}
		c.poller = poller{surveyor: a.surveys, request: reportRequest{Controller: true}, nodes: map[cluster.NodeID]*polledNode{}}
		c.run(leading)
	}
}

// awaitLead waits until this node leads the placement group, or does not. It
// returns false if ctx ends first.
func (a *controlAccess) awaitLead(ctx context.Context, want bool) bool {
	for ctx.Err() == nil {
		m, changed := a.nodesMap()
		if (m.Placement.Leader == a.self) == want {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func (c *controller) run(ctx context.Context) {
	for {
		if err := c.round(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, errNotStored) {
			c.log.Warn("placement is held up", "err", err)
		}
		if !sleep.For(ctx, roundInterval(c.cached())) {
			return
		}
		if time.Since(c.stepped) > stayBusyFor {
			select {
			case <-time.After(idleInterval(c.cached())):
			case <-c.news:
			case <-ctx.Done():
			}
		}
	}
}

func (c *controller) round(ctx context.Context) error {
	if c.frozen.salvageBegun() {
		return nil
	}
	if err := c.adoptSettings(ctx); err != nil {
		return err
	}
	c.mover.collect() // first, so that the reports are later than these outcomes
	found := c.poller.poll(ctx)
	c.poller.request.Unanswering = slices.Collect(maps.Keys(found.failures))
	a, err := c.placement.load(ctx)
	if err != nil {
		return err
	}
	v := placement.See(a.m, found.reports)
	m := placement.Observe(a.m, v)
	m.Level = max(m.Level, c.cached().Level) // see [record.LeastLevel]
	var steps []placement.Step
	if !m.Paused {
		m = placement.Replace(m, v, c.isDead)
		steps = c.nextSteps(a.m, v)
	}
	c.poller.request.hints = c.poller.request.hints.next(a.m, m, c.balancer.Successors(a.m, v))
	stepsAhead := len(steps) > 0 || c.handovers.Waiting() || c.balancer.Waiting() || v.Recovering()
	if stepsAhead && !m.Paused { // quick rounds cost the nodes processor time, which a rolling restart needs
		c.stepped = time.Now()
	}
	for _, step := range steps {
		if leader, ok := m.Node(v.Group(step.Group).Leader); ok && step.Op == 0 {
			go callNode[none](ctx, c.calls, askTimeout, leader, "transfer", step) // the next round will tell
		}
	}
	if err := c.mover.advance(ctx, a, v, steps); err != nil {
		return err
	}
	return c.publish(ctx, a, m)
}

func (c *controller) isDead(node cluster.NodeID) bool {
	after := c.settings().ReplaceAfter
	return after > 0 && c.poller.silence(node) > after
}

// nextSteps balances leaders only while no replica is moving.
func (c *controller) nextSteps(m *cluster.Map, v placement.View) (steps []placement.Step) {
	for _, g := range m.GroupIDs() {
		if step, ok := placement.NextStep(m, v, g); ok {
			steps = append(steps, step)
		}
	}
	if len(steps) > 0 {
		c.handovers.Add(nil)
		return placement.Pace(m, v, steps, c.poller.request.hints.round)
	}
	now := time.Since(c.began)
	if transfers := c.balancer.Transfers(m, v, now); len(transfers) > 0 && !c.handovers.Waiting() {
		c.log.Info("balancing leaders", "transfers", len(transfers))
		c.handovers.Add(transfers)
	}
	return c.handovers.Next(v)
}

func (mc *memberChanger) transfer(_ context.Context, step placement.Step) (none, error) {
	if err := placement.CheckGroup(mc.cached(), step.Group); err != nil {
		return none{}, err
	}
	mc.node.Transfer(step.Group, step.Node)
	return none{}, nil
}

// publish stores m in place of a's map, if the difference is worth it.
func (c *controller) publish(ctx context.Context, a *placementState, m *cluster.Map) error {
	var intent, members bool
	for _, g := range m.GroupIDs() {
		was, is := a.m.Group(g), m.Group(g)
		intent = intent || !slices.Equal(was.Intended, is.Intended)
		members = members || was.Members.Epoch != is.Members.Epoch
	}
	age := time.Since(c.wroteMap)
	urgent := a.lost() || intent || m.Level != a.m.Level
	due := members && age > membersDelay
	if !urgent && !due {
		return nil
	}
	if err := c.placement.swap(ctx, mapKey, a.mapVersion, m); err != nil {
		return err
	}
	if intent {
		c.log.Warn("replacing nodes that have been dead for too long", "after", c.settings().ReplaceAfter)
	}
	c.wroteMap = time.Now()
	_, err := c.placement.load(ctx)
	return err
}
