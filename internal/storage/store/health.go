package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/syncmark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// The kinds of [Store.Trouble].
var (
	ErrFailed  = errors.New("disk has failed")
	ErrFull    = errors.New("disk is nearly full")
	ErrStalled = errors.New("disk has stalled")
)

// minFree is the space below which a disk is nearly full: a few seconds of a
// busy log, which is time enough to hand over.
const minFree = 512 << 20

// Trouble returns nil, or why the disk cannot be relied on: it has failed, which
// is for good; it waits for room, or a sync has been running for longer than stall;
// or it is nearly full. Trouble reads only memory.
func (s *Store) Trouble(stall time.Duration) error {
	if err := s.log.Err(); err != nil {
		return fmt.Errorf("%w: %w; mend it and restart the node", ErrFailed, err)
	}
	if cause := s.noRoom.Load(); cause != nil {
		return fmt.Errorf("%w: %w; make room, and it carries on", ErrStalled, *cause)
	}
	if busy := s.log.Busy(); busy > stall {
		return fmt.Errorf("%w: a sync in %s has been running for %v", ErrStalled, s.dir, busy.Round(time.Millisecond))
	}
	if now := s.space.Load(); now.free < minFree {
		return fmt.Errorf("%w: %s has %d MiB left; make room for at least %d", ErrFull, now.fullest, now.free>>20, minFree>>20)
	}
	return nil
}

// InMemory reports whether a power cut would empty any of the store's folders.
func (s *Store) InMemory() bool {
	return slices.ContainsFunc([]string{s.dir, s.logDir(), s.snapshotDir()}, vfs.InMemory)
}

// Stats describes a Store. Counts are since it was opened.
type Stats struct {
	LogWritten      int64  // bytes
	Snapshots       uint64 // snapshots saved
	SnapshotWritten int64  // bytes

	LogSize      int64 // bytes of the log that are needed now
	SnapshotSize int64 // bytes in the current snapshots
	Free         int64 // bytes left on the fullest of its volumes
}

type meters struct {
	snapshots                   atomic.Uint64
	logWritten, snapshotWritten atomic.Int64
	latestSync                  atomic.Int64 // how long it took
	logDelayed                  atomic.Int64 // the time by which syncs have exceeded quickSync
	space                       atomic.Pointer[space]
	noRoom                      atomic.Pointer[error] // why the log's writer waits for room, if it does
}

// Stats reads only memory.
func (s *Store) Stats() Stats {
	return Stats{
		LogWritten:      s.logWritten.Load(),
		Snapshots:       s.snapshots.Load(),
		SnapshotWritten: s.snapshotWritten.Load(),
		LogSize:         s.log.Size(),
		SnapshotSize:    s.snapshotSet.bytes.Load(),
		Free:            s.space.Load().free,
	}
}

// LatestSync returns how long the latest batch of the log took to write and sync.
func (s *Store) LatestSync() time.Duration { return time.Duration(s.latestSync.Load()) }

func (s *Store) synced(bytes int, took time.Duration) {
	s.noRoom.Store(nil)
	s.notify()
	s.latestSync.Store(int64(took))
	s.logWritten.Add(int64(bytes))
	s.logDelayed.Add(int64(max(took-quickSync, 0)))
	if s.opts.ObserveSync != nil {
		s.opts.ObserveSync(took)
	}
}

func (s *Store) failed(err error) {
	s.opts.Logger.Error("the disk has failed, and this node will store nothing more; mend it and restart the node", "err", err)
	s.mark.Drop()
	s.notify()
}

func (s *Store) copyFailed(err error) {
	s.opts.Logger.Warn("cannot keep a copy of the log's end, so damage to it may go unnoticed; check the disk, and restart the node", "err", err)
}

func (s *Store) watch() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			s.measureSpace()
			s.keepReserve()
			if s.noRoom.Load() != nil {
				s.planner.retry()
			}
			s.mark.SetBooted(syncmark.Booted())
		case <-s.closed:
			return
		}
	}
}
