package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file starts a node on an outdated folder: one whose cluster was below [cluster.OldestLevel].
// No replica can run at such a level, so the placement group cannot raise it. The nodes raise it by themselves:
//
//  1. A node with an outdated folder opens its ports, but not the folder. It takes no lane, so the earlier release can return.
//  2. It goes on once it has a level: from 'upgrade finalize', or from any node of its cluster that has one.
//  3. That level is durable in the folder, and pins it, before any replica starts.
//  4. Nodes at that level open no lane with a release that lacks it, and such a node stops once it gets their map.
//
// So to Raft, a node that misses the step is a node that is down, and safety needs no quorum here.
// Finalize still asks for a majority, so that it does not shut out a cluster that serves elsewhere.

// outdated reports whether r is a member's record at a level at which this release does not serve.
func (r *record) outdated() bool {
	return r.Map != nil && r.current.CurrentLevel() < cluster.OldestLevel
}

// raise gives an outdated record a level.
func (r *record) raise(level cluster.Level) {
	r.LeastLevel, r.pin = level, max(r.pin, level)
	r.setMap(r.Map, r.Replacements)
}

// errOutdated says why a node with that record does not serve, and what to do.
func errOutdated(r *record) error {
	return fmt.Errorf("this node's folder is at level %d, and this release serves only from level %d on, so it has changed nothing. "+
		"If all nodes have been stopped, start this release on them, and run 'verdict upgrade finalize'. "+
		"To upgrade a cluster that is serving, run %s on all nodes instead, this one too, and finalize with that first",
		r.Map.CurrentLevel(), cluster.OldestLevel, cluster.OldestRelease)
}

// peekAtRecord reads the record without opening the folder, which would replay a log that this release may not understand.
// It fails only if the folder is too new. Any other fault is left to the opening, and gives a nil record.
func (me *identity) peekAtRecord() (*record, error) {
	readFile := func(name string) ([]byte, error) { return store.Peek(me.cfg.Data, name) }
	r, _, _, refusal := me.findRecord(readFile, false)
	if r.Map != nil && r.checkLevel() != nil {
		return nil, fmt.Errorf("cannot use data directory %s: %w", me.cfg.Data, r.checkLevel())
	} else if refusal != nil || me.checkNotSucceeded(readFile) != nil {
		return nil, nil
	}
	return &r, nil
}

// An upgrader gets a level for a node whose folder is outdated.
type upgrader struct {
	*identity
	calls     *caller
	finalized chan struct{} // an operator's word
}

// askedInARound bounds the calls of a waiting node. The news of a level spreads from each node that has it.
const askedInARound = 8

// awaitLevel returns the level at which the node is to start.
func (u *upgrader) awaitLevel(ctx context.Context) (cluster.Level, error) {
	u.log.Error("this node waits for an upgrade to be finalized", "why", errOutdated(u.record.Load()))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan cluster.Level, 1)
	go func() {
		for ok := true; ok; ok = sleep.For(ctx, waitInterval) {
			addrs := u.addrs(ctx)
			rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
			if level := u.survey(ctx, addrs[:min(len(addrs), askedInARound)]).level; level != 0 {
				heard <- level
				return
			}
		}
	}()
	select {
	case level := <-heard:
		return level, level.Check()
	case <-u.finalized:
		return cluster.NewestLevel, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// addrs returns where the cluster's nodes may be. They may all have moved since the map was stored.
func (u *upgrader) addrs(ctx context.Context) []string {
	records, _ := each(u.cfg.Join, func(addr string) ([]string, error) { return u.calls.names.Records(ctx, addr) })
	addrs := append(slices.Concat(records...), u.listing().Peer)
	for _, n := range u.cached().Nodes {
		addrs = append(addrs, n.Peer)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// A census is what a waiting node finds of its cluster.
type census struct {
	level    cluster.Level             // at which some node serves, or is starting; 0 if none does
	releases map[string]cluster.Levels // of the nodes that answered, by name
	refusals map[string]error          // by address
}

func (u *upgrader) survey(ctx context.Context, addrs []string) census {
	own := u.cached().Cluster
	answers, errs := each(addrs, func(addr string) (description, error) {
		d, err := call[description](ctx, u.calls, askTimeout, addr, "describe", nil)
		if d.Cluster == own && d.Level == 0 { // 1b9dac7c tells its level only in its map
			m, _ := call[cluster.Map](ctx, u.calls, askTimeout, addr, "map", nil)
			d.Level = m.Level
		}
		return d, err
	})
	c := census{releases: map[string]cluster.Levels{}, refusals: map[string]error{}}
	for i, d := range answers {
		if errors.Is(errs[i], transport.ErrRefused) {
			c.refusals[addrs[i]] = errs[i]
		} else if d.Cluster == own {
			c.releases[d.Node.Name] = d.Levels
			if d.Level >= cluster.OldestLevel {
				c.level = max(c.level, d.Level)
			}
		}
	}
	return c
}

// upgrade says what keeps m's cluster from being finalized, if the nodes that are named in gone will not return.
func (c census) upgrade(m *cluster.Map, gone []string) Upgrade {
	u := Upgrade{Level: m.CurrentLevel(), Target: cluster.NewestLevel}
	var up int
	var silent []string
	for _, n := range m.Nodes {
		levels, answered := c.releases[n.Name]
		u.Nodes = append(u.Nodes, UpgradeNode{n.Name, answered, cluster.Release{Levels: levels}})
		switch {
		case answered && levels.Newest < u.Target:
			u.Obstacles = append(u.Obstacles, fmt.Sprintf("%s supports only up to level %d: upgrade it, or stop it", n.Name, levels.Newest))
		case answered:
			up++
		case c.refusals[n.Peer] != nil:
			u.Obstacles = append(u.Obstacles, fmt.Sprintf("%s may run an earlier release (%v): upgrade it, or stop it", n.Name, c.refusals[n.Peer]))
		case !slices.Contains(gone, n.Name):
			silent = append(silent, n.Name)
		}
	}
	if len(silent) >= up {
		u.Obstacles = append(u.Obstacles, fmt.Sprintf("Too few nodes answer: start %s with this release, or name those that are lost with --gone", strings.Join(silent, ", ")))
	}
	return u
}

func (u *upgrader) status(ctx context.Context, _ none) (Upgrade, error) {
	return u.survey(ctx, u.addrs(ctx)).upgrade(u.cached(), nil), nil
}

// finalize returns once this node has started.
func (u *upgrader) finalize(ctx context.Context, req FinalizeRequest) (Upgrade, error) {
	found := u.survey(ctx, u.addrs(ctx))
	upgrade := found.upgrade(u.cached(), req.Gone)
	if found.level == 0 { // or else it has been done, and this node is about to hear so
		if err := upgrade.Refusal(); err != nil {
			return upgrade, err
		}
		offer(u.finalized, none{})
	}
	select {
	case <-u.admitted:
	case <-ctx.Done():
		return upgrade, fmt.Errorf("the nodes are still opening their folders; see 'verdict status': %w", ctx.Err())
	}
	upgrade.Level, upgrade.Obstacles = u.cached().CurrentLevel(), nil
	return upgrade, nil
}

// unlessOutdated answers with usual, or with instead while the node waits for a level.
func (me *identity) unlessOutdated(usual, instead handler) handler {
	return func(ctx context.Context, arg []byte) ([]byte, error) {
		if me.isOutdated() {
			return instead(ctx, arg)
		}
		return usual(ctx, arg)
	}
}

func (me *identity) isOutdated() bool { return me.record.Load().outdated() }
