package wal

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// The next segment is made long before it is needed.
func TestADiskThatWasFullForAMomentDoesNotFailTheLogLater(t *testing.T) {
	for _, op := range []crashfs.Op{crashfs.Create, crashfs.Write, crashfs.Sync, crashfs.Rename} {
		mem := crashfs.New()
		l := start(t, mem)
		fill(t, l, 1, 1)
		var wasFull atomic.Bool
		mem.SetHook(func(o crashfs.Op, name string) error {
			if o == op && strings.HasSuffix(name, "next.tmp") && !wasFull.Swap(true) {
				return syscall.ENOSPC
			}
			return nil
		})
		fill(t, l, 2, 16)
		must(t, l.Close())
		if r := read(t, mem); !wasFull.Load() || r.Damage != nil {
			t.Errorf("operation %v: was full: %v, damage: %v", op, wasFull.Load(), r.Damage)
		}
	}
}

func TestADiskThatStaysFullFailsTheLog(t *testing.T) {
	mem := crashfs.New()
	l := start(t, mem)
	mem.SetHook(func(_ crashfs.Op, name string) error {
		if strings.HasSuffix(name, "next.tmp") {
			return syscall.ENOSPC
		}
		return nil
	})
	for index := range uint64(16) {
		l.Append(entryAt(index+1, text(index+1)))
		l.Sync()
	}
	if !errors.Is(l.Err(), syscall.ENOSPC) {
		t.Errorf("got %v", l.Err())
	}
}
