package node

import (
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// A syncTimer says when the log is to begin a batch, so that the entries of one intake share a sync. Paced nodes
// propose at the same moments, so the peers' entries come within a few rounds of each other, and after a node's own.
// Those that began a batch at once would only make the rest wait for a whole sync. See journal 271.
type syncTimer struct {
	own, peers, other atomic.Bool   // the kinds of record that have been appended since the last run of wait
	due               time.Duration // or 0
}

const (
	// ownWait is for a leader's entries, which its followers can commit without its disk.
	ownWait   = time.Millisecond
	peersWait = 300 * time.Microsecond
)

// note may be called by any goroutine, after it has appended r.
func (t *syncTimer) note(r *disk.Record) {
	kind := &t.peers
	if len(r.Entries) == 0 {
		kind = &t.other
	} else if r.State.Vote == r.State.Replica {
		kind = &t.own
	}
	if !kind.Load() {
		kind.Store(true)
	}
}

// wait returns for how long the next batch is to wait. If that is 0, the caller must begin it.
func (t *syncTimer) wait(now time.Duration, pace reactor.Pace) time.Duration {
	own, peers, other := t.own.Swap(false), t.peers.Swap(false), t.other.Swap(false)
	if own {
		t.beginBy(now + min(ownWait, pace.Intake/2))
	}
	if peers {
		t.beginBy(now + min(peersWait, pace.Intake/10))
	}
	if other || now >= t.due {
		t.due = 0
		return 0
	}
	return t.due - now
}

func (t *syncTimer) beginBy(when time.Duration) {
	if t.due == 0 || when < t.due {
		t.due = when
	}
}
