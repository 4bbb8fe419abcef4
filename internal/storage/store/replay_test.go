package store

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// setAt is an entry that sets key to size bytes, which begin with its index. Its time is its index, and outcomes last for 10 ms.
func setAt(term, index uint64, key string, size int, ttl int64) []*raftpb.Entry {
	value := make([]byte, size)
	copy(value, fmt.Sprintf("<%d>", index))
	write := command.NewTxn(nil, command.ReplyOK).With(command.Step{Op: command.Set, Key: []byte(key), Value: value, N: ttl})
	now := int64(index)
	e := machine.NewEntry(nil, term).With(outcome.NewID(now, term, index), write)
	e.SetStamp(kv.Stamp{Time: now, Stopwatch: now, Floor: now - 10})
	return []*raftpb.Entry{{Term: &term, Index: &index, Data: e}}
}

// appendSet appends a setAt of term 1 to a replica that was bootstrapped at index 9. It shows the entry before it committed.
func appendSet(s *Store, g cluster.GroupID, index uint64, key string, size int, ttl int64) {
	state := disk.State{Replica: 1, Term: 1, Commit: index - 1, Acked: cluster.Acks{{Replica: 1, Index: index - 1}, {Replica: 2, Index: index - 4}}}
	s.Append(disk.Record{Group: g, State: state, PrevTerm: 1, Entries: setAt(1, index, key, size, ttl)})
}

func bootstrapAt9(t *testing.T, s *Store, g cluster.GroupID) {
	_, err := s.Bootstrap(metaAt(g, 1, 1, 9), stateAt(metaAt(g, 1, 1, 9)))
	must(t, err)
}

// expectReplayed starts on fs, and checks the indexes of its one replica: of the state, and of the first and last entries in memory.
func expectReplayed(t *testing.T, fs vfs.FS, applied, first, last uint64) {
	t.Helper()
	s, replicas, err := Open(testDir, Options{FS: fs, Apply: true})
	must(t, err)
	defer s.Close()
	r := replicas[0]
	if p := r.Replayed; r.Snapshot.Index != 9 || p.Index != applied || p.BaseIndex != first-1 || len(r.Entries) != int(last+1-first) {
		t.Fatalf("from the snapshot at %d: %+v, and %d entries", r.Snapshot.Index, p, len(r.Entries))
	}
	for i, e := range r.Entries {
		if e.GetIndex() != first+uint64(i) {
			t.Fatalf("entry %d has index %d", i, e.GetIndex())
		}
	}
	if keys := r.KV.Stats().Keys; keys != int64(applied-9) || r.KV.Time() != int64(applied) {
		t.Fatalf("the state has %d keys, at time %d", keys, r.KV.Time())
	}
}

func TestAStartAppliesOnlyWhatIsCommittedAndTheDiskKeepsAll(t *testing.T) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	bootstrapAt9(t, s, 7)
	for index := uint64(10); index <= 100; index++ {
		appendSet(s, 7, index, fmt.Sprint(index), 1000, 0)
	}
	must(t, s.log.Sync())
	image := mem.Kill()
	for range 2 {
		expectReplayed(t, image, 99, 97, 100) // a member lacks entry 97
	}

	// Entry 100 is replaced, and only then shown committed.
	write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 2, Commit: 99}, PrevTerm: 1, Entries: setAt(2, 100, "10", 9, 0)})
	write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 3, Commit: 100}, PrevTerm: 1, Entries: setAt(3, 100, "new", 9, 0)})
	expectReplayed(t, mem.Kill(), 100, 97, 100)
}

func TestAStartThatAppliesStopsAtDamageAndTakesBackWhatItCouldNotRead(t *testing.T) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	bootstrapAt9(t, s, 7)
	old, err := vfs.ReadFile(mem, files(mem, "snapshots", ".snap")[0], nil)
	must(t, err)
	for index := uint64(10); index <= 100; index++ {
		appendSet(s, 7, index, fmt.Sprint(index), 100, 0)
		must(t, s.log.Sync())
	}

	damaged := mem.Kill()
	for _, path := range files(damaged, "log", ".wal") {
		damaged.Edit(path, func(b []byte) []byte { return bytes.Replace(b, []byte("<50>"), []byte("<05>"), 1) })
	}
	expectReplayed(t, damaged, 48, 46, 49)
	expectReplayed(t, damaged, 48, 48, 49) // each record that the first start has written has the latest acknowledgements

	unread := mem.Kill()
	aside, _, err := Open(testDir, Options{FS: unreadableFile{unread, files(unread, "log", ".wal")[10]}, Apply: true})
	must(t, err)
	must(t, aside.Close())
	for range 2 {
		expectReplayed(t, unread, 99, 97, 100)
	}

	// The log's entries follow this snapshot, but its last record needs a later one.
	must(t, save(t, s, metaAt(7, 1, 1, 10)))
	stale := mem.Kill()
	stale.Edit(files(stale, "snapshots", ".snap")[0], func([]byte) []byte { return old })
	expectReplayed(t, stale, 9, 10, 9)
}

// weighedReads notes the largest live heap at any opening of a file.
type weighedReads struct {
	vfs.FS
	mu   sync.Mutex
	peak uint64
}

func (w *weighedReads) weigh() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	w.peak = max(w.peak, sample[0].Value.Uint64())
	return w.peak
}

func (w *weighedReads) Open(name string) (vfs.File, error) {
	w.weigh()
	return w.FS.Open(name)
}

func TestAStartHoldsLittleOfALongLog(t *testing.T) {
	const logSize, allowed = 128 << 20, 48 << 20
	for _, c := range []struct {
		name         string
		groups, size int
		keys         uint64
		ttl          int64
	}{
		{"overwrites", 8, 8 << 10, 16, 0},
		{"one group", 1, 256 << 10, 4, 0},
		{"keys that expire", 2, 8 << 10, math.MaxUint64, 5},
		{"small entries", 8, 8, 16, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := t.TempDir()
			s, _, err := Open(dir, Options{LogBudget: logSize})
			must(t, err)
			for g := range cluster.GroupID(c.groups) {
				bootstrapAt9(t, s, g)
			}
			last := 10 + uint64(logSize/c.groups/(c.size+400)) // a record takes more than that in memory
			for index := uint64(10); index <= last; index++ {
				for g := range cluster.GroupID(c.groups) {
					appendSet(s, g, index, fmt.Sprint(index%c.keys), c.size, c.ttl)
				}
				if index%(last/64) == 0 || index == last {
					must(t, s.log.Sync())
				}
			}
			must(t, s.Close())

			fs := &weighedReads{FS: vfs.OS{}}
			before := fs.weigh()
			s, replicas, err := Open(dir, Options{FS: fs, LogBudget: logSize, Apply: true})
			must(t, err)
			defer s.Close()
			if used := fs.weigh() - before; used > allowed || len(replicas) != c.groups {
				t.Errorf("the start of %d replicas took %d MiB", len(replicas), used>>20)
			}
			for _, r := range replicas {
				if r.Replayed.Index != last-1 {
					t.Errorf("group %d has reached %d, not %d", r.Group, r.Replayed.Index, last-1)
				}
			}
		})
	}
}
