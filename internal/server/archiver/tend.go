package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

var errUnlisted = errors.New("the store's listing shows none of the files that it holds, so nothing could be pruned")

// tend lists the store, fails if that lacks a file which further cuts need, marks its reach, and prunes.
// It prunes also while no segment can be stored, since the store may be full.
func (s *session) tend(ctx context.Context) error {
	listing, pruning := trouble{Logger: s.Logger, what: "listing the archive"}, trouble{Logger: s.Logger, what: "pruning"}
	marking := trouble{Logger: s.Logger, what: "marking how far the archive reaches"}
	var pruned time.Time
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		var head header
		var owns, stuck, dated bool
		var now clock
		s.with(func(*archive.Recorder) {
			head, owns, stuck, now, dated = s.stored.header, s.owns, s.stuck, s.clock, s.tellsTime(s.clock)
		})
		if !owns && !stuck { // it may be about to stand by
			wait = s.pace() / readsPerCut
			continue
		}
		began := time.Now()
		c, err := list(ctx, s.Store)
		if err == nil && owns {
			err = c.confirm(ctx, head.Head)
		}
		if errors.Is(err, errLost) {
			return err
		}
		// A long archive takes many requests to list, which must not go on all the time.
		wait = max(min(s.Keep/100, patience/3), s.Every, 3*time.Since(began))
		if err == nil && c.blind && time.Duration(len(c.segments))*s.Every > time.Minute {
			return errUnlisted
		}
		if err := listing.note(ctx, err); err != nil {
			return err
		}
		if err == nil && owns && !stuck {
			_ = marking.note(ctx, c.markReach(ctx, &head)) // cuts can go on without it
		}
		if err == nil && dated && (stuck || time.Since(pruned) >= s.Keep/100) {
			// History goes only once both this machine's clock and the cluster's say that it is old.
			pruned = time.Now()
			since := time.UnixMilli(min(pruned.UnixMilli(), now.now())).Add(-s.Keep)
			_ = pruning.note(ctx, c.prune(ctx, since)) // cuts can go on without it
		}
	}
	return nil
}

// countBackups tells the cluster of each base once a stored cut rests on it. Only a metric needs that.
func (s *session) countBackups(ctx context.Context) error {
	for counted := ""; sleep.For(ctx, s.pace()); {
		var base archive.Base
		var owns bool
		s.with(func(*archive.Recorder) { base, owns = s.stored.Cut.Base, s.owns })
		if owns && base.Name != counted {
			counted = base.Name
			_ = s.ask(ctx, "", "backed-up", server.BackedUp{Cluster: s.cluster, Took: max(s.readClock().since(base.Began), 0)}, new(struct{}))
		}
	}
	return nil
}
