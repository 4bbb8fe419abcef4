package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

// This file keeps a guess from being used while some member may have the truth. See journal/536-a-guess-is-withheld.md.
//
// A file in the data folder marks each guess, since a snapshot does not show that it has one. The next
// start then takes the group from the others if it can. An operator accepts the guess by removing that file.

const guessFileName = "guessed-%d"

// guesses are the groups at whose entries of level 11 this node has guessed. A value is never changed.
type guesses struct {
	withheld []cluster.GroupID // see [world.World.Guessed]
	accepted []cluster.GroupID
}

func guessFile(dir string, g cluster.GroupID) string {
	return filepath.Join(dir, fmt.Sprintf(guessFileName, g))
}

// storedGuesses returns the groups that have such a file.
func storedGuesses(dir string) (groups []cluster.GroupID) {
	entries, _ := os.ReadDir(dir) // the store reports a folder that cannot be read
	for _, e := range entries {
		var g cluster.GroupID
		if _, err := fmt.Sscanf(e.Name(), guessFileName, &g); err == nil && e.Name() == fmt.Sprintf(guessFileName, g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// A guessKeeper withholds this node's guesses, until they are replaced or accepted.
type guessKeeper struct {
	*identity
	calls *caller
	node  interface {
		Replicas() []replica.Report
		SetGuessed([]cluster.GroupID)
	}
	stored []cluster.GroupID // that had a file when it last looked
}

// storeGuesses must come before the replicas start, since they may save their states.
// It notes which files there are, because an operator may remove one as soon as a replica has logged its guess.
func (s *server) storeGuesses() {
	for _, g := range s.guesses().withheld {
		if err := wholefile.Create(guessFile(s.cfg.Data, g), 0o600, nil); err != nil && !errors.Is(err, fs.ErrExist) {
			s.log.Warn("cannot record a guess, so a restart may take it for the truth", "group", g, "err", err)
		}
	}
	s.guessFiles = storedGuesses(s.cfg.Data)
}

func (k *guessKeeper) run(ctx context.Context) {
	logged := time.Now()
	for k.look(ctx); len(k.stored)+len(k.guesses().withheld) > 0 && sleep.For(ctx, k.electionTimeout()); k.look(ctx) {
		if withheld := k.guesses().withheld; len(withheld) > 0 && time.Since(logged) >= outageLogInterval {
			logged = time.Now()
			k.log.Warn(withheldAdvice(withheld))
		}
	}
}

func withheldAdvice(groups []cluster.GroupID) string {
	return fmt.Sprintf("the node has guessed at entries of the earlier release in %s, and another may have the truth. "+
		"Start all other nodes, and once they serve, restart this one. To use a guess instead, delete its file guessed-GROUP from the data folder", placement.GroupNames(groups))
}

// look ends the withholding of the guesses that are accepted or gone, and removes the files that have no use any more.
func (k *guessKeeper) look(ctx context.Context) {
	before, stored := k.stored, storedGuesses(k.cfg.Data)
	was := k.guesses()
	if len(stored)+len(was.withheld) == 0 {
		k.stored = nil
		return
	}
	own := map[cluster.GroupID]replica.Report{}
	for _, r := range k.node.Replicas() {
		own[r.Group] = r
	}
	peers := slices.DeleteFunc(slices.Clone(k.cached().Nodes), func(n cluster.Node) bool {
		return n.ID == k.self || !slices.ContainsFunc(was.withheld, func(g cluster.GroupID) bool { _, ok := own[g].Members.On(n.ID); return ok })
	})
	reports, _ := askForReports(ctx, k.calls, peers)
	finalized := k.cached().CurrentLevel() >= cluster.MemberChargeLevel // the replicas were compared, and one that differs stops

	now := guesses{accepted: slices.Clone(was.accepted)}
	for _, g := range was.withheld {
		r, held := own[g]
		removed := slices.Contains(before, g) && !slices.Contains(stored, g)
		switch {
		case !held:
		case finalized || removed || nobodyKnows(g, k.self, r.Members, reports):
			k.log.Warn("a guess at entries of the earlier release is used from now on; check this group against your orders", "group", g)
			now.accepted = append(now.accepted, g)
		default:
			now.withheld = append(now.withheld, g)
		}
	}
	if len(now.withheld) != len(was.withheld) {
		k.guessed.Store(&now)
		k.node.SetGuessed(now.withheld)
	}
	k.stored = slices.DeleteFunc(stored, func(g cluster.GroupID) bool {
		r, held := own[g]
		beingReplaced := held && !r.Trusted && !slices.Contains(now.accepted, g) // the guess is still on the disk
		return !slices.Contains(now.withheld, g) && !beingReplaced && os.Remove(guessFile(k.cfg.Data, g)) == nil
	})
}

// nobodyKnows reports whether no other member of g can have a state that it has not guessed at, or one has already accepted a guess.
// A member that gave no report may have a snapshot with the truth.
func nobodyKnows(g cluster.GroupID, self cluster.NodeID, members cluster.Members, reports []report) bool {
	mayKnow := func(m cluster.Member) bool {
		i := slices.IndexFunc(reports, func(r report) bool { return r.Node == m.Node })
		return m.Node != self && (i < 0 || reports[i].knows(g))
	}
	return slices.ContainsFunc(reports, func(r report) bool { return slices.Contains(r.Accepted, g) }) || !slices.ContainsFunc(members.List, mayKnow)
}
