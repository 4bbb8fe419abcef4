package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Config says how an archive is kept.
type Config struct {
	Store     Store
	Ask       backup.Ask
	Every     time.Duration // between cuts
	BaseEvery time.Duration
	Keep      time.Duration // how far back a restore must be able to go
	Logger    *slog.Logger
	Stored    func(archive.Cut) // if set, it is told of each cut once that is in the store
}

// errTaken says that another archiver has written the next segment.
var errTaken = errors.New("another archiver is writing this archive")

// errLost says that the store lacks a file on which the next cuts would rest.
var errLost = errors.New("the archive has lost a file")

// standbyCuts is for how many of its intervals an archive must stand still before a second archiver takes over.
const standbyCuts = 3

// Run keeps an archive until ctx ends. It outlasts faults of the cluster and of the store, but both must answer at the start.
func Run(ctx context.Context, cfg Config) error {
	var status server.Status
	if err := cfg.Ask(ctx, "", "status", nil, &status); err != nil {
		return err
	}
	if status.Level < cluster.ArchiveLevel {
		return errors.New("an archive needs the upgrade to be finalized; see 'verdict upgrade status'")
	}
	last, err := lastSegment(ctx, cfg.Store)
	if err != nil {
		return err
	}
	if last == nil {
		last = &segment{header: header{Archive: rand.Uint64(), Cluster: status.Cluster, Groups: len(status.Groups)}}
	}
	nodes := newNodes(cfg.Ask, status)
	for ctx.Err() == nil {
		if last.Cluster != status.Cluster {
			return fmt.Errorf("the archive is of cluster %s, and this is %s; give each cluster, also a restored one, a place of its own", last.Cluster, status.Cluster)
		}
		s := newSession(cfg, nodes, last)
		err := s.run(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errTaken):
			cfg.Logger.Warn("standing by until the other archiver stops")
		case errors.Is(err, errLost):
			cfg.Logger.Warn("there is no cut until a new base is taken", "err", err)
		default:
			return err
		}
		last = cmp.Or(standBy(ctx, cfg), s.stored) // a file is also lost if another archiver has gone on, and pruned it
		if errors.Is(err, errLost) {
			last.Base = archive.Base{}
		}
	}
	return nil
}

// lastSegment returns nil if the store has none.
func lastSegment(ctx context.Context, store Store) (*segment, error) {
	c, err := list(ctx, store)
	if err != nil || len(c.segments) == 0 {
		return nil, err
	}
	return readSegment(ctx, store, c.last())
}

// standBy returns the last segment, once no other has followed it for a while. It returns nil if there is none, or ctx ends first.
func standBy(ctx context.Context, cfg Config) *segment {
	failures := trouble{Logger: cfg.Logger, what: "reading the archive"}
	for ; ctx.Err() == nil; sleep.For(ctx, cfg.Every) {
		last, err := lastSegment(ctx, cfg.Store)
		if err == nil && last != nil {
			last, err = readSegment(ctx, cfg.Store, awaitEnd(ctx, cfg, last.Number))
		}
		if err == nil {
			return last
		}
		failures.note(ctx, err)
	}
	return nil
}

// awaitEnd follows the segments after n until they stop, without listing the whole store.
func awaitEnd(ctx context.Context, cfg Config, n uint64) uint64 {
	for sleep.For(ctx, standbyCuts*cfg.Every) && exists(ctx, cfg.Store, n+1) {
		for exists(ctx, cfg.Store, n+1) {
			n++
		}
	}
	return n
}

func exists(ctx context.Context, store Store, n uint64) bool {
	has, _ := store.Has(ctx, segmentName(n))
	return has
}

// A trouble logs the failures of something that is tried again: the first, one each minute, and their end.
type trouble struct {
	*slog.Logger
	what   string
	logged time.Time
}

func (t *trouble) note(ctx context.Context, err error) {
	switch {
	case ctx.Err() != nil:
	case err != nil && time.Since(t.logged) > time.Minute:
		t.Warn(t.what+" fails, and is tried again", "err", err)
		t.logged = time.Now()
	case err == nil && !t.logged.IsZero():
		t.Info(t.what + " works again")
		t.logged = time.Time{}
	}
}
