package store

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A store runs on the folder beneath its log's volume, which is then mounted. Renaming stands in for that.
func TestALogThatIsMountedOverARunningStoreIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	log, volume := filepath.Join(dir, "log"), filepath.Join(dir, "volume")
	run := func(term uint64, meanwhile func()) {
		s, _, err := Open(dir, Options{LogBudget: testBudget})
		must(t, err)
		meanwhile()
		for i := range uint64(20) {
			s.Append(disk.Record{Group: 7, State: disk.State{Replica: 1, Term: term}, PrevTerm: term, Entries: entries(7, term, 1+50*i, 50)})
			if err := s.log.Sync(); err != nil {
				t.Error(err)
				break
			}
		}
		s.Close()
	}
	contents := func(folder string) map[string]string {
		all := map[string]string{}
		paths, _ := filepath.Glob(filepath.Join(folder, "*"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			must(t, err)
			all[filepath.Base(path)] = string(data)
		}
		return all
	}
	run(1, func() {})
	must(t, os.Rename(log, volume))
	before := contents(volume)
	run(2, func() {
		must(t, os.Rename(log, filepath.Join(dir, "beneath")))
		must(t, os.Rename(volume, log))
	})
	if !maps.Equal(before, contents(log)) {
		t.Error("the volume's files have been changed")
	}
}

// The same for the whole data folder. The store beneath it founds a group, as after an init.
func TestAFolderThatIsMountedOverARunningStoreIsLeftAlone(t *testing.T) {
	root := t.TempDir()
	dir, volume, beneath := filepath.Join(root, "data"), filepath.Join(root, "volume"), filepath.Join(root, "beneath")
	run := func(meta disk.SnapshotMeta, identity string, meanwhile func()) {
		s, _, err := Open(dir, Options{LogBudget: testBudget})
		must(t, err)
		meanwhile()
		must(t, s.WriteFile("identity", []byte(identity)))
		_, err = s.Bootstrap(meta, stateAt(meta))
		must(t, err)
		must(t, s.Close())
	}
	run(metaAt(7, 1, 3, 900), "real", func() {})
	must(t, os.Rename(dir, volume))
	run(metaAt(7, 1, 1, 1), "empty", func() {
		must(t, os.Rename(dir, beneath))
		must(t, os.Rename(volume, dir))
	})
	for _, want := range []struct {
		folder, identity string
		index            uint64
	}{{dir, "real", 900}, {beneath, "empty", 1}} {
		s, replicas, err := Open(want.folder, Options{LogBudget: testBudget})
		must(t, err)
		identity, _ := s.ReadFile("identity")
		must(t, s.Close())
		if r := replicas[0]; string(identity) != want.identity || r.State.Blank || r.Snapshot.Index != want.index {
			t.Errorf("the %s folder says that it is %q, and has %s", want.identity, identity, summary(r))
		}
	}
}
