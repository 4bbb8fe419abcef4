package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// unlabelled returns the paths in one of the data directory's folders, but for its label.
func unlabelled(fs vfs.FS, folder string) []string {
	return slices.DeleteFunc(files(fs, folder, ""), func(path string) bool { return strings.HasPrefix(filepath.Base(path), labelPrefix) })
}

// Two data folders get each other's volumes, and then their own again. Renaming stands in for the mounts.
func TestAVolumeOfAnotherFolderIsRefusedAndLeftAlone(t *testing.T) {
	for _, volume := range []string{"log", "snapshots"} {
		t.Run(volume, func(t *testing.T) {
			metas := []disk.SnapshotMeta{metaAt(7, 1, 1, 9), metaAt(7, 2, 1, 9)}
			dirs := []string{t.TempDir(), t.TempDir()}
			var states []disk.State
			for i, meta := range metas {
				s, _, err := Open(dirs[i], Options{LogBudget: testBudget})
				must(t, err)
				r, err := s.Bootstrap(meta, stateAt(meta))
				must(t, err)
				write(t, s, disk.Record{Group: 7, State: r.State, PrevTerm: 1, Entries: entries(7, 1, 10, 3)})
				must(t, s.Close())
				states = append(states, r.State)
			}
			swap := func() {
				a, b := filepath.Join(dirs[0], volume), filepath.Join(dirs[1], volume)
				must(t, os.Rename(a, a+".away"))
				must(t, os.Rename(b, a))
				must(t, os.Rename(a+".away", b))
			}
			swap()
			for _, dir := range dirs {
				s, _, err := Open(dir, Options{LogBudget: testBudget})
				if err == nil {
					must(t, s.Close())
				}
				if err == nil || !strings.Contains(err.Error(), "belongs to another data folder") {
					t.Errorf("the start ended with %v", err)
				}
			}
			swap()
			for i, dir := range dirs {
				s, replicas, err := Open(dir, Options{LogBudget: testBudget})
				must(t, err)
				must(t, s.Close())
				expect(t, replicas, states[i], "1/9 1 1 1")
			}
		})
	}
}

func TestLabelsThatAreLostOrLeftOverStopNoStart(t *testing.T) {
	for _, folder := range []string{"", "log", "snapshots"} {
		mem, s, state := bootstrapped(t)
		must(t, s.Close())
		label, _, err := s.labelOf(testDir)
		must(t, err)
		must(t, mem.Remove(filepath.Join(testDir, folder, label)))
		s, _ = open(t, mem)
		must(t, s.Close())
		expect(t, reopen(t, mem), state, "1/9 1 1 1")

		for _, path := range append(files(mem, "", label), append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...)...) {
			must(t, mem.Remove(path))
		}
		s, _ = open(t, mem)
		must(t, s.Close())
		reopen(t, mem)
	}
}
