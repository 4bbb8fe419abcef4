package store

import (
	"errors"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

func keepSpare(s *Store, m disk.SnapshotMeta, size int64) error {
	state := stateAt(m)
	defer state.Close()
	source := state.Snapshot()
	return s.KeepSpare(m, size, func() ([]byte, bool, error) {
		chunk, last := source.Next(nil)
		return chunk, last, nil
	})
}

func TestASpareOutlastsItsReplicaAndAnyCrashAndIsNoReplica(t *testing.T) {
	mem, s, _ := planted(t)
	must(t, keepSpare(s, metaAt(7, 1, 1, 10), 0))
	write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Removed: true}})
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	must(t, keepSpare(s, metaAt(7, 1, 1, 12), 0))
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		s, replicas := open(t, crash.image)
		index := s.Spares()[7].Index
		state, err := s.LoadSpare(7)
		must(t, err)
		if index != 10 && index != 12 || state.Time() != int64(index) || !replicas[0].State.Removed || replicas[0].KV != nil {
			t.Fatalf("crash before %s: the spare is of index %d and holds %d, beside %s", crash.at, index, state.Time(), summary(replicas[0]))
		}
		must(t, s.Close())
	}
}

func TestASpareDoesNotFillTheDisk(t *testing.T) {
	mem, s, _ := planted(t)
	mem.SetCapacity(1 << 30)
	if err := keepSpare(s, metaAt(7, 1, 1, 10), 1<<30); !errors.Is(err, ErrFull) || len(s.Spares()) > 0 || s.log.Err() != nil {
		t.Errorf("got %v, spares %v, and a log that says %v", err, s.Spares(), s.log.Err())
	}
}
