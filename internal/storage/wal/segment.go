package wal

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A segment is one file of the log.
type segment struct {
	number uint64
	size   int64 // the bytes in use; zero for a file that the start did not read
}

// An openSegment takes batches until one reaches its capacity, or overshoots it.
type openSegment struct {
	segment
	capacity int64
	file     vfs.File
}

// next returns the write of a batch at the segment's end.
func (s *openSegment) next(batch []byte) vfs.Write {
	return vfs.Write{File: s.file, Data: batch, At: s.size}
}

const (
	minCapacity   = 4 * vfs.Block
	firstCapacity = 256 << 10
	maxCapacity   = 64 << 20
)

// capacityFor returns the capacity of the next segment. It grows with the log,
// so that an idle node takes little room and a busy one seldom changes files,
// but stays a small part of the budget, because segments are dropped whole.
func capacityFor(logSize, budget int64) int64 {
	return vfs.RoundUp(max(minCapacity, min(max(logSize/2, firstCapacity), budget/16, maxCapacity)))
}

// LargestSegment returns the capacity of a segment of a long log with that budget.
func LargestSegment(budget int64) int64 { return capacityFor(2*maxCapacity, budget) }

// A folder is where the segments are.
type folder struct {
	fs  vfs.FS
	dir string
}

const segmentSuffix = ".wal"

func (f folder) path(number uint64) string { return f.numbered(number, segmentSuffix) }

func (f folder) numbered(number uint64, suffix string) string {
	return filepath.Join(f.dir, fmt.Sprintf("%012d%s", number, suffix))
}

// list returns the numbers of the segment files, in order.
func (f folder) list() ([]uint64, error) { return f.listNumbered(segmentSuffix) }

func (f folder) listNumbered(suffix string) (numbers []uint64, err error) {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		n, bad := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if bad == nil && filepath.Base(f.numbered(n, suffix)) == name {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}
