package syncmark

import (
	"errors"
	"os"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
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

// d0d74786 reads the first seven words of the record, and believes the proof if they name its replica.
func TestThePreviousReleaseFindsNoProofThatIsWithheld(t *testing.T) {
	m, _, open := begun(t)
	for _, withheld := range []int64{0, 99, 0} {
		p := disk.Proof{Replica: 5, Fence: disk.Position{Index: 1}, Trusted: disk.Position{Term: 2, Index: 9}, Withheld: withheld}
		m.SetProof(7, p)
		m.Close()
		m, _ = open()
		if got := m.Proof(7); got != p {
			t.Errorf("%+v came back as %+v", p, got)
		}
		if believed := m.records[m.places[key{replicaKind, 7}]][2] == 5; believed != (withheld == 0) {
			t.Errorf("withheld is %d, and believed is %v", withheld, believed)
		}
	}
}
