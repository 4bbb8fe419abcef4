package store

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// logBytes returns the segments that hold anything, one after another.
func logBytes(mem *crashfs.FS) (all []byte) {
	for _, path := range files(mem, "log", ".wal") {
		mem.Edit(path, func(b []byte) []byte {
			all = append(all, bytes.TrimRight(b, "\x00")...)
			return b
		})
	}
	return all
}

// zeroFromEntry13 clears up to n bytes, from the start of the block that holds that entry plus skip.
func zeroFromEntry13(mem *crashfs.FS, skip, n int) {
	for _, path := range files(mem, "log", ".wal") {
		mem.Edit(path, func(b []byte) []byte {
			if at := bytes.Index(b, payload(7, 1, 13)); at >= 0 {
				at += skip - at%vfs.Block
				clear(b[at:min(at+n, len(b))])
			}
			return b
		})
	}
}

// withEntry13 returns a store whose last batch is that entry, and its disk before and after.
func withEntry13(t *testing.T) (s *Store, before, after *crashfs.FS) {
	after, s, state := planted(t)
	before = after.Kill()
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, 1)})
	return s, before, after
}

func expectBlankOrWhole(t testing.TB, r Replica) {
	t.Helper()
	if !r.State.Blank && len(r.Entries) < 4 {
		t.Errorf("lost an entry, yet is %s", summary(r))
	}
}

func TestOneBlocksLengthOfZerosIsNoticedAfterACleanStop(t *testing.T) {
	s, _, mem := withEntry13(t)
	must(t, s.Close())
	for skip := 0; skip < vfs.Block; skip += 256 {
		image := mem.Kill()
		zeroFromEntry13(image, skip, vfs.Block)
		expectBlankOrWhole(t, reopen(t, image)[0])
	}
}

func TestZerosOverTheLastBatchAreNoticedAfterACrash(t *testing.T) {
	_, before, mem := withEntry13(t)
	mem = mem.Kill()
	zeroFromEntry13(mem, 0, vfs.Block)
	if !bytes.Equal(logBytes(mem), logBytes(before)) {
		t.Fatal("the log differs from one that never got the entry, so a start could tell")
	}
	expectBlankOrWhole(mark.OpenBug(t, "S14", "lost an entry"), reopen(t, mem)[0])
}
