package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
)

// A cut has two dates, the cluster's and the archiver's. Either may be wrong, and may fall from one cut to the next.
// So the segments are searched in stretches, within which neither falls. Each header says where its stretch began.

func byCluster(c archive.Cut) int64  { return c.Found }
func byArchiver(c archive.Cut) int64 { return cmp.Or(c.Own, c.Found) }
func earlier(c archive.Cut) int64    { return min(byCluster(c), byArchiver(c)) }
func later(c archive.Cut) int64      { return max(byCluster(c), byArchiver(c)) }

// falls reports whether some date goes back from one cut to the next, by more than right clocks may differ.
func falls(from, to archive.Cut) bool {
	return max(byCluster(from)-byCluster(to), byArchiver(from)-byArchiver(to)) > kv.MaxClockError.Milliseconds()
}

// exactTime stands for this cut and no other, whatever the dates of the rest: its digits after the millisecond come from its number.
func exactTime(c archive.Cut) time.Time {
	return time.UnixMilli(c.Found).Add(time.Duration(c.To%999_999 + 1)).UTC()
}

// untilFor returns what to give as --until for c. A date that the other clock denies could get another cut.
func untilFor(c archive.Cut) string {
	if c.Own == 0 {
		return FormatTime(c.Found)
	}
	return exactTime(c).Format(time.RFC3339Nano)
}

// A stretch is some consecutive segments whose dates do not fall.
type stretch struct {
	store    Store
	segments []uint64
	end      *header // the last that can be read, if any
	doubt    error   // why the one after that cannot
}

// stretches returns them from the oldest on.
func (c *catalog) stretches(ctx context.Context) (all []stretch) {
	for rest := c.segments; len(rest) > 0; {
		s, first := stretch{store: c.store}, 0
		s.end, s.doubt = lastReadable(ctx, c.store, rest)
		if s.end != nil {
			first, _ = slices.BinarySearch(rest, min(s.end.Fell, s.end.Number))
		}
		rest, s.segments = rest[:first], rest[first:]
		all = append(all, s)
	}
	slices.Reverse(all)
	return all
}

func lastReadable(ctx context.Context, store Store, segments []uint64) (_ *header, doubt error) {
	for _, n := range slices.Backward(segments) {
		s, err := readSegment(ctx, store, n)
		if err == nil {
			return new(s.header), doubt
		}
		if doubt = err; ctx.Err() != nil {
			break
		}
	}
	return nil, doubt
}

// search returns a header with the last cut whose date is no later than until, or nil.
// It also returns an error if a segment that cannot be read may have a better one.
func (s stretch) search(ctx context.Context, until int64, date func(archive.Cut) int64) (found *header, doubt error) {
	found, doubt = s.end, s.doubt
	if found != nil && date(found.Cut) > until {
		// Each segment repeats the latest cut, so one that cannot be read is no later than the next that can.
		end := sort.Search(len(s.segments), func(i int) bool {
			for _, n := range s.segments[i:] {
				if next, err := readSegment(ctx, s.store, n); err == nil || ctx.Err() != nil {
					return err != nil || date(next.Cut) > until
				}
			}
			return true
		})
		found, doubt = lastReadable(ctx, s.store, s.segments[:end])
		if found != nil && doubt == nil {
			_, doubt = readSegment(ctx, s.store, found.Number+1)
		}
	}
	if found == nil || found.Cut.To == 0 || date(found.Cut) > until {
		return nil, doubt
	}
	return found, doubt
}

// A claim is the last cut of a stretch by some time, if one of the clocks is believed.
type claim struct {
	*header
	short time.Duration // of that time, by that clock
	doubt error
}

func (c claim) near() bool { return c.short <= c.slack() }

// holdsByBoth reports whether the cut is shortly before until, whichever clock is believed.
func (c claim) holdsByBoth(until int64) bool {
	return later(c.Cut) <= until && until-earlier(c.Cut) <= c.slack().Milliseconds()
}

// claims returns one for each cut that may be the last by until. If there is none, the error says what could not be read.
func (c *catalog) claims(ctx context.Context, until int64) (all []claim, unread error) {
	for _, s := range c.stretches(ctx) {
		for _, date := range []func(archive.Cut) int64{byCluster, byArchiver} {
			h, doubt := s.search(ctx, until, date)
			if h == nil {
				unread = cmp.Or(unread, doubt)
				continue
			}
			found := claim{h, time.Duration(until-date(h.Cut)) * time.Millisecond, doubt}
			if i := slices.IndexFunc(all, func(c claim) bool { return c.Cut.To == h.Cut.To }); i >= 0 {
				all[i].short = min(all[i].short, found.short)
			} else {
				all = append(all, found)
			}
			if found.holdsByBoth(until) {
				break
			}
		}
	}
	return all, unread
}

// find returns a header whose cut is the last that was found by until, or the last of all if that is zero.
// It fails if a segment that cannot be read may have a better one, or if the dates leave in doubt which that is.
func (c *catalog) find(ctx context.Context, until time.Time) (*header, error) {
	if len(c.segments) == 0 {
		return nil, errors.New("the archive has no cut, nor any segment")
	}
	var found claim
	var err error
	if until.IsZero() {
		all := stretch{store: c.store, segments: c.segments}
		all.end, all.doubt = lastReadable(ctx, c.store, c.segments)
		found.header, found.doubt = all.search(ctx, math.MaxInt64, byCluster)
		if found.header == nil {
			err = cmp.Or(found.doubt, errors.New("the archive has no cut, since its first base was never finished"))
		}
	} else if claims, unread := c.claims(ctx, until.UnixMilli()); len(claims) > 0 {
		found, err = settle(claims, until)
	} else {
		err = cmp.Or(unread, fmt.Errorf("the archive has no cut from before %s", FormatTime(until.UnixMilli())))
	}
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	if found.doubt != nil && found.Cut.Found != until.UnixMilli() {
		return nil, fmt.Errorf("%w; for the last cut before it, give --until %s", found.doubt, untilFor(found.Cut))
	}
	return found.header, nil
}

// settle picks the claim that until names exactly, or else the only one that holds by both clocks, or else the only one that is near.
// Unless it is named, no cut is picked that either clock puts after until.
func settle(claims []claim, until time.Time) (claim, error) {
	those := func(are func(claim) bool) []claim {
		return slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return !are(c) })
	}
	if named := those(func(c claim) bool { return exactTime(c.Cut).Equal(until) }); len(named) == 1 {
		return named[0], nil
	}
	best := those(func(c claim) bool { return c.holdsByBoth(until.UnixMilli()) })
	if len(best) == 0 {
		best = those(claim.near)
	}
	if len(best) == 0 {
		best = append(best, slices.MinFunc(claims, func(a, b claim) int { return cmp.Compare(a.short, b.short) }))
	}
	if len(best) == 1 && later(best[0].Cut) <= until.UnixMilli() {
		return best[0], nil
	}
	var ways []string
	for _, c := range best {
		ways = append(ways, fmt.Sprintf("for the cut of %s, which is from %s by the cluster's clocks and from %s by the archiver's, give --until %s",
			segmentName(c.Cut.To), FormatTime(byCluster(c.Cut)), FormatTime(byArchiver(c.Cut)), exactTime(c.Cut).Format(time.RFC3339Nano)))
	}
	return claim{}, fmt.Errorf("some clocks were wrong, so it is not sure which cut is the last by that time; %s", strings.Join(ways, "; "))
}

// firstNeeded returns the first segment that a restore to since, or to any later time, may need. It returns 0 if all may be.
// A cut is old only if both its dates are, and no cut before it is young by both. An error means that more may be needless.
func (c *catalog) firstNeeded(ctx context.Context, since time.Time) (first uint64, _ error) {
	for _, s := range c.stretches(ctx) {
		old, doubt := s.search(ctx, since.UnixMilli(), later)
		if old != nil {
			first = old.Cut.Base.From
		}
		if s.end == nil || earlier(s.end.Cut) > since.UnixMilli() {
			return first, doubt
		}
	}
	return first, nil
}
