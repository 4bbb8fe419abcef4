package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file keeps an old copy of the data folder from making a later log blank. Tokens say that
// the two do not belong together, but not which is out of date.
//
// Each has the number of the last start that gave up other logs with it, in the name of an empty file.
// The data folder's is durable first. So a log has the higher number only beside another copy of the
// data folder than it was last used with. The number can only refuse a start. It never lets a log count.
//
// A number is the time in Unix milliseconds, or else one more than the last. The time matters only
// between two copies of the data folder that have both run.

const startName = "start-%d"

type starts struct {
	own  uint64            // this start's number
	last map[string]uint64 // the number that each of the two folders has
}

func startPath(dir string, n uint64) string { return filepath.Join(dir, fmt.Sprintf(startName, n)) }

// loadStarts reads the numbers, and chooses this start's.
func (r *recovery) loadStarts() error {
	last := map[string]uint64{}
	for _, dir := range []string{r.dir, r.logDir()} {
		names, err := r.fs.List(dir)
		if err != nil {
			return err
		}
		for _, name := range names {
			var n uint64
			if _, bad := fmt.Sscanf(name, startName, &n); bad == nil && filepath.Base(startPath(dir, n)) == name {
				last[dir] = max(last[dir], n)
			}
		}
	}
	now := uint64(max(time.Now().UnixMilli(), 0))
	r.logTokens.starts = starts{own: max(now, last[r.dir]+1, last[r.logDir()]+1), last: last}
	return nil
}

// checkStarts fails if the data folder is older than the log, and would give up a replica in it.
func (r *recovery) checkStarts() error {
	last := r.logTokens.starts.last
	if last[r.logDir()] <= last[r.dir] || !r.wouldGiveUp() {
		return nil
	}
	return fmt.Errorf("it is an old copy: its log has been used with a later one. Give the node the data folder and the log "+
		"with which it last served; a volume may not be mounted. If that folder is lost, remove %s. "+
		"The replicas then keep their data, but count as empty", startPath(r.logDir(), last[r.logDir()]))
}

// wouldGiveUp reports whether applyGivenUp may affect a replica that counts, or that could count again.
func (r *recovery) wouldGiveUp() bool {
	for g, f := range r.found.Groups() {
		state := f.Head.State
		if r.isGivenUp(g) && !state.Removed && (!state.Blank || f.Head.Aside != 0) {
			return true
		}
	}
	return r.found.Unreadable && len(r.unheard) > 0
}

// numberStart gives this start's number to the data folder, and then to the log.
// If a name finds no room, the node goes on without it.
func (u *logTokens) numberStart() error {
	u.saving.Lock()
	defer u.saving.Unlock()
	n := &u.starts
	for _, dir := range []string{u.dir, u.logDir()} {
		if n.last[dir] == n.own {
			continue
		}
		err := u.fs.Rename(startPath(dir, n.last[dir]), startPath(dir, n.own))
		if errors.Is(err, fs.ErrNotExist) {
			err = u.createEmpty(startPath(dir, n.own))
		}
		if vfs.NoRoom(err) {
			return nil
		} else if err != nil {
			return err
		}
		if err := u.fs.SyncDir(dir); err != nil {
			return err
		}
		n.last[dir] = n.own
	}
	return nil
}
