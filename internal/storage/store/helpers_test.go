package store

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

const (
	testDir    = "/data"
	testBudget = 256 << 10
)

func open(t testing.TB, fs vfs.FS) (*Store, []Replica) {
	t.Helper()
	s, replicas, err := Open(testDir, Options{FS: fs, LogBudget: testBudget})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s, replicas
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); runtime.Gosched() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// files returns the paths in one of the data directory's folders that end in suffix.
func files(fs vfs.FS, folder, suffix string) (paths []string) {
	names, _ := fs.List(filepath.Join(testDir, folder))
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filepath.Join(testDir, folder, name))
		}
	}
	return paths
}

// payload is the data of the entry at a position, so that a test can check any entry.
func payload(g cluster.GroupID, term, index uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d/%d/%d ", g, term, index), int(index*index%200))
}

func entries(g cluster.GroupID, term, first uint64, n int) (list []*raftpb.Entry) {
	for index := first; len(list) < n; index++ {
		list = append(list, &raftpb.Entry{Term: &term, Index: new(index), Data: payload(g, term, index)})
	}
	return list
}

func metaAt(g cluster.GroupID, replica cluster.ReplicaID, term, index uint64) disk.SnapshotMeta {
	return disk.SnapshotMeta{Group: g, Replica: replica, Term: term, Index: index, Members: cluster.Founders([]cluster.NodeID{1, 2, 3})}
}

// stateAt returns a state whose time is the snapshot's index, to know it by.
func stateAt(m disk.SnapshotMeta) *kv.State {
	state := kv.New(m.Group, kv.Heap, 1)
	state.Begin(m.Term, m.Index, kv.Stamp{Time: int64(m.Index)})
	return state
}

// beginWith begins a snapshot and writes all of it, short of Commit.
func beginWith(s *Store, m disk.SnapshotMeta) disk.SnapshotWriter {
	w := s.BeginSnapshot(m)
	state := stateAt(m)
	defer state.Close()
	copyInto(w, state.Snapshot())
	return w
}

func copyInto(w disk.SnapshotWriter, source *kv.Snapshot) {
	for last := false; !last; {
		var chunk []byte
		chunk, last = source.Next(make([]byte, 0, 4096))
		w.Write(chunk)
	}
}

func outcomeOf(t testing.TB, w disk.SnapshotWriter) (err error) {
	t.Helper()
	await(t, "a snapshot to end", func() (done bool) { done, err = w.Done(); return done })
	return err
}

func save(t testing.TB, s *Store, m disk.SnapshotMeta) error {
	t.Helper()
	w := beginWith(s, m)
	w.Commit()
	return outcomeOf(t, w)
}

func write(t testing.TB, s *Store, r disk.Record) {
	t.Helper()
	ticket := s.Append(r)
	s.Kick()
	await(t, "a record to be durable", func() bool { return s.Durable() >= ticket })
}

// describe checks the invariants of disk.Saved and the data of r, and sums up the rest.
func describe(r Replica) (string, error) {
	snap := r.Snapshot
	switch {
	case snap.Index == 0 && (r.KV != nil || len(r.Entries) > 0):
		return "", fmt.Errorf("group %d has no snapshot, yet has state or entries", r.Group)
	case snap.Index > 0 && (snap.Replica != r.State.Replica || r.State.Removed):
		return "", fmt.Errorf("group %d has a snapshot of replica %d, but state %+v", r.Group, snap.Replica, r.State)
	case snap.Index > 0 && r.KV.Time() != int64(snap.Index):
		return "", fmt.Errorf("group %d has the state of index %d in its snapshot at %d", r.Group, r.KV.Time(), snap.Index)
	}
	text := fmt.Sprintf("%d/%d", snap.Term, snap.Index)
	for i, e := range r.Entries {
		if e.GetIndex() != snap.Index+1+uint64(i) || !bytes.Equal(e.Data, payload(r.Group, e.GetTerm(), e.GetIndex())) {
			return "", fmt.Errorf("group %d has a wrong entry %d after its snapshot at %d: %v", r.Group, i, snap.Index, e)
		}
		text += fmt.Sprintf(" %d", e.GetTerm())
	}
	return text, nil
}

// expect checks that replicas is one replica, with the given state and a log
// written as "snapshot term/index", and then the term of each entry.
func expect(t testing.TB, replicas []Replica, state disk.State, log string) {
	t.Helper()
	if len(replicas) != 1 {
		t.Fatalf("got %d replicas, want one", len(replicas))
	}
	got, err := describe(replicas[0])
	must(t, err)
	if !reflect.DeepEqual(replicas[0].State, state) || got != log {
		t.Fatalf("got %+v %q, want %+v %q", replicas[0].State, got, state, log)
	}
}
