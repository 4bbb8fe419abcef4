package wal

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// maxZeroFill is the largest new segment that is written once before use. That
// spares each small sync an update of the file's extents. Larger segments belong
// to a busy log, which would rather have the bandwidth.
const maxZeroFill = 4 << 20

// largeBatch is a size of batch that takes longer to write twice than to update the extents for.
const largeBatch = 32 << 10

// largeSegment is the size beyond which freeing a file at once delays syncs by over a millisecond.
const largeSegment = 4 << 20

// A preallocator makes the next segment in the background, from a dropped one if it
// can, so that the writer never waits for a change to the directory. Calls of
// order and take alternate.
type preallocator struct {
	folder
	budget func() int64
	erode  func(vfs.File) // or nil
	ready  chan delivery
	busy   sync.WaitGroup

	largeBatches atomic.Bool // the last segment ended with one

	mu   sync.Mutex
	free []segment // no longer part of the log
}

type delivery struct {
	number   uint64
	capacity int64
	segment  openSegment
	err      error
}

// order starts to make the segment with the given number.
func (s *preallocator) order(number uint64, logSize int64) {
	s.busy.Go(func() {
		budget := s.budget()
		// Segments are dropped in bursts, so keep enough to grow back to the
		// budget, and to go on while the snapshot is written that is then due.
		large, err := s.shed(max(budget+budget/2-logSize, budget/8))
		d := delivery{number: number, capacity: capacityFor(logSize, budget), err: err}
		if err == nil {
			d.segment, d.err = s.prepare(number, d.capacity)
		}
		if large != nil && d.err == nil { // so the folder has been synced
			s.erode(large)
		} else if large != nil {
			large.Close()
		}
		s.ready <- d
	})
}

// take waits for the segment on order. If the disk had no room for it, take tries a small one, for as long as again says.
func (s *preallocator) take(again func(error) bool) (openSegment, error) {
	d := <-s.ready
	for retry := vfs.NoRoom(d.err); retry; retry = again(d.err) {
		d.segment, d.err = s.prepare(d.number, min(d.capacity, firstCapacity))
		if vfs.NoRoom(d.err) {
			d.segment, d.err = s.prepare(d.number, minCapacity)
		}
	}
	return d.segment, d.err
}

func (s *preallocator) giveBack(old segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, old)
}

// pop takes a free segment, if together they hold more than keep bytes.
func (s *preallocator) pop(keep int64) (old segment, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.free {
		keep -= max(f.size, minCapacity)
	}
	if keep >= 0 || len(s.free) == 0 {
		return segment{}, false
	}
	old, s.free = s.free[0], s.free[1:]
	return old, true
}

// shed removes free segments beyond keep bytes, but only a few: the writer may
// soon be waiting, and a file system can be slow to delete. It stops at a large one, and returns
// that still open, since a disk that discards all its blocks at once stalls every sync.
func (s *preallocator) shed(keep int64) (large vfs.File, err error) {
	for i := 0; i < 4 && large == nil; i++ {
		old, ok := s.pop(keep)
		if !ok {
			break
		}
		if s.erode != nil && old.size > largeSegment {
			if file, err := s.fs.Open(s.path(old.number)); err == nil {
				large = file
			}
		}
		if err := s.fs.Remove(s.path(old.number)); err != nil {
			return large, err
		}
	}
	return large, nil
}

// yield removes some free segments at once, since their room is needed.
func (s *preallocator) yield() error {
	large, err := s.shed(0)
	if large != nil {
		large.Close()
	}
	return err
}

// prepare makes a segment. The file has its full size before it has its name, and
// the name is durable before the file holds a batch.
//
// A free segment that this process has neither read nor written has no size, and is not reused.
// A bad sector in it would cost the next start the log, and the writer cannot wait for it to be read.
func (s *preallocator) prepare(number uint64, capacity int64) (openSegment, error) {
	temporary := filepath.Join(s.dir, "next.tmp")
	name, open := temporary, s.fs.Create
	if old, ok := s.pop(0); ok && old.size > 0 {
		name, open = s.path(old.number), s.fs.Open
	} else if ok {
		if err := s.fs.Remove(s.path(old.number)); err != nil {
			return openSegment{}, err
		}
	}
	file, err := open(name)
	if err != nil {
		return openSegment{}, err
	}
	err = resize(file, capacity, s.budget()/4, capacity <= maxZeroFill && !s.largeBatches.Load())
	if err == nil {
		err = s.fs.Rename(name, s.path(number))
	}
	if err == nil {
		name = s.path(number)
		err = s.fs.SyncDir(s.dir)
	}
	if err != nil {
		err = errors.Join(err, file.Close())
		s.fs.Remove(name) // nothing lists it any more; if this fails, the next start finds it
		return openSegment{}, err
	}
	return openSegment{segment{number: number}, capacity, file}, nil
}

var zeros = sync.OnceValue(func() []byte { return vfs.Buffer(256 << 10) })

// resize gives a file at least capacity bytes. One with more than most is from a time of a larger budget, and is cut.
func resize(file vfs.File, capacity, most int64, zeroFill bool) error {
	size, err := file.Size()
	if err == nil && size > max(capacity, most) {
		return file.Truncate(capacity)
	}
	if err != nil || size >= capacity {
		return err
	}
	if err := file.Allocate(capacity); err != nil {
		return err
	}
	for at := vfs.RoundUp(size); at < capacity && zeroFill; at += int64(len(zeros())) {
		if _, err := file.WriteAt(zeros()[:min(capacity-at, int64(len(zeros())))], at); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (s *preallocator) close() {
	s.busy.Wait()
	select {
	case d := <-s.ready:
		if d.err == nil {
			d.segment.file.Close()
		}
	default:
	}
}
