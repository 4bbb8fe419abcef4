package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
)

// Check reads every segment, and every copy that a cut needs. It returns the oldest cut that can be restored.
// A file may be missing only if pruning explains that, which may go on meanwhile, or have been interrupted.
func Check(ctx context.Context, store Store) (oldest archive.Cut, _ error) {
	c, err := list(ctx, store)
	if err != nil || len(c.segments) == 0 {
		return oldest, err
	}
	for first := c.segments[0]; ; {
		oldest, err := c.checkFrom(ctx, first)
		if !errors.Is(err, errMissing) {
			return oldest, err
		}
		now, failure := list(ctx, store)
		if failure != nil || len(now.segments) == 0 {
			return oldest, err
		}
		kept := now.firstKept(ctx)
		if kept <= first {
			return oldest, err
		}
		c, first = now, kept
	}
}

// firstKept returns the first segment that the archiver is sure not to prune yet, or else the first of all.
func (c *catalog) firstKept(ctx context.Context) uint64 {
	last, err := readSegment(ctx, c.store, c.last())
	if err != nil || last.Keep == 0 {
		return c.segments[0]
	}
	first, err := c.firstNeeded(ctx, time.UnixMilli(last.Sealed).Add(last.slack()-last.Keep))
	if err != nil {
		return c.segments[0]
	}
	return max(c.segments[0], first)
}

func (c *catalog) checkFrom(ctx context.Context, first uint64) (oldest archive.Cut, err error) {
	checked := map[string]bool{}
	err = eachSegment(ctx, c.store, first, c.last(), func(s *segment) error {
		base := s.Cut.Base
		if _, listed := c.bases[base.Name]; base.From < first && listed && first == c.segments[0] {
			return fmt.Errorf("%s is %w", segmentName(base.From), errMissing)
		}
		if base.From < first {
			return nil
		}
		if len(checked) == 0 {
			oldest = s.Cut
		}
		if !checked[base.Name] {
			checked[base.Name] = true
			if err := (&Replayed{Cut: s.Cut}).loadBase(ctx, c.store); err != nil {
				return err
			}
		}
		for g, patch := range base.Patches {
			if !checked[patch.Name] {
				checked[patch.Name] = true
				if _, err := loadPatch(ctx, c.store, g, patch); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return oldest, err
}
