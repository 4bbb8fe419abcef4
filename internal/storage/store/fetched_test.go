package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

func TestASnapshotThatIsBeingFetchedDoesNotPinTheLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	first := files(mem, "log", ".wal")[0]
	fetchedMeta := metaAt(7, state.Replica, 1, 5000)
	fetched := s.BeginFetched(fetchedMeta)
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
