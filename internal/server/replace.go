package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file admits empty folders. There is one rule: an empty folder joins only a cluster that it names, by a
// commit in the placement log, while its groups serve without it. If it replaces another folder, the commit
// gives it a higher incarnation. That the old process never counts again is the replicas' doing.

// admitEmpty answers the application of an empty folder.
func (ad *admitter) admitEmpty(ctx context.Context, app application) (admission, error) {
	r, n := ad.record.Load(), app.Node
	n.Folder = app.Folder
	switch {
	case app.Cluster != r.Map.Cluster || n.Folder == "":
		return admission{}, errors.New("that is no application to this cluster")
	case r.FoundingPlan != nil && r.FoundingPlan.Folders[n.Name] == n.Folder:
		return admission{Map: r.Map, FoundingPlan: r.FoundingPlan}, nil
	}
	if err := app.Levels.Check(r.current.CurrentLevel()); err != nil {
		return admission{Refusal: err.Error()}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, workTimeout) // so that no survey is acted on after a long pause
	defer cancel()

	surveyed := r.current
	var reports []placement.Report
	if old, listed := surveyed.Named(n.Name); listed && ad.hasTwin(ctx, old, n) {
		return ad.refuseTwin(old), nil
	} else if listed && old.Folder != n.Folder {
		reports = ad.surveys.sharedSurvey(ctx)
		if ad.addrOf(old) != n.Peer && placement.See(ad.cached(), reports).Unreachable(old.ID) {
			return admission{Wait: fmt.Sprintf("a node named %s is still heard from; stop it, or choose another --name", n.Name)}, nil
		}
		if err := checkFolderUnneeded(ad.cached(), reports, old); err != nil {
			return admission{Wait: err.Error()}, nil
		}
	}
	_, err := ad.enrolments.submit(ctx, func(read *cluster.Map) mapChange {
		// A late application, from a process that has stopped, must not end the folder that runs now.
		runs := replaces(read, n) && ad.runsAsListed(ctx, n)
		return func(m *cluster.Map) (*cluster.Map, error) {
			if err := app.Levels.Check(max(m.Level, r.current.Level)); err != nil {
				return nil, err
			}
			if replaces(m, n) {
				if err := checkReplacement(surveyed, m, reports, n, runs); err != nil {
					return nil, err
				}
			}
			return placement.Admit(m, n)
		}
	})
	if err != nil {
		return admission{Wait: err.Error()}, nil
	}
	return admissionBy(ad.published(), n), nil
}

// admissionBy answers n's application, which has been committed. If the read after that commit has failed, m is still the map from before.
func admissionBy(m *cluster.Map, n cluster.Node) admission {
	if listed, _ := m.Named(n.Name); listed.Folder != n.Folder {
		return admission{Wait: errPlacementDown.Error()}
	}
	return admission{Map: m}
}

// replaces reports whether m lists another folder under n's name.
func replaces(m *cluster.Map, n cluster.Node) bool {
	old, listed := m.Named(n.Name)
	return listed && old.Folder != n.Folder
}

func (ad *admitter) runsAsListed(ctx context.Context, n cluster.Node) bool {
	d, _ := call[description](ctx, ad.calls, askTimeout, n.Peer, "describe", nil)
	return d.Folder == n.Folder
}

// checkReplacement judges n's application by m, on which the commit depends. The reports were gathered after the map surveyed.
func checkReplacement(surveyed, m *cluster.Map, reports []placement.Report, n cluster.Node, runs bool) error {
	replacedSince := func(id cluster.NodeID) bool {
		was, _ := surveyed.Node(id)
		is, _ := m.Node(id)
		return was.ID != is.ID || was.Incarnation != is.Incarnation
	}
	old, _ := m.Named(n.Name)
	if replacedSince(old.ID) {
		return fmt.Errorf("another folder has just been admitted as %s", n.Name)
	}
	reports = slices.DeleteFunc(slices.Clone(reports), func(r placement.Report) bool { return replacedSince(r.Node) })
	if err := checkFolderUnneeded(m, reports, old); err != nil {
		return err
	}
	if !runs {
		return fmt.Errorf("the members do not find this node at %s; check --advertise-peer, and the firewall", n.Peer)
	}
	return nil
}

// checkFolderUnneeded says why an empty folder may not take old's place now, if it may not. A
// replacement ends the earlier folder for good, and that may only be unmounted or misnamed.
func checkFolderUnneeded(m *cluster.Map, reports []placement.Report, old cluster.Node) error {
	groups := placement.GroupsThatNeedFolder(m, placement.See(m, reports), old.ID)
	if len(groups) == 0 {
		return nil
	}
	return fmt.Errorf("%s has started with an empty folder, but its earlier one may hold the last copy of writes in %s. "+
		"If that folder exists, keep it, and start the node with it: check --data, and that its volume is mounted. "+
		"If it is lost, see 'verdict status'; this node is admitted once those groups serve without it", old.Name, placement.GroupNames(groups))
}

// ErrReplaced is why [Run] ends on a node whose name a newer data folder has taken.
var ErrReplaced = errors.New("has been replaced")

func (me *identity) errReplaced() error {
	return fmt.Errorf("%s %w by a node that started with an empty folder, so %s is out of date for good; delete it. "+
		"If it is a volume that was mounted late, the node's data is beneath the mount: unmount it, and start the node", me.cfg.Name, ErrReplaced, me.cfg.Data)
}

// setMap gives r its published map, and lays over it those of listings that have
// higher incarnations. Of two listings of one incarnation, the later is taken.
func (r *record) setMap(published *cluster.Map, listings []cluster.Node) {
	r.Map, r.current, r.Replacements = published, published.Clone(), nil
	r.current.Level = max(published.Level, r.LeastLevel)
	for i, listed := range published.Nodes {
		n := listed
		for _, x := range listings {
			if x.ID == listed.ID && x.Incarnation > listed.Incarnation && x.Incarnation >= n.Incarnation {
				n = x
			}
		}
		if n != listed {
			n.Draining = listed.Draining
			r.current.Nodes[i], r.Replacements = n, append(r.Replacements, n)
		}
	}
	r.moves = maps.Clone(r.moves)
	maps.DeleteFunc(r.moves, func(id cluster.NodeID, x move) bool {
		n, _ := r.current.Node(id)
		return !x.leaves(n)
	})
}

func (r *record) replaced() bool {
	n, _ := r.current.Node(r.Self)
	return n.Incarnation > r.Incarnation
}

// publishReplacements commits the replacements that the folder had heard of before level 8, when they took no commit.
func (ad *admitter) publishReplacements(ctx context.Context) {
	for len(ad.record.Load().Replacements) > 0 && sleep.For(ctx, waitInterval) {
		for _, n := range ad.record.Load().Replacements {
			if ad.relist(ctx, n) != nil {
				break // the placement group is down
			}
		}
	}
}

// stopIfReplaced stops the process once one of its replicas hears of a higher incarnation.
func (s *server) stopIfReplaced(ctx context.Context) {
	select {
	case <-s.node.Replaced():
		s.fail(s.errReplaced())
	case <-ctx.Done():
	}
}
