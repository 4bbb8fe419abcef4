package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// In each life of a node other files cannot be read. Blank replicas vote, rejoin or are removed, and
// the others carry on. Some starts crash. A start that can read everything must then find everything.
func TestStartsThatEachMissOtherFilesLoseNothing(t *testing.T) {
	eachSeed(t, 200, func(t *testing.T, rng *rand.Rand) {
		synctest.Test(t, func(t *testing.T) { missFiles(t, rng) }) // so the waits between failed reads take no time
	})
}

func missFiles(t *testing.T, rng *rand.Rand) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	earnSnapshots()
	d := newDriver(t, rng, nil, s)
	d.run(300)
	d.settle()
	must(t, s.Close())
	want := reopen(t, mem)

	for life := range 6 {
		mem = mem.Kill()
		paths := append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...)
		share := []float64{0.1, 0.3, 1}[rng.IntN(3)]
		paths = slices.DeleteFunc(paths, func(string) bool { return rng.Float64() >= share })
		c := crashEverywhere(mem, rng.Uint64(), d.promise)
		fs := Options{FS: mem, LogBudget: testBudget}
		for _, path := range paths {
			fs.FS = unreadableFile{fs.FS, path}
		}
		s, replicas, err := Open(testDir, fs)
		must(t, err)
		if crashes := c.cut(d.promise); rng.IntN(3) == 0 {
			must(t, s.Close())
			mem = crashes[rng.IntN(len(crashes))].image
		} else {
			mem.SetHook(nil)
			want = carryOn(t, rng, s, replicas, want)
		}

		got := reopen(t, mem)
		for g := range modelGroups {
			w, r := replicaOf(want, g), replicaOf(got, g)
			if w.KV != nil && summary(w) != summary(r) || r.KV != nil && !r.State.Blank && !reflect.DeepEqual(w.State, r.State) {
				t.Fatalf("life %d without %v: got %s, want %s", life, paths, summary(r), summary(w))
			}
		}
	}
}

// earnSnapshots gives the pacer enough for all of a life's snapshots. The test's clock stands still while it waits for one.
func earnSnapshots() { time.Sleep(time.Second) }

func summary(r Replica) string {
	log, err := describe(r)
	return fmt.Sprintf("%+v %q %v", r.State, log, err)
}

// carryOn uses s and closes it. It returns what the replicas should then be, given what they should have been.
func carryOn(t *testing.T, rng *rand.Rand, s *Store, replicas, before []Replica) (after []Replica) {
	earnSnapshots()
	d := newDriver(t, rng, replicas, s)
	for g := range modelGroups {
		r, whole := replicaOf(replicas, g), replicaOf(before, g)
		whole.Group = cluster.GroupID(g)
		if r.KV != nil && !r.State.Blank {
			for range 60 {
				d.step(r.Group)
			}
			d.settle()
			m := &d.groups[g]
			whole = Replica{Saved: disk.Saved{Group: r.Group, State: m.now().state}}
			if m.saved.Replica == whole.State.Replica && !whole.State.Removed {
				whole.Snapshot, whole.KV = m.saved, stateAt(m.saved)
				for i := m.saved.Index + 1; i <= m.now().last(); i++ {
					whole.Entries = append(whole.Entries, entries(r.Group, m.now().terms[i], i, 1)...)
				}
			}
		} else if roll := rng.IntN(8); whole.KV != nil && roll == 0 {
			whole = Replica{Saved: disk.Saved{Group: r.Group, State: disk.State{Replica: r.State.Replica, Removed: true}}}
			write(t, s, disk.Record{Group: r.Group, State: whole.State})
		} else if whole.KV != nil && roll == 1 { // it rejoins from a peer's snapshot
			whole.State.Term = max(whole.State.Term, r.State.Term, whole.Snapshot.Term) + 1
			whole.Snapshot = metaAt(r.Group, r.State.Replica, whole.State.Term, whole.Snapshot.Index+uint64(len(whole.Entries))+1)
			must(t, save(t, s, whole.Snapshot))
			whole.KV = stateAt(whole.Snapshot)
			whole.Entries = entries(r.Group, whole.State.Term, whole.Snapshot.Index+1, 2)
			write(t, s, disk.Record{Group: r.Group, State: whole.State, PrevTerm: whole.State.Term, Entries: whole.Entries})
		} else if whole.KV != nil && roll < 5 {
			whole.State.Term, whole.State.Vote = max(whole.State.Term, r.State.Term)+1, 2
			r.State.Term, r.State.Vote = whole.State.Term, 2
			write(t, s, disk.Record{Group: r.Group, State: r.State})
		}
		after = append(after, whole)
	}
	must(t, s.Close())
	return after
}
