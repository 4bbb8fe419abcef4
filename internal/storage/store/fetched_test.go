package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
)

func TestASnapshotThatIsBeingFetchedDoesNotPinTheLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	first := files(mem, "log", ".wal")[0]
	fetchedMeta := metaAt(7, state.Replica, 1, 5000)
	fetched := s.BeginFetched(fetchedMeta, disk.FetchSizes{Bytes: 1 << 20, OwnBytes: 1 << 20})
	content := stateAt(fetchedMeta)
	defer content.Close()
	copyInto(fetched, content.Snapshot())

	last := uint64(12)
	for ; !s.WantsSnapshot(7); last++ {
		if last == fetchedMeta.Index/2 { // several times the budget
			t.Fatal("the group is not asked for a snapshot of its own")
		}
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, last+1, 1)})
	}
	must(t, save(t, s, metaAt(7, state.Replica, 1, last)))
	await(t, "the log to be cut", func() bool { return !slices.Contains(files(mem, "log", ".wal"), first) })
	expect(t, afterPowerLoss(t, mem), state, fmt.Sprint("1/", last))

	fetched.Commit()
	must(t, outcomeOf(t, fetched))
	expect(t, afterPowerLoss(t, mem), state, "1/5000")
}

// fill writes so many MiB that no start could load, and gives the disk time for them.
func fill(w disk.SnapshotWriter, mib int) {
	for range 4 * mib {
		w.Write(make([]byte, 256<<10))
	}
	time.Sleep(100 * time.Millisecond)
}

func TestAReplicaIsAskedForNoSnapshotThatWouldTakeTheRoomOfItsFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		for index := uint64(13); !s.WantsSnapshot(7); index++ {
			tryAppend(s, state, index)
		}
		mem.SetCapacity(1 << 30)
		measured()
		mem.SetCapacity(mem.Used() + lowWater + 30<<20)
		measured()
		expectAsked := func(want bool, when string) {
			t.Helper()
			for range 2 {
				if s.WantsSnapshot(7) != want {
					t.Errorf("%s, the replica is asked: %v", when, !want)
				}
				measured()
			}
		}
		large := s.BeginFetched(metaAt(7, 1, 1, 5000), disk.FetchSizes{Bytes: 20 << 20, OwnBytes: 12 << 20})
		expectAsked(false, "as the transfer begins")
		fill(large, 10)
		expectAsked(false, "half way")
		large.Abort()
		measured()
		expectAsked(true, "after the transfer")

		s.BeginFetched(metaAt(8, 1, 1, 5000), disk.FetchSizes{Bytes: 40 << 20})
		expectAsked(true, "while only another group fetches")
		s.BeginFetched(metaAt(7, 1, 1, 5000), disk.FetchSizes{Bytes: 1 << 20, OwnBytes: 1 << 20})
		expectAsked(false, "while both fetch")
	})
}

func TestAFetchedSnapshotOutlastsAnotherThatTakesItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		mem.SetCapacity(mem.Used() + 12<<20)
		measured()
		own := s.BeginSnapshot(metaAt(7, 1, 1, 12))
		fill(own, 8)
		fetched := s.BeginFetched(metaAt(7, 1, 1, 5000), disk.FetchSizes{})
		fill(fetched, 8)
		fill(own, 8)
		if _, err := own.Done(); err == nil {
			t.Fatal("both had room")
		}
		if done, err := fetched.Done(); done {
			t.Fatalf("the transfer must begin again: %v", err)
		}
		fill(fetched, 8)
		if _, err := fetched.Done(); err == nil {
			t.Error("a transfer that does not fit by itself keeps the disk full")
		}
	})
}

// A replica that is stopped just as a fetched snapshot lands goes on to save its own state.
func TestAFetchedSnapshotAndTheReplicasOwnLoseNothingInAnyOrder(t *testing.T) {
	for _, delta := range []bool{false, true} {
		for _, ownIndex := range []uint64{10, 12} {
			for _, order := range []string{"own first", "fetched first", "at once"} {
				mem, s, state := bootstrapped(t)
				meta, content := metaAt(7, 1, 1, ownIndex), stateAt(metaAt(7, 1, 1, 9))
				content.MarkSaved(9)
				content.Begin(1, ownIndex, kv.Stamp{Time: int64(ownIndex)})
				var own disk.SnapshotWriter
				if delta {
					own = s.BeginDelta(meta, disk.Delta{Since: 9, WholeBytes: 1 << 20})
					copyInto(own, content.Delta())
				} else {
					own = beginWith(s, meta)
				}
				fetched := s.BeginFetched(metaAt(7, 1, 1, 11), disk.FetchSizes{})
				copyInto(fetched, stateAt(metaAt(7, 1, 1, 11)).Snapshot())
				first, second := own, fetched
				if order != "own first" {
					first, second = fetched, own
				}
				if first.Commit(); order != "at once" {
					must(t, outcomeOf(t, first))
				}
				second.Commit()
				ownErr, _ := outcomeOf(t, own), outcomeOf(t, fetched) // the second may be refused
				must(t, s.log.Err())
				want := "1/11 1"
				if ownIndex == 12 && ownErr == nil {
					want = "1/12"
				}
				expect(t, afterPowerLoss(t, mem), state, want)
			}
		}
	}
}
