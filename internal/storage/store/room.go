package store

import (
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/room"
)

// This file keeps a node from filling its own disk, and carries it over a time in which something else does.

const (
	reserveFile = "reserve" // in the log's folder

	// reserveSize is some 2,500 small batches of the log, and releaseRoom.
	reserveSize = 16 << 20

	// reserveBelow is the free space from which the reserve is taken. A disk with more is not filled between two measurements.
	reserveBelow = 4 << 30

	// lowWater is the free space below which a volume takes no more data, whatever has filled it.
	lowWater = 8 << 20

	// roomInterval is how often the log's writer tries again while it finds no room.
	roomInterval = 20 * time.Millisecond
)

// A space is one measurement of a store's volumes.
type space struct {
	fullest string // the folder that has the least left
	free    int64  // there
	short   bool   // some volume is below lowWater
	room.Volumes

	snapshotsFree    int64 // on their volume
	snapshotsWritten int64 // by then
}

// Room returns how many bytes of data the disk can keep, and whether something else has filled it. It reads only memory.
func (s *Store) Room() (limit int64, short bool) {
	now := s.space.Load()
	return now.Limit(), now.short || s.noRoom.Load() != nil
}

// A folderUse is a folder's volume, and what the store could use again of the files in it.
type folderUse struct {
	volume        uint64
	free          int64
	used, largest int64
	files         int
}

// reusable reports whether the store will ever free a file. It keeps retired replicas for the operator.
func reusable(name string) bool {
	return name == reserveFile || slices.Contains([]string{".wal", ".snap", draftSuffix}, filepath.Ext(name))
}

// measureFolder takes a file system that will not tell its free space to have plenty.
func (f *folder) measureFolder(dir string) (u folderUse) {
	names, _ := f.fs.List(dir)
	for _, name := range names {
		if info, err := f.fs.Stat(filepath.Join(dir, name)); err == nil && reusable(name) {
			u.used, u.largest = u.used+info.Size, max(u.largest, info.Size)
		}
	}
	info, _ := f.fs.Stat(dir)
	u.files, u.volume, u.free = len(names), info.Volume, f.freeIn(dir)
	return u
}

func (f *folder) freeIn(dir string) int64 {
	free, err := f.fs.Free(dir)
	if err != nil {
		return math.MaxInt64 >> 8
	}
	return free
}

// A listing is a measurement of the snapshots' folder.
type listing struct {
	folderUse
	at      time.Time
	written int64 // bytes of snapshots by then
}

// listingRest is for how long each file in a listing makes that last, while no snapshot is written.
const listingRest = 10 * time.Millisecond

// measureSnapshots spares an idle node with many groups a look at every file in every second.
func (s *Store) measureSnapshots() folderUse {
	l, written := &s.listing, s.snapshotWritten.Load()
	if written != l.written || time.Since(l.at) >= time.Duration(l.files)*listingRest {
		*l = listing{s.measureFolder(s.snapshotDir()), time.Now(), written}
	} else {
		l.free = s.freeIn(s.snapshotDir())
	}
	return l.folderUse
}

// measureSpace looks at all three folders, since the log and the snapshots may have volumes of their own.
func (s *Store) measureSpace() {
	log, snapshots := s.measureFolder(s.logDir()), s.measureSnapshots()
	log.used += s.logEroder.bytes.Load()
	snapshots.used += s.snapshotEroder.bytes.Load()
	now := &space{fullest: s.dir, free: s.freeIn(s.dir), snapshotsFree: snapshots.free, snapshotsWritten: s.listing.written}
	if log.free < now.free {
		now.fullest, now.free = s.logDir(), log.free
	}
	if snapshots.free < now.free {
		now.fullest, now.free = s.snapshotDir(), snapshots.free
	}
	now.short = now.free < lowWater || log.free-(reserveSize-s.reserve.Held()) < lowWater
	now.Volumes = room.Volumes{Log: log.free + log.used - reserveSize - lowWater, LargestSnapshot: snapshots.largest}
	now.CutNeeds = s.snapshotSet.bytes.Load() + snapshots.largest + logSlack
	if log.volume == snapshots.volume {
		now.Log, now.Shared = now.Log+snapshots.used, true
	} else {
		now.Snapshots = snapshots.free + snapshots.used - lowWater
	}
	s.space.Store(now)
}

// keepReserve takes the reserve, or what has been spent of it, once there is room.
func (s *Store) keepReserve() {
	free, lacking := s.freeIn(s.logDir()), reserveSize-s.reserve.Held()
	if lacking > 0 && free-lacking >= lowWater && free < reserveBelow {
		_ = s.reserve.Fill(reserveSize) // or else the next call does
	}
}

// mayWait lets the log's writer wait for room. It is false in Open, MarkCurrent and Bootstrap,
// whose callers wait for the writer, and so could not end that with Close.
func (t *logTokens) mayWait() bool { return t.opened.Load() && t.bootstrapping.Load() == 0 }

// awaitRoom pauses the log's writer, and reports whether it is to try again. Meanwhile
// the log stores nothing, as on a disk that has stalled.
func (s *Store) awaitRoom(cause error) (again bool) {
	if !s.logTokens.mayWait() || s.log.Err() != nil {
		return false
	}
	if s.noRoom.Swap(&cause) == nil {
		s.opts.Logger.Error("this node stores nothing until its disk has room; make room, and it carries on", "err", cause)
	}
	select {
	case <-time.After(roomInterval):
		return true
	case <-s.closed:
		return false
	}
}
