package vfs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func createPair(t *testing.T, dir string) (writes [2]Write) {
	for i, name := range []string{"a", "b"} {
		f, err := NewReserve(OS{}, filepath.Join(dir, "reserve")).Create(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		writes[i] = Write{File: f, Data: Buffer((i + 1) * Block), At: int64(i) * Block}
		copy(writes[i].Data, name)
		if err := f.Truncate(writes[i].At + int64(len(writes[i].Data))); err != nil {
			t.Fatal(err)
		}
	}
	return writes
}

func TestBothWritesOfAPairAreStored(t *testing.T) {
	var p PairWriter
	defer p.Close()
	for range 2 { // the second time with other files
		dir := t.TempDir()
		writes := createPair(t, dir)
		if a, b := p.Store(writes[0], writes[1]); a != nil || b != nil {
			t.Fatal(a, b)
		}
		for i, name := range []string{"a", "b"} {
			got, err := os.ReadFile(filepath.Join(dir, name))
			if want := append(make([]byte, writes[i].At), writes[i].Data...); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s has %d bytes that are not those written; the error is %v", name, len(got), err)
			}
		}
	}
}

func TestEachWriteOfAPairHasItsOwnError(t *testing.T) {
	for bad := range 2 {
		for _, at := range []int64{-Block, 1 << 62} {
			var p PairWriter
			writes := createPair(t, t.TempDir())
			writes[bad].At = at
			if writes[bad].Store() == nil {
				continue // this file system has room for such a file
			}
			var errs [2]error
			errs[0], errs[1] = p.Store(writes[0], writes[1])
			if errs[bad] == nil || errs[1-bad] != nil {
				t.Errorf("with write %d at %d, the errors are %v", bad, at, errs)
			}
			p.Close()
		}
	}
}
