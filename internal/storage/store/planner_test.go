package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

func TestEndlessWritesStayWithinTheBudget(t *testing.T) {
	const groups, budget, laps = 16, 1 << 20, 12
	const stuck = 0 // this group has lost its majority, and can take no snapshot
	mem := crashfs.New()
	s, _, err := Open(testDir, Options{FS: mem, LogBudget: budget})
	must(t, err)
	defer s.Close()
	for g := range cluster.GroupID(groups) {
		_, err := s.Bootstrap(metaAt(g, 1, 1, 9), stateAt(metaAt(g, 1, 1, 9)))
		must(t, err)
	}
	write(t, s, disk.Record{Group: stuck, State: disk.State{Replica: 1, Term: 1, Commit: 9}, PrevTerm: 1, Entries: entries(stuck, 1, 10, 2)})

	var made atomic.Int32
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Create && strings.Contains(name, "/log/") && s.Stats().LogWritten > laps/2*budget {
			made.Add(1)
		}
		return nil
	})
	for index := uint64(10); s.Stats().LogWritten < laps*budget; index++ {
		for g := cluster.GroupID(stuck + 1); g < groups; g++ {
			s.Append(disk.Record{Group: g, State: disk.State{Replica: 1, Term: 1, Commit: index}, PrevTerm: 1, Entries: entries(g, 1, index, 1)})
		}
		must(t, s.log.Sync())
		var wanted []cluster.GroupID
		for g := cluster.GroupID(stuck + 1); g < groups; g++ {
			if s.WantsSnapshot(g) {
				wanted = append(wanted, g)
			}
		}
		for _, g := range wanted {
			must(t, save(t, s, metaAt(g, 1, 1, index)))
		}
		if len(wanted) > atOnce || mem.Used() > budget*3/2 {
			t.Fatalf("at index %d, groups %v were wanted and %d bytes in use", index, wanted, mem.Used())
		}
	}
	if n := s.Stats().Snapshots - groups; n > laps*groups*5/4 {
		t.Errorf("%d snapshots in %d laps of the log by %d groups", n, laps, groups)
	}
	if n := made.Load(); n > 2 {
		t.Errorf("%d segments were made at a steady state, not reused", n)
	}
	expect(t, afterPowerLoss(t, mem)[:1], disk.State{Replica: 1, Term: 1, Commit: 9}, "1/9 1 1")
}

func TestTurnsAreSpread(t *testing.T) {
	const budget = 1600
	for _, c := range []struct {
		ages []int64
		due  int
	}{
		{[]int64{1599}, 0}, // a lone group waits for the whole budget
		{[]int64{1600}, 1},
		{[]int64{699, 699, 699, 699}, 0}, // four in step start three turns early
		{[]int64{700, 700, 700, 700}, 1},
		{[]int64{1500, 1200, 900, 600}, 0}, // four that are spaced need not
		{[]int64{9000, 9000, 9000, 9000}, 4},
	} {
		var holds []wal.Hold
		for _, age := range c.ages {
			holds = append(holds, wal.Hold{Age: age})
		}
		if got := due(holds, budget); got != c.due {
			t.Errorf("of %v, %d are due, want %d", c.ages, got, c.due)
		}
	}
}

func TestOnlyDeltasCatchUpWithALogThatHasRunOver(t *testing.T) {
	const groups, budget = 20, 1600
	for _, c := range []struct {
		age          int64
		delta        bool
		atOnce, cost int
	}{
		{budget * 5 / 4, true, atOnce, pageSize},
		{2 * budget, true, room.MostSnapshots, pageSize / catchUpFactor},
		{2 * budget, false, atOnce, pageSize},
	} {
		s := new(Store)
		s.planner.init(func() int64 { return budget })
		view := wal.View{Segment: 9}
		for g := range cluster.GroupID(groups) {
			view.Holds = append(view.Holds, wal.Hold{Group: g, Age: c.age})
		}
		s.planner.see(view)
		s.planner.begin(0, c.delta)
		delta, whole := draft{store: s, base: new(snapshotFile)}, draft{store: s}
		if n, cost := 1+len(s.planner.asked), delta.cost(pageSize); n != c.atOnce || cost != c.cost || whole.cost(pageSize) != pageSize {
			t.Errorf("%+v: %d are written at once, and a page costs a delta %d and a whole one %d", c, n, cost, whole.cost(pageSize))
		}
		s.planner.see(wal.View{Segment: 10})
		if delta.cost(pageSize) != pageSize {
			t.Errorf("%+v: deltas still hurry once the log is cut", c)
		}
	}
}
