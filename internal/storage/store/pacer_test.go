package store

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestPacerSavesNoCredit(t *testing.T) {
	const idle = 1000 * pageSize
	var earned atomic.Int64
	earned.Store(idle)
	p := &pacer{earned: func() int64 { return earned.Add(pageSize / 4) }}
	for range 10 {
		p.wait(pageSize)
	}
	if took := (earned.Load() - idle) / pageSize; took < 8 || took > 10 {
		t.Errorf("ten pages went while %d were earned", took)
	}
}

func TestSnapshotsEarnNothingWhileTheLogWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Store)
		p := s.newPacer()
		time.Sleep(3 * time.Second)
		s.synced(0, 2*time.Second+quickSync)
		if got := p.earned(); got != idlePace {
			t.Errorf("they earned %d bytes in one idle second", got)
		}
	})
}

func TestBudgetWeighsWritingAgainstReplay(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ snapshots, want int64 }{
		{50, 200},
		{500, 256},
		{2000, 256},
		{20000, 2500},
	} {
		if got := budgetFor(c.snapshots*mib) / mib; got != c.want {
			t.Errorf("%d MiB of snapshots got a budget of %d, want %d", c.snapshots, got, c.want)
		}
	}
}

func TestReplacedSnapshotErodesOnlyOnceItIsDurablyGone(t *testing.T) {
	const path, size = testDir + "/snapshots/7-1.snap", 4 * erodeStep
	mem, s, _ := bootstrapped(t)
	mem.Edit(path, func(b []byte) []byte { return append(b, make([]byte, size-len(b))...) })
	old, err := mem.Open(path)
	must(t, err)
	images := make(chan *crashfs.FS, 100)
	mem.SetHook(func(op crashfs.Op, _ string) error {
		if left, _ := old.Size(); op == crashfs.Resize && left < size {
			images <- mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
		}
		return nil
	})
	must(t, save(t, s, metaAt(7, 1, 1, 10)))
	await(t, "the old file to erode", func() bool { left, _ := old.Size(); return left == 0 })
	if len(images) < 2 {
		t.Fatalf("it was freed in %d steps", len(images)+1)
	}
	if r := reopen(t, <-images)[0]; r.Snapshot.Index != 10 || r.State.Blank {
		t.Errorf("a power loss meanwhile left %+v and a snapshot at %d", r.State, r.Snapshot.Index)
	}
}

func TestLargeFileIsReadInPieces(t *testing.T) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	data := bytes.Repeat([]byte("seventeen bytes. "), 200_000)
	must(t, s.WriteFile("large", data))
	var reads atomic.Int32
	mem.SetHook(func(op crashfs.Op, _ string) error {
		if op == crashfs.Read {
			reads.Add(1)
		}
		return nil
	})
	if got, err := s.ReadFile("large"); err != nil || !bytes.Equal(got, data) || int(reads.Load()) < len(data)/pageSize {
		t.Errorf("%d of %d bytes came in %d reads, with error %v", len(got), len(data), reads.Load(), err)
	}
}
