package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A log that was once large has left large free segments, which a start does not read.
// The log now has small ones, so its writer soon waits for the next.
func TestNoWriteWaitsForAFreeSegmentToBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 1 << 30
		mem, s, state := bootstrapped(t)
		for index := uint64(13); index < 60; index++ {
			write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
		}
		must(t, save(t, s, metaAt(7, 1, 1, 59)))
		for range 12 {
			write(t, s, disk.Record{Group: 7, State: state})
		}
		must(t, s.Close())
		for number := 1; number <= 2; number++ {
			file, err := mem.Create(fmt.Sprintf("%s/log/%012d.wal", testDir, number))
			must(t, err)
			must(t, file.Allocate(budget/16))
			must(t, file.Close())
		}

		mem.SetHook(func(op crashfs.Op, _ string) error {
			if op == crashfs.Read {
				time.Sleep(2 * time.Millisecond) // 256 KiB at 125 MB a second
			}
			return nil
		})
		s, replicas, err := Open(testDir, Options{FS: mem, LogBudget: budget})
		must(t, err)
		defer s.Close()
		expect(t, replicas, state, "1/59")
		for range 3 * (256 << 10) / vfs.Block {
			start := time.Now()
			s.Append(disk.Record{Group: 7, State: state})
			must(t, s.log.Sync())
			if took := time.Since(start); took > 0 {
				t.Errorf("a write waited for %v", took)
			}
		}
	})
}
