package wal

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestOnlyALargeSpareSegmentIsErodedAndOnlyOnceItHasNoName(t *testing.T) {
	mem := crashfs.New()
	must(t, mem.MkdirAll(dir))
	s := &preallocator{folder: folder{mem, dir}, budget: func() int64 { return 0 }, ready: make(chan delivery, 1)}
	for _, old := range []segment{{1, largeSegment + vfs.Block}, {2, minCapacity}} {
		file, err := mem.Create(s.path(old.number))
		must(t, err)
		must(t, file.Allocate(old.size))
		must(t, file.Close())
		s.giveBack(old)
	}
	var eroded []int64
	s.erode = func(file vfs.File) {
		defer file.Close()
		size, _ := file.Size()
		eroded = append(eroded, size)
		if listed, _ := s.list(); !slices.Equal(listed, []uint64{3}) {
			t.Errorf("the folder has the segments %v", listed)
		}
	}
	s.order(3, 0)
	s.close()
	if !slices.Equal(eroded, []int64{largeSegment + vfs.Block}) {
		t.Errorf("the eroded files have the sizes %v", eroded)
	}
}
