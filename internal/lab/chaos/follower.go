package chaos

import (
	"context"
	"fmt"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A follower reads the feed of a section's editions, and asks another node for each page.
type follower struct {
	load    *load
	section *section
	conns   []*conn
	asked   int

	tag    tag
	cursor string
}

func newFollower(l *load, s *section) *follower {
	return &follower{load: l, section: s, conns: l.connsToAll(4 * l.cluster.Config().ElectionTimeout), tag: s.tag(), cursor: history.FeedStart}
}

// work follows each sale until the next has begun and it has caught up.
func (f *follower) work(ctx context.Context) {
	defer closeAll(f.conns)
	for !f.load.stopping.Load() && ctx.Err() == nil {
		f.asked++
		op := f.readPage(f.conns[f.asked%len(f.conns)], false)
		if now := f.section.tag(); now != f.tag && isEmptyPage(op) {
			f.tag, f.cursor = now, history.FeedStart
		}
		sleep.For(ctx, 2*beat)
	}
}

// finish reads to the end of the feed, once every write is settled.
func (f *follower) finish(c *conn) error {
	for {
		switch op := f.readPage(c, true); {
		case isEmptyPage(op):
			return nil
		case op.Answer != history.Served && !isTrimmed(op):
			return fmt.Errorf("the healed cluster did not serve the feed: %v", op)
		}
	}
}

func (f *follower) readPage(c *conn, final bool) *history.Op {
	op := &history.Op{Args: history.Changes(string(f.tag), f.cursor), Final: final}
	c.exchange(op)
	if op.Answer == history.Served {
		f.cursor = op.Result[0].Text
	} else if isTrimmed(op) { // every replica has restarted
		f.cursor = history.FeedStart
	}
	return op
}

func isEmptyPage(op *history.Op) bool { return len(op.Result) == 1 }

func isTrimmed(op *history.Op) bool { return strings.HasPrefix(op.Reason, "TRIMMED") }
