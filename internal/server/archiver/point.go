package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// A Point is a cut that has been chosen for a replay.
type Point struct {
	Cluster string
	Addrs   []string  // that its nodes had then, or at the archive's end
	Asked   time.Time // every write that was acknowledged before this is in the cut

	store Store
	last  *segment // which names the cut
}

// Choose returns the last cut that was found by until, or the last of all if that is zero.
// It refuses a cut that is far short of that time, or of the archive's latest file.
func Choose(ctx context.Context, store Store, until time.Time) (*Point, error) {
	c, err := list(ctx, store)
	if err != nil {
		return nil, err
	}
	found, err := c.find(ctx, until)
	if err != nil {
		return nil, err
	}
	if found.Level > cluster.NewestLevel {
		return nil, fmt.Errorf("the archive is of level %d; use a newer release", found.Level)
	}
	if base := found.Cut.Base; !until.IsZero() && base.From < c.segments[0] {
		return nil, fmt.Errorf("%s is missing; was that time longer ago than --keep?", segmentName(base.From))
	}
	if err := found.checkReach(until); err != nil {
		return nil, err
	}
	if until.IsZero() {
		if err := c.checkEnd(ctx, found); err != nil {
			return nil, err
		}
	}
	last, err := readSegment(ctx, store, found.Cut.To) // a later segment may have later settings
	if err != nil {
		return nil, err
	}
	addrs := last.Addrs
	if end, err := readSegment(ctx, store, c.last()); err == nil { // it may be the damage that until avoids
		addrs = slices.Concat(addrs, end.Addrs)
	}
	slices.Sort(addrs)
	return &Point{last.Cluster, slices.Compact(addrs), time.UnixMilli(last.Cut.Asked), store, last}, nil
}

// checkReach fails if h's cut is far short of until or, if that is zero, of h's own entries.
func (h *header) checkReach(until time.Time) error {
	goal, date, what := until.UnixMilli(), later(h.Cut), "that time"
	if until.IsZero() {
		goal, date, what = h.Sealed, h.Cut.Found, "the last writes that the archiver saw"
	}
	if short := time.Duration(goal-date) * time.Millisecond; short > h.slack() {
		return fmt.Errorf("the last cut before %s is %v earlier, so the writes in between would be lost: files are missing, or the archiver marked no cuts then; "+
			"to accept that, give --until %s", what, short, untilFor(h.Cut))
	}
	return nil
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
	r.Header.Began, r.Header.Settings, r.Header.Cut, r.Header.Apart = p.Asked.UTC(), last.Settings, r.Cut.Tails, ""
	r.Header.Layout, r.Header.Addrs = *cmp.Or(last.Layout, &r.Header.Layout), p.Addrs
	return r, nil
}

func (r *Replayed) loadBase(ctx context.Context, store Store) error {
	base := r.Cut.Base
	err := load(ctx, store, base.Name, func(file io.Reader) (err error) {
		r.Header, r.groups, err = backup.Load(file)
		if err == nil && (r.Header.Tie != base.Tie || r.Header.Groups != len(r.Cut.Tails)) {
			err = errors.New("it is from another archive")
		}
		return err
	})
	if err != nil {
		return err
	}
	for g := range cluster.GroupID(len(r.groups)) {
		if patch, ok := base.Patches[g]; ok {
			r.groups[g].KV.Close()
			r.groups[g], err = loadPatch(ctx, store, g, patch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func loadPatch(ctx context.Context, store Store, g cluster.GroupID, p archive.Patch) (m *machine.Machine, err error) {
	err = load(ctx, store, p.Name, func(file io.Reader) error {
		m, err = backup.LoadPatch(file, g, p.Tie)
		return err
	})
	return m, err
}

// load returns an error that names the file.
func load(ctx context.Context, store Store, name string, read func(io.Reader) error) error {
	file, err := store.Open(ctx, name)
	if err != nil {
		return unusable(name, err)
	}
	defer file.Close()
	return unusable(name, read(file))
}
