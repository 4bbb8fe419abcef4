package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// The replica stops at entry 50, with a log that is committed well beyond it. Another group then writes ten budgets.
func TestAShelvedReplicaLetsTheLogBeCutAndKeepsItsEntries(t *testing.T) {
	const misfit, last = 50, 60
	synctest.Test(t, func(t *testing.T) {
		mem := crashfs.New()
		s, _ := open(t, mem)
		bootstrapAt9(t, s, 7)
		bootstrapAt9(t, s, 8)
		for index := uint64(10); index <= last; index++ {
			entries := setAt(1, index, fmt.Sprint(index), 1000, 0)
			if index == misfit {
				entries[0].Data = append(entries[0].Data, 1, 2, 3)
			}
			write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 1, Commit: index - 1}, PrevTerm: 1, Entries: entries})
		}
		index := uint64(9)
		for start := range 3 {
			for written := s.Stats().LogWritten; s.Stats().LogWritten < written+10*testBudget; {
				index++
				appendSet(s, 8, index, "other", 8000, 0)
				must(t, s.log.Sync())
				if s.WantsSnapshot(7) {
					s.Shelve(7)
				}
				if s.WantsSnapshot(8) {
					must(t, save(t, s, metaAt(8, 1, 1, index-1)))
				}
				synctest.Wait()
			}
			if size := s.Stats().LogSize; size > 2*testBudget {
				t.Fatalf("start %d: the log has %d bytes, for a budget of %d", start, size, testBudget)
			}
			mem = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
			var replicas []Replica
			var err error
			s, replicas, err = Open(testDir, Options{FS: mem, LogBudget: testBudget})
			must(t, err)
			defer s.Close()
			r := replicas[0]
			if r.State.Blank || r.State.Commit != last-1 || r.Snapshot.Index != misfit-1 || r.KV.Stats().Keys != misfit-10 || len(r.Entries) != last+1-misfit {
				t.Fatalf("start %d finds %+v, a snapshot at %d with %d keys, and %d entries", start, r.State, r.Snapshot.Index, r.KV.Stats().Keys, len(r.Entries))
			}
		}
	})
}
