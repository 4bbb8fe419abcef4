package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

const (
	// erodeStep is how much of a file is freed at a time.
	erodeStep = 4 << 20

	// After a step an eroder rests for restFactor times as long, and for leastRest in any case,
	// since a file system with a journal discards later.
	restFactor = 32
	leastRest  = 25 * time.Millisecond

	// With more files than this, an eroder does not rest. That bounds their descriptors and their bytes.
	maxEroding = 8
)

// An eroder frees one folder's files a step at a time. A file system that discards what is
// freed can stop the whole disk until that is done. See journal 157.
type eroder struct {
	spawn   func(work func()) (ok bool)
	closed  <-chan struct{}
	hasRoom func() bool // so nothing needs the space soon

	turn  sync.Mutex // held for one file
	files atomic.Int64
	bytes atomic.Int64 // that are not yet freed
}

func (s *Store) newEroder() *eroder {
	return &eroder{spawn: s.spawn, closed: s.closed, hasRoom: func() bool {
		return s.space.Load().free > max(reserveBelow, s.snapshotSet.bytes.Load())
	}}
}

// erode frees a file that durably has no name, in the background, and closes it.
func (e *eroder) erode(file vfs.File) {
	if !e.spawn(func() { e.free(file) }) {
		file.Close()
	}
}

func (e *eroder) free(file vfs.File) {
	size, err := file.Size()
	if err != nil || size <= erodeStep {
		file.Close()
		return
	}
	e.files.Add(1)
	e.bytes.Add(size)
	e.turn.Lock()
	defer e.turn.Unlock()
	for goOn := true; goOn && size > 0; {
		step, began := min(size, erodeStep), time.Now()
		size -= step
		err := file.Truncate(size)
		e.bytes.Add(-step)
		goOn = err == nil && e.rest(max(restFactor*time.Since(began), leastRest))
	}
	file.Close() // which frees whatever is left
	e.bytes.Add(-size)
	e.files.Add(-1)
}

// rest waits for d, or only briefly if the space is needed. It reports whether the store is still open.
func (e *eroder) rest(d time.Duration) bool {
	for began := time.Now(); pause(e.closed); {
		if time.Since(began) >= d || e.files.Load() > maxEroding || !e.hasRoom() {
			return true
		}
	}
	return false
}
