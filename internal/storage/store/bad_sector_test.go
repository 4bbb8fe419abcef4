package store

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A badBlock is a disk on which one block of one file cannot be read until it has been written.
type badBlock struct {
	vfs.FS
	offset int64
	names  *sync.Map // holds the file's present name, if the block is still bad
}

func (b badBlock) on(fs vfs.FS) badBlock {
	copied := badBlock{fs, b.offset, new(sync.Map)}
	for name := range b.names.Range {
		copied.names.Store(name, true)
	}
	return copied
}

func (b badBlock) Rename(from, to string) error {
	if _, bad := b.names.LoadAndDelete(from); bad {
		b.names.Store(to, true)
	}
	return b.FS.Rename(from, to)
}

func (b badBlock) Open(name string) (vfs.File, error) {
	file, err := b.FS.Open(name)
	if _, bad := b.names.Load(name); bad && err == nil {
		file = badBlockFile{file, b}
	}
	return file, err
}

type badBlockFile struct {
	vfs.File
	disk badBlock
}

func (f badBlockFile) reaches(p []byte, offset int64) bool {
	return offset <= f.disk.offset && f.disk.offset < offset+int64(len(p))
}

func (f badBlockFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.reaches(p, offset) {
		return 0, syscall.ENODATA
	}
	return f.File.ReadAt(p, offset)
}

func (f badBlockFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.reaches(p, offset) {
		f.disk.names.Clear()
	}
	return f.File.WriteAt(p, offset)
}

// A bad sector has cost a node its log, and the node has rejoined. It must not cost it the next log too.
func TestASegmentWithABadSectorIsNotReused(t *testing.T) {
	for name, restarts := range map[string]bool{"in the same run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { // failed reads are tried again after a wait
				mem, s, state := bootstrapped(t)
				must(t, s.Close())
				fs := badBlock{mem, 3 * vfs.Block, new(sync.Map)}
				fs.names.Store(files(mem, "log", ".wal")[0], true)
				s, replicas := open(t, fs)
				if !replicas[0].State.Blank {
					t.Fatal("the bad sector was not noticed")
				}
				if restarts {
					must(t, s.Close())
					s, _ = open(t, fs)
				}
				for index := uint64(10); index < 40; index++ {
					write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
					synctest.Wait()
					restarted, replicas := open(t, fs.on(mem.Kill()))
					must(t, restarted.Close())
					expect(t, replicas, state, "1/9"+strings.Repeat(" 1", int(index-9)))
				}
			})
		})
	}
}
