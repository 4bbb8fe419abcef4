package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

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
