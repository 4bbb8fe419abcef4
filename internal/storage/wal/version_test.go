package wal

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// relabel gives the batches of a segment, from a byte on, another version.
func relabel(mem *crashfs.FS, segment uint64, from int, version uint32) {
	mem.Edit(folder{mem, dir}.path(segment), func(b []byte) []byte {
		for at := from; at < len(b); at += vfs.Block {
			if h := b[at:]; string(h[:4]) == magic {
				le.PutUint32(h[4:], version)
				le.PutUint64(h[headerSize-8:], xxh3.Hash(h[:headerSize-8]))
			}
		}
		return b
	})
}

// firstVersions returns the highest version in the first blocks of the segments.
// That is all that the releases so far look at before they decide to refuse a log.
func firstVersions(t *testing.T, mem *crashfs.FS) (highest uint32) {
	f := folder{mem, dir}
	numbers, err := f.list()
	must(t, err)
	for _, n := range numbers {
		b, err := vfs.ReadFile(mem, f.path(n), nil)
		if errors.Is(err, fs.ErrNotExist) {
			continue // an open log has just given up an old segment
		}
		must(t, err)
		if len(b) >= headerSize && string(b[:4]) == magic {
			highest = max(highest, le.Uint32(b[4:]))
		}
	}
	return highest
}

// An upgraded node goes on in the segment that the older release began. Going back
// must be refused, or the older release takes all that came since for a torn tail.
func TestAnOlderReleaseRefusesALogThatThisOneHasAddedTo(t *testing.T) {
	mem := crashfs.New()
	must(t, mem.MkdirAll(dir))
	must(t, start(t, mem).Close())
	relabel(mem, 1, 0, 3) // as eabb6bc and 218c404 leave it

	fill(t, start(t, mem), 1, 1)
	// Builds up to 72af253 read version 4, but not the stopwatch's slack.
	const lastWithoutSlack = 4
	if v := firstVersions(t, mem); v <= 3 {
		t.Errorf("every segment still begins with version %d, so eabb6bc opens the log and drops what follows", v)
	}
	if Version <= lastWithoutSlack {
		t.Errorf("the log is written as version %d, so 72af253 opens it and takes it for damaged", Version)
	}
}

// The node saves its map and its snapshots as soon as the log is open, so the log must be marked by then.
// Whenever the first start of the upgrade crashes, the log is whole.
func TestAnUpgradeMarksTheLogBeforeItIsUsed(t *testing.T) {
	mem := crashfs.New()
	l := start(t, mem)
	fill(t, l, 1, 1)
	mem = mem.Kill()
	relabel(mem, 1, 0, Version-1)

	mem.SetHook(func(op crashfs.Op, name string) error {
		if op != crashfs.Read {
			r, err := Recover(mem.Kill(), dir, uncovered, nil)
			if err != nil || r.Damage != nil || r.Groups()[0].Log.Len != 1 {
				t.Errorf("a crash before %s %s harms the log (%v)", op, name, err)
			}
		}
		return nil
	})
	l = start(t, mem)
	if v := firstVersions(t, mem.Kill()); v != Version {
		t.Errorf("the log is open, and no segment begins with a version above %d", v)
	}
	must(t, l.Close())
}

// This release is the older one here.
func TestANewerBatchInTheMiddleOfASegmentIsRefused(t *testing.T) {
	mem := crashfs.New()
	must(t, mem.MkdirAll(dir))
	l := start(t, mem)
	fill(t, l, 1, 1)
	must(t, l.Close())
	relabel(mem, 1, vfs.Block, Version+1)

	r, err := Recover(mem, dir, uncovered, nil)
	if !errors.Is(err, ErrTooNew) {
		t.Errorf("got %v with %d entries of 1 and damage %v, want %v", err, r.Groups()[0].Log.Len, r.Damage, ErrTooNew)
	}
}
