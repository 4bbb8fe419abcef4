package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

func keepRetired(s *Store, m disk.SnapshotMeta, size int64) error {
	state := stateAt(m)
	defer state.Close()
	source := state.Snapshot()
	return s.KeepRetired(m, size, func() ([]byte, bool, error) {
		chunk, last := source.Next(nil)
		return chunk, last, nil
	}, nil)
}

func TestARetiredReplicaOutlastsItsReplicaAndAnyCrashAndIsNoReplica(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	must(t, keepRetired(s, metaAt(7, 1, 1, 10), 0))
	write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Removed: true}})
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	must(t, keepRetired(s, metaAt(7, 1, 1, 12), 0))
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		s, replicas := open(t, crash.image)
		var times []int64
		for _, kept := range s.Retired() {
			state, err := s.LoadRetired(kept.Name)
			must(t, err)
			times = append(times, state.Time())
		}
		slices.Sort(times)
		whole := slices.Equal(times, []int64{10}) || slices.Equal(times, []int64{10, 12})
		if !whole || !replicas[0].State.Removed || replicas[0].KV != nil {
			t.Fatalf("crash before %s: the files hold %v, beside %s", crash.at, times, summary(replicas[0]))
		}
		must(t, s.Close())
	}
}

func TestARetiredReplicaDoesNotFillTheDisk(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	mem.SetCapacity(1 << 30)
	if err := keepRetired(s, metaAt(7, 1, 1, 10), 1<<30); !errors.Is(err, ErrFull) || len(s.Retired()) > 0 || s.log.Err() != nil {
		t.Errorf("got %v, files %v, and a log that says %v", err, s.Retired(), s.log.Err())
	}
}

// The host had no state to save, as when the snapshot's volume was away. The store crashes at any point.
func TestTheSnapshotOfAnEndedGenerationIsNeverRemoved(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 101, Removed: true, Generation: 101}})
	must(t, s.Close())
	for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
		s, replicas := open(t, crash.image)
		ended := replicas[0].State.Generation == 101
		if ended != (len(s.Retired()) == 1) || ended == (replicas[0].KV != nil) {
			t.Fatalf("crash before %s: got %s, and the files %v", crash.at, summary(replicas[0]), s.Retired())
		}
		must(t, s.Close())
	}
}

// The replica was retired with its snapshot alone, and then the log's volume came back. That start crashes at any point.
func TestALogThatWasAwayWhenItsReplicaWasRetiredKeepsItsEntries(t *testing.T) {
	mem, s, state := bootstrapped(t)
	state.Commit = 11
	write(t, s, disk.Record{Group: 7, State: state})
	must(t, keepRetired(s, metaAt(7, 1, 1, 9), 0))
	must(t, s.Close())
	must(t, mem.Remove(files(mem, "snapshots", ".snap")[0]))
	must(t, mem.SyncDir(s.snapshotSet.dir))

	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	s, _ = open(t, mem)
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		s, _ := open(t, crash.image)
		write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 101, Removed: true, Generation: 101}})
		must(t, s.Close())
		kept := files(crash.image, "snapshots", unappliedSuffix)
		if len(kept) == 0 {
			t.Fatalf("crash before %s: no entries are kept", crash.at)
		}
		file, err := vfs.ReadFile(crash.image, kept[0], nil)
		must(t, err)
		for index := uint64(10); index <= 12; index++ {
			if !bytes.Contains(file, payload(7, 1, index)) {
				t.Fatalf("crash before %s: entry %d is not kept", crash.at, index)
			}
		}
	}
}
