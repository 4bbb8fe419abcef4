package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file stops the log while it can still be cut. That takes room for snapshots, and room in the log
// for their releases. A writer that has run out of room in the middle of a batch could write none.

const (
	// releaseRoom is the part of the reserve that records never get. It holds a release of each of 1,024 groups.
	releaseRoom = 6 << 20

	// logSlack is how far a log may pass its room.
	logSlack = reserveSize - releaseRoom

	// snapshotPatience is several of the planner's retries.
	snapshotPatience = 3 * time.Second
)

// A logCeiling keeps the log out of the snapshots' room. A log that is found beyond its own room may still grow
// by its part of the reserve, since another program may have taken that room, and deletes must go on.
// Only the log's writer changes a ceiling, but for tried.
type logCeiling struct {
	most   int64        // bytes of log, or 0 while it is within its room
	raised time.Time    // when that last rose
	tried  atomic.Int64 // when a snapshot last tried to write, by sinceOpen
}

func (c *logCeiling) reached(size, room int64, sinceTried time.Duration) bool {
	slack := size + logSlack
	switch {
	case size <= room:
		c.most = 0
		return false
	case c.most == 0 || slack < c.most:
		c.most, c.raised = slack, time.Now()
	case size >= c.most && min(sinceTried, time.Since(c.raised)) > snapshotPatience:
		// The groups that pin the log begin no snapshot, so they may need a record first.
		c.most, c.raised = size+leastPace, time.Now()
	}
	return size >= c.most
}

func (s *Store) sinceOpen() time.Duration { return time.Since(s.opened) }

// refuseRecords returns why the log has no room for a batch that makes its files grow by so many bytes, or nil.
func (s *Store) refuseRecords(growth int64) error {
	if !s.logTokens.mayWait() {
		return nil
	}
	now := s.space.Load()
	if s.logCeiling.reached(s.log.Size(), now.LogRoom(), s.sinceOpen()-time.Duration(s.logCeiling.tried.Load())) {
		return fmt.Errorf("the log must wait for snapshots to be written in %s: %w", s.snapshotDir(), syscall.ENOSPC)
	}
	if now.free < reserveBelow && s.spareForLog() < releaseRoom+growth {
		return fmt.Errorf("%s: %w", s.logDir(), syscall.ENOSPC)
	}
	return nil
}

// spareForLog returns the bytes that the log's next batch can count on. The next segment may be made meanwhile.
func (s *Store) spareForLog() int64 {
	free := s.freeIn(s.logDir())
	return s.reserve.Held() + max(free-wal.LargestSegment(s.budget()), 0)
}
