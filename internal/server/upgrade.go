package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file raises the cluster's level. What a node says about its release is out of date as
// soon as it is said, since the earlier release may be started on its folder the next moment. So
// every node first pins its folder to the new level, and the map changes only if it lists no other folder.

// Upgrade is the reply to the verbs upgrade-status and upgrade-finalize.
type Upgrade struct {
	Level     cluster.Level `json:"level"`
	Target    cluster.Level `json:"target"` // the newest level of any node that answered
	Nodes     []UpgradeNode `json:"nodes"`
	Obstacles []string      `json:"obstacles,omitempty"` // to raising Level to Target
}

// An UpgradeNode is one node's part in an [Upgrade].
type UpgradeNode struct {
	Name    string          `json:"name"`
	Up      bool            `json:"up"`
	Release cluster.Release `json:"release,omitzero"`
}

// A FinalizeRequest is the argument of the verb upgrade-finalize.
type FinalizeRequest struct {
	Gone []string `json:"gone,omitempty"` // lost nodes, which a cluster with outdated folders need not count
}

// Refusal returns u's obstacles as an error, or nil if there are none.
func (u Upgrade) Refusal() error {
	if len(u.Obstacles) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster stays at level %d, and nothing has changed. %s", u.Level, strings.Join(u.Obstacles, ". "))
}

func upgradeOf(status Status) Upgrade {
	u := Upgrade{Level: status.Level, Target: status.Level}
	for _, n := range status.Nodes {
		u.Target = max(u.Target, n.Release.Newest)
		u.Nodes = append(u.Nodes, UpgradeNode{n.Name, n.Up, n.Release})
	}
	for _, n := range u.Nodes {
		switch {
		case u.Target == u.Level:
		case !n.Up:
			u.Obstacles = append(u.Obstacles, n.Name+" does not answer, so its release is not known: start it, or drain and remove it")
		case n.Release.Newest < u.Target:
			u.Obstacles = append(u.Obstacles, fmt.Sprintf("%s supports only up to level %d: upgrade it", n.Name, n.Release.Newest))
		}
	}
	return u
}

func (me *identity) release() cluster.Release {
	return cluster.Release{Name: me.cfg.Version, Levels: cluster.OwnLevels()}
}

func (in *inspector) upgradeStatus(ctx context.Context, _ none) (Upgrade, error) {
	found := in.surveys.sharedFindings(ctx)
	return upgradeOf(statusOf(in.cached(), found)), nil
}

func (e *mapEditor) finalizeUpgrade(ctx context.Context, _ FinalizeRequest) (Upgrade, error) {
	found := e.surveys.fullSurvey(ctx)
	if u := upgradeOf(statusOf(e.cached(), found)); u.Target == u.Level {
		return u, nil
	}
	a, err := e.placement.awaitLoad(ctx) // no folder is pinned while the map could not be changed
	if err != nil {
		return Upgrade{}, fmt.Errorf("nothing has changed: %w", err)
	}
	u := upgradeOf(statusOf(a.m, found))
	if err := u.Refusal(); err != nil || u.Target == u.Level {
		return u, err
	}
	if err := e.raiseLevel(ctx, a.m.Nodes, u.Target); err != nil {
		return u, fmt.Errorf("the upgrade is not finalized, but some folders may refuse the earlier release already, so run this again: %w", err)
	}
	e.surveys.survey(ctx) // this hands out the map
	u.Level = u.Target
	return u, nil
}

// raiseLevel pins the folders of nodes, and then stores the level.
func (e *mapEditor) raiseLevel(ctx context.Context, nodes []cluster.Node, level cluster.Level) error {
	pinned, errs := each(nodes, func(n cluster.Node) (folderID, error) {
		id, err := callNode[folderID](ctx, e.calls, workTimeout, n, "pin-level", level)
		if err != nil {
			err = fmt.Errorf("%s has stopped, gone back to the earlier release, or cannot write: %w", n.Name, err)
		}
		return id, err
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	_, err := e.placement.edit(ctx, func(m *cluster.Map) (*cluster.Map, error) { return withLevel(m, level, pinned) })
	return err
}

// A folderID names one data folder of a cluster.
type folderID struct {
	Node        cluster.NodeID `json:"node"`
	Incarnation uint64         `json:"incarnation"`
}

// withLevel returns m at level or above, if all its nodes' folders are among pinned.
func withLevel(m *cluster.Map, level cluster.Level, pinned []folderID) (*cluster.Map, error) {
	for _, n := range m.Nodes {
		if !slices.Contains(pinned, folderID{n.ID, n.Incarnation}) {
			return nil, errors.New(n.Name + " has just joined")
		}
	}
	m = m.Clone()
	m.Level = max(m.Level, level)
	return m, nil
}

// checkFounders returns an error unless all nodes can be members of a cluster that this release founds.
func checkFounders(nodes []description) error {
	for _, d := range nodes {
		if d.Levels.Check(cluster.NewestLevel) != nil {
			return fmt.Errorf("the release of %s does not support level %d; found a cluster with one release on all nodes", d.Node.Name, cluster.NewestLevel)
		}
	}
	return nil
}
