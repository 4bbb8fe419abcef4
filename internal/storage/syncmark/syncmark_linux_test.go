package syncmark

import (
	"errors"
	"os"
	"testing"
)

// begun returns a new mark, a folder that fits it, and how to open it again.
func begun(t testing.TB) (*Mark, Folder, func() (*Mark, Machine)) {
	place, err := os.MkdirTemp(DefaultPlace, "verdict-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(place) })
	dir := t.TempDir()
	open := func() (*Mark, Machine) {
		m, machine, err := Open(place, dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { m.Close() })
		return m, machine
	}
	m, machine := open()
	folder := Folder{Chain: 1, Ends: []End{{1, 2, 3, 4}}}
	m.Begin(machine, folder.Chain)
	m.Synced(folder.Ends[0])
	return m, folder, open
}

func TestAMarkFitsOnlyItsBootAndItsClock(t *testing.T) {
	for change, fits := range map[Machine]bool{{}: true, {ID: 1}: false, {Booted: 60_000}: false, {Booted: -60_000}: false} {
		m, folder, open := begun(t)
		m.Close()
		m, machine := open()
		whyNot := m.Resume(Machine{machine.ID + change.ID, machine.Booted + change.Booted}, folder)
		if fits != (whyNot == "") {
			t.Errorf("with a change of %+v, the difference is %q", change, whyNot)
		}
	}
}

type unwritable struct{ File }

func (unwritable) WriteAt([]byte, int64) (int, error) { return 0, errors.New("no room") }

func TestAMarkThatCannotAdvanceIsEmptied(t *testing.T) {
	m, folder, open := begun(t)
	m.file = unwritable{m.file}
	m.Synced(End{1, 2, 4, 5})
	if m, machine := open(); m.Resume(machine, folder) == "" {
		t.Error("the folder from before the last sync fits")
	}
}

func TestACrashInAWriteLeavesAFileEitherOfItsContents(t *testing.T) {
	for contents, fits := range map[string]bool{"first": false, "second": true, "third": true} {
		m, folder, open := begun(t)
		m.Replaced("record", []byte("first"))
		m.Replaced("record", []byte("second"))
		m.Replacing("record", []byte("third"))
		m.Close()
		folder.Files, folder.Read = []string{"record"}, func(string) ([]byte, error) { return []byte(contents), nil }
		if m, machine := open(); fits != (m.Resume(machine, folder) == "") {
			t.Errorf("%q should fit: %v", contents, fits)
		}
	}
}

func BenchmarkSynced(b *testing.B) {
	m, folder, _ := begun(b)
	for b.Loop() {
		m.Synced(folder.Ends[0])
	}
}
