package node

import (
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A syncTimer says when the log is to begin a batch. Paced nodes propose at the same moments, so the peers' entries
// come one round after a node's own. Its own wait for those, which would otherwise wait for a whole sync.
// Followers can commit an entry without its leader's disk.
type syncTimer struct {
	own, other atomic.Bool   // the kinds of record that have been appended since the last batch
	due        time.Duration // or 0
}

// note may be called by any goroutine, after it has appended r.
func (t *syncTimer) note(r *disk.Record) {
	kind := &t.other
	if len(r.Entries) > 0 && r.State.Vote == r.State.Replica {
		kind = &t.own
	}
	if !kind.Load() {
		kind.Store(true)
	}
}

// wait returns for how long the next batch is to wait. If that is 0, the caller must begin it.
func (t *syncTimer) wait(now, round time.Duration) time.Duration {
	if t.due == 0 && t.own.Swap(false) {
		t.due = now + 2*round
	}
	if t.other.Swap(false) || now >= t.due {
		t.due = 0
		t.own.Store(false)
		return 0
	}
	return t.due - now
}
