package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/server/backup"
)

// No segment names a later one, so only other files can show that the last ones are missing.
// A reach mark is an empty file whose name has the number and the date of a stored segment. It sorts
// before the segments, so a copy that is interrupted among those has it. See journal/535-an-archive-without-its-last-files.md.

const reachPrefix = "reach-"

var reachPattern = regexp.MustCompile(`^` + reachPrefix + `(\d{12})-(\d+)$`)

type reach struct {
	segment uint64
	sealed  int64
}

func (r reach) name() string { return fmt.Sprintf("%s%012d-%d", reachPrefix, r.segment, r.sealed) }

// markReach puts a mark for the stored segment h in the place of the listed ones.
func (c *catalog) markReach(ctx context.Context, h *header) error {
	latest := reach{h.Number, h.Sealed}
	if err := c.store.Create(ctx, latest.name(), strings.NewReader(""), 0); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, old := range c.reaches {
		if old == latest {
			continue
		}
		if err := c.store.Remove(ctx, old.name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkEnd fails if a mark or a base shows that the archive went on for long after last, the header of its last segment.
// A number alone would not do: an archiver that has lost segments uses their numbers again.
func (c *catalog) checkEnd(ctx context.Context, last *header) error {
	check := func(name string, after int64) error {
		if short := time.Duration(after) * time.Millisecond; short > last.slack() {
			return fmt.Errorf("the files after %s are missing, since %s is from %v after the last cut; find them, or to accept the loss of the writes in between, give --until %s",
				segmentName(last.Number), name, short, untilFor(last.Cut))
		}
		return nil
	}
	for _, r := range c.reaches {
		if err := check(r.name(), r.sealed-byCluster(last.Cut)); err != nil && r.segment > last.Number {
			return err
		}
	}
	for name, from := range c.bases {
		var h backup.Header
		readHeader := func(file io.Reader) (err error) {
			h, err = backup.ReadHeader(file)
			return err
		}
		if from <= last.Number || load(ctx, c.store, name, readHeader) != nil { // a patch has no header
			continue
		}
		if err := check(name, h.Began.UnixMilli()-byArchiver(last.Cut)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
