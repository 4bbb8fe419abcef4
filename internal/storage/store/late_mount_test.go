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
