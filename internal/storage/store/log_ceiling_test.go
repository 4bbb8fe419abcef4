package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// The records are more than the disk holds, and no snapshot can be written until the log has stopped.
func TestALogThatHasFilledItsRoomIsCutOnceSnapshotsSucceed(t *testing.T) {
	for _, shared := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			const groups, last, size = 10, 69, 100_000
			mem := crashfs.New()
			mem.SetCapacity(48 << 20)
			fs := ownVolume{mem, "", 1 << 30}
			if !shared {
				fs.dir = testDir + "/snapshots"
			}
			s, _ := open(t, fs)
			for g := range cluster.GroupID(groups) {
				bootstrapAt9(t, s, g)
			}
			var full atomic.Bool
			full.Store(true)
			mem.SetHook(func(op crashfs.Op, name string) error {
				if full.Load() && op == crashfs.Write && strings.Contains(name, "/snapshots/") {
					return syscall.ENOSPC
				}
				return nil
			})
			first := s.Durable()
			for index := uint64(10); index <= last; index++ {
				for g := range cluster.GroupID(groups) {
					appendSet(s, g, index, "seat", size, 0)
				}
			}
			s.Kick()
			applied := func() uint64 { return 9 + uint64(s.Durable()-first)/groups }
			serve := func(d time.Duration) {
				for end := time.Now().Add(d); time.Now().Before(end) && applied() < last; time.Sleep(200 * time.Millisecond) {
					for g := range cluster.GroupID(groups) {
						if s.WantsSnapshot(g) {
							beginWith(s, metaAt(g, 1, 1, applied())).Commit()
						}
					}
				}
			}

			serve(time.Minute)
			if err := s.Trouble(never); !errors.Is(err, ErrStalled) || s.spareForLog() < releaseRoom/2 {
				t.Fatalf("the log has left %d bytes, and the trouble is %v", s.spareForLog(), err)
			}
			if limit, _ := s.Room(); shared && s.freeIn(testDir)+s.reserve.Held() < limit+releaseRoom {
				t.Errorf("the log has left %d bytes for snapshots of %d", s.freeIn(testDir), limit)
			}
			full.Store(false)
			if serve(time.Minute); applied() < last {
				t.Fatalf("the log has stopped at entry %d: %v", applied(), s.Trouble(never))
			}
		})
	}
}

func TestAStartCutsALogThatHasNoRoomLeft(t *testing.T) {
	const groups, last = 20, 29
	mem := crashfs.New()
	s, _ := open(t, mem)
	for g := range cluster.GroupID(groups) {
		bootstrapAt9(t, s, g)
	}
	for index := uint64(10); index <= last; index++ {
		for g := range cluster.GroupID(groups) {
			appendSet(s, g, index, "seat", 20_000, 0)
		}
	}
	must(t, s.log.Sync())
	image := mem.Kill()
	expectAll := func(fs ownVolume) *Store {
		s, replicas, err := Open(testDir, Options{FS: fs, Apply: true})
		must(t, err)
		defer s.Close()
		for _, r := range replicas {
			if r.State.Blank || r.KV.Time() != last-1 || r.Entries[len(r.Entries)-1].GetIndex() != last {
				t.Errorf("group %d has %+v, at time %d", r.Group, r.State, r.KV.Time())
			}
		}
		return s
	}
	var cuts []*crashfs.FS
	image.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Rename && strings.Contains(name, "/snapshots/") && len(cuts) < 3 {
			cuts = append(cuts, image.Kill())
		}
		return nil
	})
	if after := expectAll(ownVolume{image, testDir + "/log", 0}).log.Size(); after > s.log.Size()/2 {
		t.Errorf("of %d bytes of log, the start has left %d", s.log.Size(), after)
	}
	for _, cut := range append(cuts, image.Kill()) {
		expectAll(ownVolume{FS: cut})
	}
}

// Only an earlier release lets the log take the room of the next snapshot.
func TestAStartCutsALogThatHasTakenItsSnapshotsRoom(plain *testing.T) {
	t := mark.OpenBug(plain, "disks-2", "the start has left")
	mem := crashfs.New()
	s, _ := open(t, mem)
	bootstrapAt9(plain, s, 7)
	for index := uint64(10); index < 100; index++ {
		appendSet(s, 7, index, fmt.Sprint(index%30), 100_000, 0)
	}
	must(t, s.Close())
	before := s.log.Size()
	mem.SetCapacity(before + 2<<20)
	s, _, err := Open(testDir, Options{FS: mem, Apply: true})
	must(t, err)
	defer s.Close()
	if after := s.log.Size(); after >= before {
		t.Errorf("of %d bytes of log, the start has left %d", before, after)
	}
}

// A replica that catches up may reach one and a half times the limit.
func TestTheLogLeavesRoomForASnapshotBeyondTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := crashfs.New()
		mem.SetCapacity(100 << 20)
		s, _ := open(t, mem)
		bootstrapAt9(t, s, 7)
		saveAt := func(index uint64) {
			w := s.BeginSnapshot(metaAt(7, 1, 1, index))
			fill(w, 28)
			w.Commit()
			measured()
			must(t, outcomeOf(t, w))
		}
		saveAt(9)
		index := uint64(10)
		for ; !errors.Is(s.Trouble(never), ErrStalled); index++ {
			s.BeginSnapshot(metaAt(7, 1, 1, 9)).Abort() // as if each had failed
			appendSet(s, 7, index, "seat", 500_000, 0)
			s.Kick()
			time.Sleep(time.Second)
		}
		saveAt(index - 2)
		if err := s.Trouble(never); errors.Is(err, ErrStalled) {
			t.Error(err)
		}
	})
}
