package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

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
