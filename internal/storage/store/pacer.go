package store

import (
	"sync"
	"time"
)

// idlePace is the bytes a second that snapshots get beside an idle log.
const idlePace = 32 << 20

// catchUpFactor is how many times faster deltas go while they catch up; see [planner].
const catchUpFactor = 4

// quickSync is the time beyond which a sync of the log is taken to be waiting for a busy disk.
const quickSync = 5 * time.Millisecond

// A pacer spreads out the snapshots that only serve to cut the log. At full speed
// they would fill the disk's queue, and every sync would wait in it.
//
// They earn three bytes for every four that the log writes, and idlePace while it does not wait. What is not
// spent at once is lost. If the budget asks for more, the log runs over it, up to about four thirds of the state.
type pacer struct {
	earned func() int64 // falls only as a slow sync ends
	closed <-chan struct{}

	mu    sync.Mutex
	spent int64
}

func (s *Store) newPacer() *pacer {
	opened := time.Now()
	return &pacer{closed: s.closed, earned: func() int64 {
		idle := time.Since(opened) - time.Duration(s.logDelayed.Load())
		return s.logWritten.Load()*3/4 + int64(idle.Seconds()*idlePace)
	}}
}

// wait returns when it is the turn of n more bytes, or the store is closed.
func (p *pacer) wait(n int) {
	p.mu.Lock()
	turn := max(p.spent, p.earned()-pageSize)
	p.spent = turn + int64(n)
	p.mu.Unlock()
	for p.earned() < turn && pause(p.closed) {
	}
}

// pause leaves the disk to the log for a moment. It reports whether the store is still open.
func pause(closed <-chan struct{}) bool {
	select {
	case <-time.After(time.Millisecond):
		return true
	case <-closed:
		return false
	}
}
