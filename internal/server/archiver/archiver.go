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
// It also allows for the time that its own last segment took, or two archivers on a slow store would end each other's bases.
const standbyCuts = 3

// pace is how often the nodes are surveyed, whatever the time between cuts. Each survey renews their holds on their logs, and finds the gaps.
func (cfg Config) pace() time.Duration { return min(cfg.Every, time.Second) }

// Run keeps an archive until ctx ends. It outlasts faults of the cluster and of the store, but both must answer at the start.
// It fails if either goes on refusing it.
func Run(ctx context.Context, cfg Config) error {
	var status server.Status
	if err := cfg.Ask(ctx, "", "status", nil, &status); err != nil {
		return err
	}
	if status.Level < cluster.ArchiveLevel {
		return errors.New("an archive needs the upgrade to be finalized; see 'verdict upgrade status'")
	}
	// Any user may ask for the status. This also tells the cluster that an archive is wanted.
	if err := nodesError(cfg.Ask(ctx, "", "archive-read", server.ArchiveRead{Cluster: status.Cluster}, new(server.ArchiveRuns))); isRefusal(err) {
		return err
	}
	last, err := lastSegment(ctx, cfg.Store)
	if err != nil {
		return err
	}
	if last == nil {
		last = &segment{header: header{Archive: rand.Uint64(), Cluster: status.Cluster, Groups: len(status.Groups)}}
	}
	nodes := newNodes(cfg.Ask, status)
	var rest time.Duration // before the next base, so that a store which keeps losing files does not cause copy after copy
	for ctx.Err() == nil {
		if last.Cluster != status.Cluster {
			return fmt.Errorf("the archive is of cluster %s, and this is %s; give each cluster, also a restored one, a place of its own", last.Cluster, status.Cluster)
		}
		s, began := newSession(cfg, nodes, last), time.Now()
		err := s.run(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errTaken):
			cfg.Logger.Warn("standing by until the other archiver stops")
		case errors.Is(err, errLost):
			cfg.Logger.Warn("there is no cut until a new base is taken", "err", err)
			if time.Since(began) > time.Minute {
				rest = 0
			}
			sleep.For(ctx, rest)
			rest = min(2*rest+cfg.pace(), time.Minute)
		default:
			return err
		}
		end, failure := standBy(ctx, cfg, standbyCuts*cfg.Every+2*min(s.writing, patience))
		if failure != nil {
			return failure
		}
		last = cmp.Or(end, s.stored) // a file is also lost if another archiver has gone on, and pruned it
		nodes.hear(last.Addrs)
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

// standBy returns the last segment, once no other has followed it for so long. It returns nil if there is none, or ctx ends first.
func standBy(ctx context.Context, cfg Config, quiet time.Duration) (*segment, error) {
	failures := trouble{Logger: cfg.Logger, what: "reading the archive"}
	for ; ctx.Err() == nil; sleep.For(ctx, cfg.pace()) {
		last, err := lastSegment(ctx, cfg.Store)
		if err == nil && last != nil {
			last, err = readSegment(ctx, cfg.Store, awaitEnd(ctx, cfg.Store, last.Number, quiet))
		}
		if err == nil {
			return last, nil
		}
		if err := failures.note(ctx, err); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// awaitEnd follows the segments after n until they stop, without listing the whole store.
func awaitEnd(ctx context.Context, store Store, n uint64, quiet time.Duration) uint64 {
	for sleep.For(ctx, quiet) && exists(ctx, store, n+1) {
		for exists(ctx, store, n+1) {
			n++
		}
	}
	return n
}

func exists(ctx context.Context, store Store, n uint64) bool {
	has, _ := store.Has(ctx, segmentName(n))
	return has
}
