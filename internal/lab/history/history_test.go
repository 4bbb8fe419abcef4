package history

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func sample(n int) *History {
	h := &History{Facts: Facts{ClockError: 5, Nodes: []string{"n1"}, Faults: []Fault{{Kind: Down, Node: "n1", Start: 1}}}}
	for i := range int64(n) {
		op := Op{Args: []string{"MGET", fmt.Sprintf("{show7}seat%d", i%1000), ""}, Node: "n1", Conn: 1, Seq: uint32(i), Final: i%3 == 0,
			Call: 1e18 + i*1000, Return: 1e18 + i*1000 + 2e6, Answer: Served, Result: []Item{Nil(), Bulk([]byte("ann"))}}
		if i%2 == 0 {
			op.Form, op.Term, op.Answer, op.Reason = FailFast, 3, Committed, "why"
			op.Position, op.Result = Position{Group: 1, Offset: 2, Term: 3, Index: uint64(i)}, []Item{Int(-i), Error("no")}
			rand.Read(op.ID[:])
		}
		if i%4 == 0 {
			op.Held = &Part{From: 5, Until: 1e6}
		}
		h.Ops = append(h.Ops, op)
	}
	return h
}

func save(t *testing.T, h *History) string {
	path := filepath.Join(t.TempDir(), "history")
	if err := h.Save(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFileHoldsWhatWasRecorded(t *testing.T) {
	want := sample(30_000)
	got, err := Load(save(t, want))
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(got.Ops, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
	if !reflect.DeepEqual(got, want) {
		t.Error("the history came back changed")
	}
}

func TestMergedFilesKeepTheirConnectionsApart(t *testing.T) {
	h, err := Load(save(t, sample(1)), save(t, sample(1)))
	if err != nil || len(h.Faults) != 2 || h.Ops[0].Conn == h.Ops[1].Conn {
		t.Errorf("got %+v, %v", h, err)
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	path := save(t, sample(100))
	whole, _ := os.ReadFile(path)
	flipped := slices.Clone(whole)
	flipped[100] ^= 1
	for name, content := range map[string][]byte{"cut short": whole[:len(whole)-1], "flipped": flipped, "empty": nil} {
		os.WriteFile(path, content, 0o600)
		if _, err := Load(path); err == nil {
			t.Errorf("a file that was %s was accepted", name)
		}
	}
}

func TestDigestsFollowAppends(t *testing.T) {
	whole, value := "", ""
	for _, suffix := range []string{"\xff", "twelve bytes", "a", strings.Repeat("b", 30), "c"} {
		whole, value = whole+suffix, Append(value, suffix)
		if value != Value([]byte(whole)) || Len(value) != len(whole) {
			t.Errorf("%q is held as %q, of length %d", whole, value, Len(value))
		}
	}
}

func TestDump(t *testing.T) {
	var out strings.Builder
	if err := Dump(&out, []string{save(t, sample(3))}, "seat1"); err != nil {
		t.Fatal(err)
	}
	if want := "01:46:40.000001 +2ms n1 conn 1#1 MGET {show7}seat1 \"\" -> served [nil ann]\n"; out.String() != want {
		t.Errorf("got  %swant %s", out.String(), want)
	}
}

func BenchmarkRecord(b *testing.B) {
	ops := sample(100_000).Ops
	w, err := Create(filepath.Join(b.TempDir(), "history"), Facts{})
	if err != nil {
		b.Fatal(err)
	}
	for i := 0; b.Loop(); i++ {
		w.Record(&ops[i%len(ops)])
	}
	w.Close()
	b.ReportMetric(float64(w.Size())/float64(b.N), "bytes/op")
}
