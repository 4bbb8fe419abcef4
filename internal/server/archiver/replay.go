package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// A Replayed is a cluster's state at a cut. It is all in memory.
type Replayed struct {
	Header backup.Header
	Cut    archive.Cut
	Writes int64 // that were replayed on the base

	// Warning names the groups whose replay may not give what the cluster had, and the last cut before that. It is empty if there are none.
	Warning string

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
	replays := make([]archive.Replay, len(r.groups))
	var cuts []archive.Cut // of this base, as far as the segments have been read
	for g, m := range r.groups {
		queues[g], replays[g].Machine = make(chan part, readAhead), m
		work.Go(func() error {
			for p := range queues[g] {
				for _, run := range p.runs {
					err := replays[g].Apply(run, r.Cut.Tails[run.Group].Index)
					if _, spoiled := errors.AsType[*archive.Spoiled](err); spoiled {
						return err
					} else if err != nil {
						return unusable(segmentName(p.segment), err)
					}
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
			if n := len(cuts); s.Cut.Base.Name == r.Cut.Base.Name && (n == 0 || cuts[n-1].Found != s.Cut.Found) {
				cuts = append(cuts, s.Cut)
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
	err := work.Wait()
	sound, ambiguous := map[cluster.GroupID]uint64{}, []cluster.GroupID(nil)
	for g, p := range replays {
		r.Writes += int64(p.Writes)
		if p.Ambiguous != 0 {
			sound[cluster.GroupID(g)], ambiguous = p.Ambiguous-1, append(ambiguous, cluster.GroupID(g))
		}
	}
	if spoiled, ok := errors.AsType[*archive.Spoiled](err); ok {
		sound[spoiled.Group] = spoiled.Sound
		return fmt.Errorf("%w; %s", err, lastSound(cuts, sound))
	} else if err != nil {
		return err
	}
	if len(ambiguous) > 0 {
		r.Warning = fmt.Sprintf("SOME WRITES MAY BE MISSING OR DOUBLED in %s, where entries of level 11 may have done something else in the cluster; compare those with your orders; %s",
			placement.GroupNames(ambiguous), lastSound(cuts, sound))
	}
	for g, at := range r.Cut.Tails {
		if r.groups[g].Applied != at {
			return fmt.Errorf("the segments up to %s bring group %d to entry %+v, and not to the cut's %+v", segmentName(last.Number), g, r.groups[g].Applied, at)
		}
	}
	return nil
}

// lastSound tells of the last of cuts that has no group beyond the given index.
func lastSound(cuts []archive.Cut, sound map[cluster.GroupID]uint64) string {
	for _, cut := range slices.Backward(cuts) {
		within := true
		for g, index := range sound {
			within = within && cut.Tails[g].Index <= index
		}
		if within {
			return "to restore the last sound cut, give --until " + untilFor(cut)
		}
	}
	return "no cut is sound since the last base, but --until can name one of an earlier base"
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
