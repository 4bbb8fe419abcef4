package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// harm damages a random file, perhaps where it does not matter.
func harm(mem *crashfs.FS, rng *rand.Rand) string {
	paths := append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...)
	path := paths[rng.IntN(len(paths))]
	how := []string{"flip", "flip", "zero", "cut", "remove"}[rng.IntN(5)]
	mem.Edit(path, func(b []byte) []byte {
		switch at := rng.IntN(len(b)); how {
		case "flip":
			b[at] ^= 1 << rng.IntN(8)
		case "zero":
			clear(b[at:min(at+vfs.Block/2, len(b))])
		case "cut":
			b = b[:at]
		}
		return b
	})
	if how == "remove" {
		mem.Remove(path)
	}
	return how + " " + path
}

func TestDamageIsHarmlessOrMakesBlank(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, rng *rand.Rand) {
		mem := crashfs.New()
		s, _ := open(t, mem)
		d := newDriver(t, rng, nil, s)
		d.run(400)
		d.settle()
		must(t, s.Close())

		noticed := 0
		// The scheduler decides how many of the files are still needed, so 40 harms may all miss those.
		for harms := 0; harms < 40 || noticed == 0 && harms < 160; harms++ {
			image := mem.Kill()
			what := harm(image, rng)
			repair := crashEverywhere(image, rng.Uint64(), d.promise)
			s, replicas := open(t, image)
			must(t, s.Close())
			if slices.ContainsFunc(replicas, func(r Replica) bool { return r.State.Blank }) {
				noticed++
			}
			d.checkDamaged(what, replicas)
			d.checkDamaged(what+", restarted", reopen(t, image))
			for range 3 {
				c := repair.crashes[rng.IntN(len(repair.crashes))]
				d.checkDamaged(what+", crash before "+c.at, reopen(t, c.image))
			}
		}
		if noticed == 0 {
			t.Error("no damage mattered")
		}
	})
}

func (d *driver) checkDamaged(what string, replicas []Replica) {
	for g := range modelGroups {
		r := replicaOf(replicas, g)
		err := d.kept(d.promise(), g, r)
		if err != nil && (r.State.Blank || r.State.Removed || r.State.Replica == 0) {
			err = d.intact(g, r) // none of these will vote or answer on the strength of its past
		}
		if err != nil {
			d.t.Fatalf("%s: %v", what, err)
		}
	}
}

// intact checks that r holds a log that its replica once had, and calls no entry
// committed that was later overwritten.
func (d *driver) intact(g int, r Replica) error {
	got, err := describe(r)
	if err != nil || len(r.Entries) == 0 {
		return err
	}
	versions := slices.DeleteFunc(slices.Clone(d.groups[g].versions), func(v version) bool {
		return v.state.Replica != r.State.Replica || v.state.Removed
	})
	if !slices.ContainsFunc(versions, func(v version) bool { return strings.HasPrefix(v.after(r.Snapshot)+" ", got+" ") }) {
		return fmt.Errorf("group %d never had the log %q", g, got)
	}
	final := versions[len(versions)-1]
	for _, e := range r.Entries {
		if i := e.GetIndex(); i <= r.State.Commit && (i > final.last() || final.terms[i] != e.GetTerm()) {
			return fmt.Errorf("group %d calls its overwritten entry %d committed", g, i)
		}
	}
	return nil
}

func TestDamageKeepsWhatIsIntact(t *testing.T) {
	const snap = testDir + "/snapshots/7-1.snap"
	flipEntry := func(term, index uint64) func(*crashfs.FS) {
		return func(mem *crashfs.FS) {
			for _, path := range files(mem, "log", ".wal") {
				mem.Edit(path, func(b []byte) []byte {
					if at := bytes.Index(b, payload(7, term, index)); at >= 0 {
						b[at] ^= 1
					}
					return b
				})
			}
		}
	}
	for _, c := range []struct {
		name  string
		harm  func(*crashfs.FS)
		state disk.State
		log   string
	}{
		{"a bit of the log", flipEntry(1, 10), disk.State{Term: 2, Vote: 3, Commit: 9}, "1/9"},
		{"a bit of an overwrite", flipEntry(2, 11), disk.State{Term: 2, Vote: 3, Commit: 9}, "1/9 1 1 1"},
		{"the whole log", func(mem *crashfs.FS) {
			for _, path := range files(mem, "log", ".wal") {
				mem.Remove(path)
			}
		}, disk.State{Term: 1}, "1/9"},
		{"no snapshot", func(mem *crashfs.FS) { mem.Remove(snap) }, disk.State{Term: 2, Vote: 3}, "0/0"},
		{"a short snapshot", func(mem *crashfs.FS) {
			mem.Edit(snap, func(b []byte) []byte { return b[:len(b)-1] })
		}, disk.State{Term: 2, Vote: 3}, "0/0"},
		{"an unreadable snapshot", func(mem *crashfs.FS) {
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == crashfs.Read && name == snap {
					return syscall.EIO
				}
				return nil
			})
		}, disk.State{Term: 2, Vote: 3}, "0/0"},
	} {
		t.Run(c.name, func(t *testing.T) {
			mem, s, _ := bootstrapped(t)
			state := disk.State{Replica: 1, Term: 2, Vote: 3, Commit: 11}
			write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 2, 11, 1)})
			write(t, s, disk.Record{Group: 7, State: state})
			must(t, s.Close())
			c.harm(mem)

			c.state.Replica, c.state.Blank = 1, true
			for _, first := range []bool{true, false} {
				var logged strings.Builder
				s, replicas, err := Open(testDir, Options{FS: mem, Logger: slog.New(slog.NewTextHandler(&logged, nil))})
				must(t, err)
				mem = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
				if c.name == "an unreadable snapshot" {
					c.harm(mem) // or it would come back
				}
				must(t, s.Close())
				expect(t, replicas, c.state, c.log)
				if strings.Contains(logged.String(), "level=ERROR") != first {
					t.Errorf("first start: %v, logged %s", first, &logged)
				}
			}
		})
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	for _, c := range []struct {
		folder string
		summed int
		want   error
	}{{"log", 64, wal.ErrTooNew}, {"snapshots", 8, snapshot.ErrTooNew}} {
		mem, s, _ := bootstrapped(t)
		must(t, s.Close())
		mem.Edit(files(mem, c.folder, "")[0], func(b []byte) []byte {
			b[4]++
			binary.LittleEndian.PutUint64(b[c.summed:], xxh3.Hash(b[:c.summed]))
			return b
		})
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op != crashfs.Read && op != crashfs.SyncDir {
				t.Errorf("%s %s before refusing", op, name)
			}
			return nil
		})
		if _, _, err := Open(testDir, Options{FS: mem}); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
}
