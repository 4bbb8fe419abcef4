package archiver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func second(n int) time.Time { return time.Date(2030, 1, 1, 0, 0, n, 0, time.UTC) }

// made returns an archive of one group. Segment n, from 1 to 9, has entry n+1 and a cut there, which is dated at second n.
// The cuts from 5 on have a second base.
func made(t *testing.T) Folder {
	store := Folder(t.TempDir())
	s := &segment{header: header{Archive: rand.Uint64(), Groups: 1}}
	for n := uint64(1); n <= 9; n++ {
		after := message.EntryID{Term: 1, Index: n}
		if n == 1 || n == 5 {
			s.Base = archive.Base{Name: newBaseName(n), From: n, Tie: cluster.ReplicaID(rand.Uint64())}
			var base bytes.Buffer
			must(t, backup.Write(&base, backup.Header{Groups: 1, Tie: s.Base.Tie}, []*machine.Machine{{KV: kv.New(0, kv.Heap, 0), Applied: after}}))
			must(t, store.Create(t.Context(), s.Base.Name, &base, -1))
		}
		run := archive.NewRun(0, after, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(n + 1)}})
		s.Number, s.Previous, s.Tails, s.runs = n, s.sum, archive.Tails{0: run.Last}, []archive.Run{run}
		s.Cut = archive.Cut{Base: s.Base, To: n, Tails: s.Tails, Found: second(int(n)).UnixMilli()}
		file, err := s.encode()
		must(t, err)
		must(t, store.Create(t.Context(), segmentName(n), bytes.NewReader(file), int64(len(file))))
	}
	return store
}

// restores returns the number of the segment whose cut is replayed, or the error.
func restores(t *testing.T, store Store, until time.Time) string {
	r, err := Replay(t.Context(), store, until)
	if err != nil {
		return err.Error()
	}
	if _, err := backup.Verify(r.Backup()); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("cut ", r.groups[0].Applied.Index-1)
}

func contains(t *testing.T, got any, want string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(got), want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestUntilChoosesTheLastCutByThatTime(t *testing.T) {
	store := made(t)
	contains(t, restores(t, store, time.Time{}), "cut 9")
	contains(t, restores(t, store, second(0)), "no cut from before")
	for n := 1; n <= 9; n++ {
		contains(t, restores(t, store, second(n)), fmt.Sprint("cut ", n))
		contains(t, restores(t, store, second(n+1).Add(-1)), fmt.Sprint("cut ", n))
	}
}

func TestAnUnusableSegmentIsNamed(t *testing.T) {
	copyOf := func(from string) func(string) error {
		return func(path string) error {
			file, err := os.ReadFile(from)
			must(t, err)
			return os.WriteFile(path, file, 0o600)
		}
	}
	for n := 2; n <= 9; n++ {
		name := segmentName(uint64(n))
		for harm, do := range map[string]func(path string) error{
			"missing":   os.Remove,
			"short":     func(path string) error { return os.Truncate(path, 100) },
			"foreign":   copyOf(made(t).path(name)),
			"misplaced": copyOf(made(t).path(segmentName(1))),
		} {
			if n == 9 && harm == "missing" {
				continue // that is an archive which has ended earlier
			}
			t.Run(fmt.Sprint(harm, n), func(t *testing.T) {
				store := made(t)
				must(t, do(store.path(name)))
				_, err := Check(t.Context(), store)
				contains(t, err, name)
				contains(t, restores(t, store, second(n-1)), fmt.Sprint("cut ", n-1))
				if n < 5 {
					contains(t, restores(t, store, second(7)), "cut 7")
				}
				if harm == "foreign" { // whose base is another archive's
					contains(t, restores(t, store, second(n)), " is missing")
				} else {
					contains(t, restores(t, store, second(n)), name)
				}
				if n >= 5 && (harm != "foreign" || n < 9) {
					contains(t, restores(t, store, time.Time{}), name)
				}
			})
		}
	}
}

func TestEveryFlippedBitOfASegmentIsNoticed(t *testing.T) {
	file, err := readFile(t.Context(), made(t), segmentName(3))
	must(t, err)
	for i := range 8 * len(file) {
		flipped := slices.Clone(file)
		flipped[i/8] ^= 1 << (i % 8)
		if _, err := decodeSegment(flipped); err != errDamaged {
			t.Fatalf("bit %d: %v", i, err)
		}
	}
}

func TestALargeSegmentIsReadBack(t *testing.T) {
	data := make([]byte, 2*frameBytes+1)
	rand.NewChaCha8([32]byte{}).Read(data)
	file, err := (&segment{header: header{Groups: 1}, runs: []archive.Run{{Data: data}}}).encode()
	must(t, err)
	s, err := decodeSegment(file)
	must(t, err)
	if !bytes.Equal(s.runs[0].Data, data) {
		t.Error("its entries have changed")
	}
}

func TestAnUnusableBaseIsNamed(t *testing.T) {
	baseOf := func(store Folder) string {
		paths, _ := filepath.Glob(store.path("base-000000000005-*"))
		return paths[0]
	}
	for _, harm := range []func(string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 200) },
		func(path string) error { return os.Rename(baseOf(made(t)), path) },
	} {
		store := made(t)
		base := baseOf(store)
		must(t, harm(base))
		contains(t, restores(t, store, time.Time{}), filepath.Base(base))
		_, err := Check(t.Context(), store)
		contains(t, err, filepath.Base(base))
	}
}

func TestPruningKeepsAllThatALaterTimeNeeds(t *testing.T) {
	store := made(t)
	must(t, os.WriteFile(store.path("notes"), nil, 0o600))
	for since := 0; since <= 10; since++ {
		c, err := list(t.Context(), store)
		must(t, err)
		must(t, c.prune(t.Context(), second(since)))
		names, _ := store.List(t.Context())
		oldest, err := Check(t.Context(), store)
		must(t, err)
		want := "12 files from cut 1"
		if since >= 5 {
			want = "7 files from cut 5"
		}
		contains(t, fmt.Sprint(len(names), " files from cut ", oldest.To), want)
		for n := max(since, 1); n <= 9; n++ {
			contains(t, restores(t, store, second(n)), fmt.Sprint("cut ", n))
		}
	}
}

// testdata/level-11 was written by the first release with archives, and must never be made again.
// It has a key from before its base, and a key, a script's write and a move from after it.
func TestTheFirstFormatOpens(t *testing.T) {
	store := Folder("testdata/level-11")
	_, err := Check(t.Context(), store)
	must(t, err)
	r, err := Replay(t.Context(), store, time.Time{})
	must(t, err)
	for key, want := range map[string]string{"before": "1", "after": "2", "scripted": "3"} {
		g := cluster.GroupOf(cluster.Slot([]byte(key)), len(r.groups))
		if got := r.groups[g].KV.Get([]byte(key)).Value; string(got) != want {
			t.Errorf("%s is %q, want %q", key, got, want)
		}
	}
}
