package archiver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
)

const (
	segmentPrefix = "segment-"
	basePrefix    = "base-"
)

// FormatTime shows a cut's time exactly, so that it can be given back.
func FormatTime(millis int64) string {
	return time.UnixMilli(millis).UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

var (
	segmentPattern = regexp.MustCompile(`^` + segmentPrefix + `(\d{12})$`)
	basePattern    = regexp.MustCompile(`^` + basePrefix + `(\d{12})-\w+$`)
)

func segmentName(n uint64) string    { return fmt.Sprintf("%s%012d", segmentPrefix, n) }
func newBaseName(from uint64) string { return fmt.Sprintf("%s%012d-%s", basePrefix, from, rand.Text()) }

// A catalog is what a store has held at one time. It ignores files of other names.
type catalog struct {
	store    Store
	segments []uint64          // in order
	bases    map[string]uint64 // the first segment that each needs
	blind    bool              // the store has segments, and its listing showed none
}

// list also asks by name for the segments after the last that is listed, since a listing may lag.
func list(ctx context.Context, store Store) (*catalog, error) {
	names, err := store.List(ctx)
	if err != nil {
		return nil, err
	}
	c := &catalog{store: store, bases: map[string]uint64{}}
	for _, name := range names {
		if match := segmentPattern.FindStringSubmatch(name); match != nil {
			n, _ := strconv.ParseUint(match[1], 10, 64)
			c.segments = append(c.segments, n)
		} else if match := basePattern.FindStringSubmatch(name); match != nil {
			c.bases[name], _ = strconv.ParseUint(match[1], 10, 64)
		}
	}
	slices.Sort(c.segments)
	for listed := len(c.segments); ; c.segments = append(c.segments, c.last()+1) {
		if has, err := store.Has(ctx, segmentName(c.last()+1)); !has {
			c.blind = listed == 0 && len(c.segments) > 0
			return c, err
		}
	}
}

// last returns 0 if there is no segment.
func (c *catalog) last() uint64 {
	if len(c.segments) == 0 {
		return 0
	}
	return c.segments[len(c.segments)-1]
}

// confirm fails with [errLost] if a file is not there that is needed to get from h's base to h.
func (c *catalog) confirm(ctx context.Context, h archive.Head) error {
	var unlisted []string
	for _, name := range h.Base.Files() {
		if _, listed := c.bases[name]; !listed {
			unlisted = append(unlisted, name)
		}
	}
	for n := h.Base.From; n != 0 && n <= h.Number; n++ {
		if _, listed := slices.BinarySearch(c.segments, n); !listed {
			unlisted = append(unlisted, segmentName(n))
		}
	}
	for _, name := range unlisted {
		if has, err := c.store.Has(ctx, name); !has {
			return cmp.Or(err, fmt.Errorf("%w: %s", errLost, name))
		}
	}
	return nil
}

func readFile(ctx context.Context, store Store, name string) ([]byte, error) {
	file, err := store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// readSegment returns an error that names the file.
func readSegment(ctx context.Context, store Store, n uint64) (s *segment, err error) {
	file, err := readFile(ctx, store, segmentName(n))
	if err == nil {
		s, err = decodeSegment(file)
	}
	if err == nil && s.Number != n {
		err = fmt.Errorf("it is a copy of %s", segmentName(s.Number))
	}
	return s, unusable(segmentName(n), err)
}

var errMissing = errors.New("missing")

func unusable(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is %w", name, errMissing)
	}
	return fmt.Errorf("%s: %w", name, err)
}

// follows checks that s is the segment that was written after previous.
func (s *segment) follows(previous *segment) error {
	if previous == nil || bytes.Equal(s.Previous, previous.sum) {
		return nil
	}
	return fmt.Errorf("%s was not written after %s: one of them is from another archive", segmentName(s.Number), segmentName(previous.Number))
}

var errNoCut = errors.New("the archive has no cut")

// find returns a segment whose cut is the last that was found by until, or the last of all if that is zero.
// It fails if a segment that cannot be read may have a better one.
func (c *catalog) find(ctx context.Context, until time.Time) (*segment, error) {
	if len(c.segments) == 0 {
		return nil, fmt.Errorf("%w, nor any segment", errNoCut)
	}
	// Each segment repeats the latest cut, so one that cannot be read is no later than the next that can.
	end := len(c.segments)
	if !until.IsZero() {
		end = sort.Search(end, func(i int) bool {
			for _, n := range c.segments[i:] {
				if s, err := readSegment(ctx, c.store, n); err == nil || ctx.Err() != nil {
					return err != nil || s.Cut.Found > until.UnixMilli()
				}
			}
			return true
		})
	}
	var found *segment
	var doubt error
	for ; end > 0 && found == nil && ctx.Err() == nil; end-- {
		if s, err := readSegment(ctx, c.store, c.segments[end-1]); err == nil {
			found = s
		} else {
			doubt = err
		}
	}
	if found != nil && found.Number < c.last() && doubt == nil {
		_, doubt = readSegment(ctx, c.store, found.Number+1)
	}
	switch none := found == nil || found.Cut.To == 0 || !until.IsZero() && found.Cut.Found > until.UnixMilli(); {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case none && doubt != nil:
		return nil, doubt
	case none && until.IsZero():
		return nil, fmt.Errorf("%w, since its first base was never finished", errNoCut)
	case none:
		return nil, fmt.Errorf("%w from before %s", errNoCut, FormatTime(until.UnixMilli()))
	case doubt != nil && found.Cut.Found != until.UnixMilli():
		return nil, fmt.Errorf("%w; for the last cut before it, give --until %s", doubt, FormatTime(found.Cut.Found))
	}
	return found, nil
}

// prune removes the bases and segments that are needed neither for a restore to since, nor to any later time.
func (c *catalog) prune(ctx context.Context, since time.Time) error {
	oldest, err := c.find(ctx, since)
	if errors.Is(err, errNoCut) {
		return nil
	} else if err != nil {
		return err
	}
	// Bases go first, so that every base that is left has its segments.
	var needless []string
	for _, name := range slices.Sorted(maps.Keys(c.bases)) {
		if c.bases[name] < oldest.Cut.Base.From {
			needless = append(needless, name)
		}
	}
	for _, n := range c.segments {
		if n < oldest.Cut.Base.From {
			needless = append(needless, segmentName(n))
		}
	}
	for _, name := range needless {
		if err := c.store.Remove(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
