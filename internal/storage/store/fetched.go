package store

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file gives a fetched snapshot the first claim to room. It may have been minutes on its way, and one of the node's own is soon written again.

// BeginFetched implements [disk.Disk].
func (s *Store) BeginFetched(meta disk.SnapshotMeta, sizes disk.FetchSizes) disk.SnapshotWriter {
	return s.startDraft(&draft{meta: meta, most: math.MaxInt64, fetched: &sizes}, (*draft).save)
}

// underWay lists the drafts that have not ended.
type underWay struct {
	mu     sync.Mutex
	drafts []*draft
}

func (u *underWay) add(d *draft) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.drafts = append(u.drafts, d)
}

func (u *underWay) remove(d *draft) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.drafts = slices.DeleteFunc(u.drafts, func(other *draft) bool { return other == d })
}

func (u *underWay) anyOwn() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.drafts, func(d *draft) bool { return d.fetched == nil })
}

// fitsBeside reports whether g may begin a snapshot of its own. The disk's limit plans for two files of a group.
// One that is fetching gets a third only if so many free bytes hold that, and the rest of all transfers.
func (u *underWay) fitsBeside(g cluster.GroupID, free int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	fetching := false
	for _, d := range u.drafts {
		if d.fetched == nil {
			continue
		}
		fetching = fetching || d.meta.Group == g
		free -= max(d.fetched.Bytes-d.written.Load(), 0)
		if d.meta.Group == g || slices.ContainsFunc(u.drafts, func(own *draft) bool { return own != d && own.meta.Group == d.meta.Group }) {
			free -= d.fetched.OwnBytes
		}
	}
	return !fetching || free >= 0
}

// freeForSnapshots is the latest measurement, less the snapshots that have been written since.
func (s *Store) freeForSnapshots() int64 {
	now := s.space.Load()
	return now.snapshotsFree - (s.snapshotWritten.Load() - now.snapshotsWritten) - lowWater
}

// afterOwn repeats a step of a fetched snapshot that finds no room while one of the node's own is under way.
// That will soon fail too, or free the file that it replaces.
func (s *Store) afterOwn(step func() error) error {
	for began := time.Now(); ; {
		beside := s.underWay.anyOwn()
		err := step()
		if !vfs.NoRoom(err) || !beside && !s.underWay.anyOwn() || time.Since(began) > snapshotPatience || !pause(s.closed) {
			return err
		}
	}
}
