package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
)

var testProof = disk.Proof{Replica: 1, Fence: disk.Position{Term: 1, Index: 2}, Trusted: disk.Position{Term: 3, Index: 4}}

// A markedFolder is a real data folder with a real sync mark, and one replica that has a proof.
type markedFolder struct {
	*Store
	t          *testing.T
	dir, place string
	term       uint64
}

func newPlace(t *testing.T) string {
	place, err := os.MkdirTemp(syncmark.DefaultPlace, "verdict-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(place) })
	return place
}

func newMarkedFolder(t *testing.T, place string) *markedFolder {
	f := &markedFolder{t: t, dir: filepath.Join(t.TempDir(), "data"), place: place}
	f.restart()
	f.vote()
	must(t, save(t, f.Store, metaAt(0, 1, 1, 5)))
	must(t, f.WriteFile("record", []byte("first")))
	f.SetProof(0, testProof)
	return f
}

// restart reports whether the replica comes back whole, and with its proof.
func (f *markedFolder) restart() (proved bool) {
	if f.Store != nil {
		f.Close()
	}
	s, replicas, err := Open(f.dir, Options{Marks: f.place, LogBudget: testBudget})
	must(f.t, err)
	f.t.Cleanup(func() { s.Close() })
	f.Store = s
	return len(replicas) == 1 && replicas[0].Proof == testProof && !replicas[0].State.Blank
}

func (f *markedFolder) vote() {
	f.term++
	write(f.t, f.Store, disk.Record{State: disk.State{Replica: 1, Term: f.term, Vote: 2}})
}

// copy copies the folder as it is. putBack stops the store, and puts back some of ".", "log" and "snapshots".
func (f *markedFolder) copy() (putBack func(volumes ...string)) {
	var old string
	await(f.t, "a copy in which no file is renamed", func() bool {
		old = f.t.TempDir()
		return os.CopyFS(old, os.DirFS(f.dir)) == nil
	})
	return func(volumes ...string) {
		f.Close()
		for _, volume := range volumes {
			to := filepath.Join(f.dir, volume)
			f.eachFile(to, os.Remove)
			f.eachFile(filepath.Join(old, volume), func(path string) error { return os.Rename(path, filepath.Join(to, filepath.Base(path))) })
		}
	}
}

func (f *markedFolder) eachFile(dir string, do func(path string) error) {
	entries, err := os.ReadDir(dir)
	must(f.t, err)
	for _, e := range entries {
		if !e.IsDir() {
			must(f.t, do(filepath.Join(dir, e.Name())))
		}
	}
}

var allVolumes = []string{".", "log", "snapshots"}

func TestAProofOutlastsStopsAndCrashes(t *testing.T) {
	f := newMarkedFolder(t, newPlace(t))
	for i := range 60 { // some at the end of a segment
		for range i % 3 {
			f.vote()
		}
		if i%2 == 0 {
			f.crashAfter(func() {})
		}
		if !f.restart() {
			t.Fatalf("start %d has no proof", i)
		}
	}
}

// crashAfter leaves the mark as it is now, and the folder as it is after work.
func (f *markedFolder) crashAfter(work func()) {
	path := syncmark.Path(f.place, f.dir)
	mark, err := os.ReadFile(path)
	must(f.t, err)
	work()
	f.copy()(allVolumes...)
	must(f.t, os.WriteFile(path, mark, 0o600))
}

func TestAProofOutlastsCrashesBetweenASyncAndItsMark(t *testing.T) {
	f := newMarkedFolder(t, newPlace(t))
	for range 3 {
		if f.crashAfter(f.vote); !f.restart() {
			t.Fatal("the start has no proof")
		}
	}
}

func TestAnOldCopyOfAnyVolumeHasNoProofAtAnyStart(t *testing.T) {
	for name, c := range map[string]struct {
		volumes []string
		since   func(*markedFolder)
	}{
		"all":           {allVolumes, (*markedFolder).vote},
		"the log":       {[]string{"log"}, (*markedFolder).vote},
		"the snapshots": {[]string{"snapshots"}, func(f *markedFolder) { must(f.t, save(f.t, f.Store, metaAt(0, 1, 1, 9))) }},
		"the rest":      {[]string{"."}, func(f *markedFolder) { must(f.t, f.WriteFile("record", []byte("second"))) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMarkedFolder(t, newPlace(t))
			putBack := f.copy()
			c.since(f)
			putBack(c.volumes...)
			for i := range 4 { // each adds to the log
				if f.restart() {
					t.Fatalf("start %d has a proof", i)
				}
			}
		})
	}
}

// Both logs end with the same empty batch at the same place.
func TestACopyThatHasRunWithoutTheMarkDoesNotComeToFitIt(t *testing.T) {
	f := newMarkedFolder(t, newPlace(t))
	putBack, place := f.copy(), f.place
	f.vote()
	putBack(allVolumes...)
	f.place = ""
	f.restart()
	if f.place = place; f.restart() {
		t.Fatal("the copy has a proof")
	}
}

func TestAMarkThatIsRestoredWithItsFolderProvesNothing(t *testing.T) {
	f := newMarkedFolder(t, newPlace(t))
	f.Close()
	restored := newPlace(t)
	must(t, os.CopyFS(restored, os.DirFS(f.place)))
	if f.place = restored; f.restart() {
		t.Fatal("the copy of the mark counts")
	}
}

func TestAStoreRunsWithoutAPlaceForItsMark(t *testing.T) {
	shared := newPlace(t)
	own := filepath.Dir(syncmark.Path(shared, "/"))
	must(t, os.Mkdir(own, 0o700))
	must(t, os.Chmod(own, 0o777))
	for _, place := range []string{"", filepath.Join(shared, "missing"), shared} {
		if f := newMarkedFolder(t, place); f.KeepsMark() || f.restart() {
			t.Errorf("there is a mark in %q", place)
		}
	}
}

func TestOnlyTheMarksOfFoldersThatAreGoneAreRemoved(t *testing.T) {
	place := newPlace(t)
	gone, stopped := newMarkedFolder(t, place), newMarkedFolder(t, place)
	gone.Close()
	stopped.Close()
	must(t, os.RemoveAll(gone.dir))
	newMarkedFolder(t, place)
	await(t, "the mark to go", func() bool { _, err := os.Stat(syncmark.Path(place, gone.dir)); return err != nil })
	if !stopped.restart() {
		t.Fatal("a folder that is still there has lost its mark")
	}
}

// Peers catch one such original. If two folders were moved together, a bare majority may not know of either move.
func TestAFolderHasNoProofOnceItsCopyHasStartedOnTheSameMachine(t *testing.T) {
	place := newPlace(t)
	f, bystander := newMarkedFolder(t, place), newMarkedFolder(t, place)
	bystander.Close()
	f.Close()
	original := f.dir
	f.dir = filepath.Join(t.TempDir(), "moved")
	must(t, os.CopyFS(f.dir, os.DirFS(original)))
	f.restart()
	f.vote()
	f.dir = original
	if f.restart() {
		t.Error("the original has a proof, though it lacks its copy's vote")
	}
	if !bystander.restart() {
		t.Error("another folder has lost its proof")
	}
}
