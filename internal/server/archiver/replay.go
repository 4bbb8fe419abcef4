package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// A Replayed is a cluster's state at a cut. It is all in memory.
type Replayed struct {
	Header backup.Header
	Cut    archive.Cut
	Writes int64 // that were replayed on the base

	groups []*machine.Machine
}

// A Point is a cut that has been chosen for a replay.
type Point struct {
	Cluster string
	Addrs   []string // that its nodes had then

	store Store
	last  *segment // which names the cut
}

// Choose returns the last cut that was found by until, or the last of all if that is zero.
func Choose(ctx context.Context, store Store, until time.Time) (*Point, error) {
	c, err := list(ctx, store)
	if err != nil {
		return nil, err
	}
	last, err := c.find(ctx, until)
	if err != nil {
		return nil, err
	}
	if last.Level > cluster.NewestLevel {
		return nil, fmt.Errorf("the archive is of level %d; use a newer release", last.Level)
	}
	if base := last.Cut.Base; !until.IsZero() && base.From < c.segments[0] {
		return nil, fmt.Errorf("%s is missing; was that time longer ago than --keep?", segmentName(base.From))
	}
	return &Point{last.Cluster, last.Addrs, store, last}, nil
}

// Replay is [Choose] and [Point.Replay].
func Replay(ctx context.Context, store Store, until time.Time) (*Replayed, error) {
	p, err := Choose(ctx, store, until)
	if err != nil {
		return nil, err
	}
	return p.Replay(ctx)
}

// Replay rebuilds the state at p.
func (p *Point) Replay(ctx context.Context) (*Replayed, error) {
	store, last := p.store, p.last
	r := &Replayed{Cut: last.Cut}
	if err := r.loadBase(ctx, store); err != nil {
		return nil, err
	}
	if err := r.applySegments(ctx, store, last); err != nil {
		return nil, err
	}
	r.Header.Began, r.Header.Settings, r.Header.Cut, r.Header.Apart = time.UnixMilli(r.Cut.Asked).UTC(), last.Settings, r.Cut.Tails, ""
	return r, nil
}

func (r *Replayed) loadBase(ctx context.Context, store Store) error {
	base := r.Cut.Base
	file, err := store.Open(ctx, base.Name)
	if err != nil {
		return unusable(base.Name, err)
	}
	defer file.Close()
	r.Header, r.groups, err = backup.Load(file)
	if err == nil && (r.Header.Tie != base.Tie || r.Header.Groups != len(r.Cut.Tails)) {
		err = errors.New("it is from another archive")
	}
	return unusable(base.Name, err)
}

// applySegments replays all groups side by side. last is the segment that has named the cut.
func (r *Replayed) applySegments(ctx context.Context, store Store, last *segment) error {
	type part struct {
		segment uint64
		runs    []archive.Run
	}
	work, ctx := errgroup.WithContext(ctx)
	queues := make([]chan part, len(r.groups))
	var writes atomic.Int64
	for g, m := range r.groups {
		queues[g] = make(chan part, readAhead)
		work.Go(func() error {
			for p := range queues[g] {
				for _, run := range p.runs {
					n, err := run.Replay(m, r.Cut.Tails[run.Group].Index)
					if err != nil {
						return unusable(segmentName(p.segment), err)
					}
					writes.Add(int64(n))
				}
			}
			return nil
		})
	}
	work.Go(func() error {
		defer func() {
			for _, q := range queues {
				close(q)
			}
		}()
		return eachSegment(ctx, store, r.Cut.Base.From, last.Number, func(s *segment) error {
			if s.Archive != last.Archive {
				return fmt.Errorf("%s and %s are from different archives", segmentName(s.Number), segmentName(last.Number))
			}
			runs := map[cluster.GroupID][]archive.Run{}
			for _, run := range s.runs {
				runs[run.Group] = append(runs[run.Group], run)
			}
			for g := range runs {
				select {
				case queues[g] <- part{s.Number, runs[g]}:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	})
	if err := work.Wait(); err != nil {
		return err
	}
	r.Writes = writes.Load()
	for g, at := range r.Cut.Tails {
		if r.groups[g].Applied != at {
			return fmt.Errorf("the segments up to %s bring group %d to entry %+v, and not to the cut's %+v", segmentName(last.Number), g, r.groups[g].Applied, at)
		}
	}
	return nil
}

// readAhead is how many segments are read at a time.
const readAhead = 8

// eachSegment calls use for the segments from first to last, in order, and checks that each was written after the one before.
func eachSegment(ctx context.Context, store Store, first, last uint64, use func(*segment) error) error {
	type result struct {
		*segment
		err error
	}
	var reads []chan result
	var previous *segment
	for next := first; next <= last || len(reads) > 0; reads = reads[1:] {
		for ; next <= last && len(reads) < readAhead; next++ {
			read := make(chan result, 1)
			reads = append(reads, read)
			go func(n uint64) {
				s, err := readSegment(ctx, store, n)
				read <- result{s, err}
			}(next)
		}
		got := <-reads[0]
		if got.err != nil {
			return got.err
		}
		if err := errors.Join(ctx.Err(), got.follows(previous)); err != nil {
			return err
		}
		if err := use(got.segment); err != nil {
			return err
		}
		previous = got.segment
	}
	return nil
}

// EachGroup stops at the first error.
func (r *Replayed) EachGroup(use func(*kv.State) error) error {
	for _, m := range r.groups {
		if err := use(m.KV); err != nil {
			return err
		}
	}
	return nil
}

// Backup returns the state as an ordinary backup.
func (r *Replayed) Backup() io.ReadCloser {
	out, in := io.Pipe()
	go func() { in.CloseWithError(backup.Write(in, r.Header, r.groups)) }()
	return out
}

// Check reads every segment, and every base that a cut needs. It returns the oldest cut that can be restored.
func Check(ctx context.Context, store Store) (oldest archive.Cut, _ error) {
	c, err := list(ctx, store)
	if err != nil || len(c.segments) == 0 {
		return oldest, err
	}
	first, checked := c.segments[0], ""
	err = eachSegment(ctx, store, first, c.last(), func(s *segment) error {
		base := s.Cut.Base
		_, listed := c.bases[base.Name]
		if pruned := !listed && base.From < first; pruned || base.Name == checked {
			return nil
		}
		if base.From < first {
			return fmt.Errorf("%s is missing", segmentName(base.From))
		}
		if checked == "" {
			oldest = s.Cut
		}
		checked = base.Name
		return (&Replayed{Cut: s.Cut}).loadBase(ctx, store)
	})
	return oldest, err
}
