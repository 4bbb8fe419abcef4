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
	reaches  []reach
	blind    bool // the store has segments, and its listing showed none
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
		} else if match := reachPattern.FindStringSubmatch(name); match != nil {
			n, _ := strconv.ParseUint(match[1], 10, 64)
			sealed, _ := strconv.ParseInt(match[2], 10, 64)
			c.reaches = append(c.reaches, reach{n, sealed})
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

// prune removes the bases and segments that are needed neither for a restore to since, nor to any later time.
func (c *catalog) prune(ctx context.Context, since time.Time) error {
	first, doubt := c.firstNeeded(ctx, since)
	// Bases go first, so that every base that is left has its segments.
	var needless []string
	for _, name := range slices.Sorted(maps.Keys(c.bases)) {
		if c.bases[name] < first {
			needless = append(needless, name)
		}
	}
	for _, n := range c.segments {
		if n < first {
			needless = append(needless, segmentName(n))
		}
	}
	for _, name := range needless {
		if err := c.store.Remove(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return doubt
}
