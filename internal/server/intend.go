package server

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An Order is the argument of the verbs drain, move, rebalance, resize, remove, pause and prefer.
type Order struct {
	DryRun bool              `json:"dry_run"`
	Node   string            `json:"node"`           // drain, remove
	Undo   bool              `json:"undo"`           // drain, pause
	Groups []cluster.GroupID `json:"groups"`         // move
	All    bool              `json:"all"`            // move: every data group that can go that way
	From   string            `json:"from"`           // move; by default the busiest
	To     string            `json:"to"`             // move; by default the idlest
	Zone   string            `json:"zone,omitempty"` // prefer; empty for none

	Replicas   int  `json:"replicas,omitempty"`    // resize
	CrowdZones bool `json:"crowd_zones,omitempty"` // drain, resize: also if more of a group's replicas then share a zone
}

// A Plan is the reply to an [Order]. The controller carries it out.
type Plan struct {
	Moves  []Move   `json:"moves"`
	Cursor uint64   `json:"cursor"` // for the verb progress
	Addrs  []string `json:"addrs"`  // of other nodes to ask for progress
}

// A Move is what separates a group from where it is intended.
type Move struct {
	Group   cluster.GroupID `json:"group"`
	Joining []string        `json:"joining"`
	Leaving []string        `json:"leaving"`
}

func moves(m *cluster.Map, wanted func(cluster.GroupID) bool) (list []Move) {
	for _, g := range m.GroupIDs() {
		if wanted(g) {
			joining, leaving := placement.Difference(m.Group(g))
			list = append(list, Move{g, namesOf(m, joining), namesOf(m, leaving)})
		}
	}
	return list
}

type decision func(*cluster.Map, placement.View) (*cluster.Map, error)

// A mapEditor answers the operators' verbs that change the map: placement, settings and the level.
type mapEditor struct {
	*identity
	calls     *caller
	surveys   *surveyor
	placement *placementGroup
	orders    editQueue
}

// intend stores what decide makes of the map, and lists the moves that this starts.
// It also lists those under way already whose group is of concern.
func (e *mapEditor) intend(ctx context.Context, o Order, decide decision, concern func(*cluster.Map, *cluster.Group) bool) (Plan, error) {
	var plan Plan
	reports := e.surveys.promptSurvey(ctx).reports
	change := func(was *cluster.Map) (*cluster.Map, error) {
		v := placement.See(was, reports)
		m, err := decide(placement.Observe(was, v), v)
		if err != nil {
			return nil, err
		}
		if err := placement.CheckRoom(was, m, v); err != nil {
			return nil, err
		}
		plan.Moves = moves(m, func(g cluster.GroupID) bool {
			return !placement.Settled(m.Group(g)) && (!slices.Equal(m.Group(g).Intended, was.Group(g).Intended) || concern != nil && concern(m, m.Group(g)))
		})
		if o.DryRun {
			return was, nil
		} else if m.Paused && len(plan.Moves) > 0 {
			return nil, errors.New("placement is paused; run 'verdict pause --undo' first")
		}
		return m, nil
	}
	a, err := e.orders.submit(ctx, func(*cluster.Map) mapChange { return change })
	if err != nil {
		return Plan{}, err
	}
	plan.Cursor = a.changeLog.Closed
	for _, x := range a.m.Placement.Members.List {
		if n, ok := a.m.Node(x.Node); ok {
			plan.Addrs = append(plan.Addrs, n.Addr)
		}
	}
	return plan, nil
}

func (e *mapEditor) drain(ctx context.Context, o Order) (Plan, error) {
	if o.Undo {
		return e.intend(ctx, o, func(m *cluster.Map, _ placement.View) (*cluster.Map, error) { return placement.Undrain(m, o.Node) }, nil)
	}
	return e.intend(ctx, o, func(m *cluster.Map, v placement.View) (*cluster.Map, error) {
		if o.CrowdZones {
			return placement.DrainCrowding(m, v, o.Node)
		}
		return placement.Drain(m, v, o.Node)
	}, func(m *cluster.Map, g *cluster.Group) bool {
		n, _ := m.Named(o.Node)
		_, ok := g.Members.On(n.ID)
		return ok
	})
}

func (e *mapEditor) move(ctx context.Context, o Order) (Plan, error) {
	if o.All == (len(o.Groups) > 0) {
		return Plan{}, errors.New("say which groups to move, with either --group or --all")
	}
	return e.intend(ctx, o, func(m *cluster.Map, v placement.View) (*cluster.Map, error) {
		if o.All {
			return placement.Move(m, v, placement.Movable(m, o.From, o.To), o.From, o.To)
		}
		return placement.Move(m, v, o.Groups, o.From, o.To)
	}, nil)
}

func (e *mapEditor) rebalance(ctx context.Context, o Order) (Plan, error) {
	return e.intend(ctx, o, func(m *cluster.Map, v placement.View) (*cluster.Map, error) {
		return placement.Rebalance(m, v), nil
	}, func(*cluster.Map, *cluster.Group) bool { return true })
}

func (e *mapEditor) resize(ctx context.Context, o Order) (Plan, error) {
	return e.intend(ctx, o, func(m *cluster.Map, v placement.View) (*cluster.Map, error) {
		return placement.Resize(m, v, o.Replicas, o.CrowdZones)
	}, func(*cluster.Map, *cluster.Group) bool { return true })
}

func (e *mapEditor) remove(ctx context.Context, o Order) (Plan, error) {
	return e.intend(ctx, o, func(m *cluster.Map, _ placement.View) (*cluster.Map, error) {
		if o.Node == e.cfg.Name {
			return nil, errors.New("a node that is removed stops, and could not answer; send this to another node with --addr")
		}
		return placement.Remove(m, o.Node)
	}, nil)
}

func (e *mapEditor) prefer(ctx context.Context, o Order) (Plan, error) {
	return e.intend(ctx, o, func(m *cluster.Map, _ placement.View) (*cluster.Map, error) {
		return placement.PreferLeaders(m, o.Zone)
	}, nil)
}

func (e *mapEditor) pause(ctx context.Context, o Order) (Plan, error) {
	return e.intend(ctx, o, func(m *cluster.Map, _ placement.View) (*cluster.Map, error) {
		m.Paused = !o.Undo
		return m, nil
	}, nil)
}
