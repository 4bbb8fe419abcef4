package wal

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// Package store tests the log further, with crashes at every point.

const dir = "/log"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func uncovered(cluster.GroupID, cluster.ReplicaID) uint64 { return 0 }

func read(t testing.TB, fs vfs.FS) *Recovery {
	t.Helper()
	r, err := Recover(fs, dir, uncovered, nil)
	must(t, err)
	return r
}

// entriesOf returns the entries of group 0.
func entriesOf(t testing.TB, r *Recovery) (entries []*raftpb.Entry) {
	t.Helper()
	must(t, r.Read(map[cluster.GroupID]Found{0: r.Groups()[0]}, func(_ cluster.GroupID, run Run) error {
		entries = append(entries, run.Entries...)
		return nil
	}))
	return entries
}

// start opens a log whose segments take four small batches each.
func start(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	return startWithBudget(t, fs, 16*minCapacity)
}

func startWithBudget(t testing.TB, fs vfs.FS, budget int64) *Log {
	t.Helper()
	r := read(t, fs)
	l, err := r.Start(r.Groups(), Options{
		Budget:  func() int64 { return budget },
		Synced:  func(int, time.Duration) {},
		Changed: func(View) {},
		Failed:  func(error) {},
	})
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func entryAt(index uint64, data []byte) disk.Record {
	e := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: data}
	return disk.Record{State: disk.State{Replica: 1, Term: 1, Commit: index}, PrevTerm: 1, Entries: []*raftpb.Entry{e}}
}

func text(index uint64) []byte { return fmt.Appendf(nil, "<entry %d>", index) }

// fill writes a batch for each entry from first to last.
func fill(t testing.TB, l *Log, first, last uint64) {
	for index := first; index <= last; index++ {
		l.Append(entryAt(index, text(index)))
		must(t, l.Sync())
	}
}

func TestTornTailIsToldFromDamage(t *testing.T) {
	path := folder{dir: dir}.path
	flip := func(segment, index uint64) func(*crashfs.FS) {
		return func(mem *crashfs.FS) {
			mem.Edit(path(segment), func(b []byte) []byte { b[bytes.Index(b, text(index))]++; return b })
		}
	}
	cut := func(segment uint64, blocks int) func(*crashfs.FS) {
		return func(mem *crashfs.FS) { mem.Edit(path(segment), func(b []byte) []byte { return b[:blocks*vfs.Block] }) }
	}
	remove := func(segments ...uint64) func(*crashfs.FS) {
		return func(mem *crashfs.FS) {
			for _, n := range segments {
				mem.Remove(path(n))
			}
		}
	}
	// Segment 1 holds entries 1-3, segment 2 holds 4-7, and segment 3 holds 8-10.
	for _, c := range []struct {
		name    string
		harm    func(*crashfs.FS)
		damaged bool
		entries int
	}{
		{"last batch", flip(3, 10), false, 10},
		{"last batch and its copy", func(mem *crashfs.FS) {
			flip(3, 10)(mem)
			mem.Edit(folder{dir: dir}.endPath(), func(b []byte) []byte { return bytes.Replace(b, text(10), text(11), 1) })
		}, false, 9},
		{"spare segment missing", remove(4), false, 10},
		{"batch before the last", flip(3, 9), true, 8},
		{"last batch of a full segment", flip(2, 7), true, 6},
		{"first batch of a segment", flip(2, 4), true, 3},
		{"first segment missing", remove(1), true, 0},
		{"middle segment missing", remove(2), true, 3},
		{"last segment missing", remove(3, 4), true, 7},
		{"middle segment cut", cut(2, 2), true, 5},
		{"last segment cut", cut(3, 2), true, 9},
		{"last segment emptied", cut(3, 0), true, 7},
	} {
		t.Run(c.name, func(t *testing.T) {
			mem := crashfs.New()
			fill(t, start(t, mem), 1, 10)
			mem = mem.Kill()
			c.harm(mem)
			for _, damaged := range []bool{c.damaged, false} {
				r := read(t, mem)
				if got := r.Groups()[0]; (r.Damage != nil) != damaged || got.Log.Len != c.entries || got.Head.State.Commit != uint64(c.entries) {
					t.Fatalf("%d entries, %+v, damage %v", got.Log.Len, got.Head, r.Damage)
				}
				must(t, start(t, mem).Close())
			}
		})
	}
}

// A release that keeps no notes may have lost batches unawares, and written others up to the very place of the copy.
func TestACopyIsNotAddedToAnotherBatchThanItFollowed(t *testing.T) {
	path := folder{dir: dir}.endPath()
	mem := crashfs.New()
	l := start(t, mem)
	fill(t, l, 1, 4)
	other := mem.Kill()
	fill(t, l, 5, 6)
	notes, err := vfs.ReadFile(mem, path, nil)
	must(t, err)

	start(t, other) // its first batch takes the place of entry 5
	other = other.Kill()
	other.Edit(path, func([]byte) []byte { return notes })
	if r := read(t, other); r.end != r.noted.position || r.Damage != nil || r.Groups()[0].Head.State.Commit != 4 {
		t.Fatalf("ends at %v, is noted at %v, and has %+v, damage %v", r.end, r.noted.position, r.Groups()[0].Head, r.Damage)
	}
}

// A batch is torn and its copy is whole. One start cannot read the copy, and crashes at every point.
func TestACopyThatAStartDidNotSeeRaisesNoAlarm(t *testing.T) {
	for last := uint64(1); last <= 8; last++ { // some end their segments
		mem := crashfs.New()
		fill(t, start(t, mem), 1, last)
		mem = mem.Kill()
		numbers, err := folder{mem, dir}.list()
		must(t, err)
		for _, n := range numbers {
			mem.Edit(folder{dir: dir}.path(n), func(b []byte) []byte { return bytes.Replace(b, text(last), text(0), 1) })
		}
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Read && name == (folder{dir: dir}).endPath() {
				return syscall.EIO
			}
			r, err := Recover(mem.Kill(), dir, uncovered, nil)
			if err != nil {
				t.Error(err)
			} else if r.Damage != nil || r.Groups()[0].Log.Len < int(last-1) {
				t.Errorf("entry %d, crash before %s %s: damage %v", last, op, name, r.Damage)
			}
			return nil
		})
		must(t, start(t, mem).Close())
	}
}

func TestCrashWhileMendingLosesNoMore(t *testing.T) {
	const intact = 20
	mem := crashfs.New()
	l := start(t, mem)
	for index := uint64(1); index <= intact; index++ {
		l.Append(entryAt(index, make([]byte, vfs.Block)))
	}
	must(t, l.Sync())
	fill(t, l, intact+1, intact+1)
	must(t, l.Close())
	numbers, err := folder{mem, dir}.list()
	must(t, err)
	for _, n := range numbers {
		mem.Edit(folder{dir: dir}.path(n), func(b []byte) []byte { return bytes.Replace(b, text(intact+1), text(intact+2), 1) })
	}

	mem.SetHook(func(op crashfs.Op, name string) error {
		if op != crashfs.Read {
			r, err := Recover(mem.Kill(), dir, uncovered, nil)
			if err != nil || r.Groups()[0].Log.Len != intact {
				t.Errorf("a crash before %s %s loses entries (%v)", op, name, err)
			}
		}
		return nil
	})
	must(t, start(t, mem).Close())
}

func TestReusedSegmentsShowNothingStale(t *testing.T) {
	mem := crashfs.New()
	l := start(t, mem)
	for index := uint64(1); index < 100; index++ {
		if index%10 == 0 {
			l.Release(0, 1, index)
		}
		l.Append(entryAt(index, text(index)))
		must(t, l.Sync())

		r := read(t, mem.Kill())
		got := r.Groups()[0]
		if r.Damage != nil || got.Head.State.Replica != 1 || got.Log.Len != int(index%10) {
			t.Fatalf("at index %d: %+v, %d entries, damage %v", index, got.Head, got.Log.Len, r.Damage)
		}
	}
}

func TestBatchWithAnotherSaltIsIgnored(t *testing.T) {
	data := vfs.Buffer(vfs.Block)
	header{salt: 1, segment: 5}.seal(data[:headerSize])
	batches := func(salt uint64) int {
		s := scan{number: 5, salt: salt, fileSize: vfs.Block}
		must(t, s.find(bytes.NewReader(data), uncovered, func(batch) {}))
		return s.batches
	}
	if batches(1) != 1 || batches(2) != 0 {
		t.Fatal("the salt made no difference")
	}
}

func TestRecordLargerThanASegment(t *testing.T) {
	mem := crashfs.New()
	l := start(t, mem)
	big := bytes.Repeat([]byte("seat"), fullBatch/2)
	l.Append(entryAt(1, big))
	fill(t, l, 2, 2)
	if got := entriesOf(t, read(t, mem.Kill())); len(got) != 2 || !bytes.Equal(got[0].Data, big) {
		t.Fatalf("got %d entries, or the wrong data", len(got))
	}
}

func TestQueueIsBounded(t *testing.T) {
	l := start(t, crashfs.New())
	for range maxQueue + 1 {
		l.Append(disk.Record{})
	}
	if l.Sync() == nil || l.Durable() != 0 {
		t.Fatalf("the log went on to ticket %d", l.Durable())
	}
}

// FuzzSegment overwrites part of a log. What is read must be a prefix of what
// was written, and all of it unless damage is reported.
func FuzzSegment(f *testing.F) {
	const last = 10
	mem := crashfs.New()
	l := start(f, mem)
	fill(f, l, 1, last)
	must(f, l.Close())
	f.Add(uint8(1), uint16(vfs.Block+20), []byte("garbage"))
	f.Add(uint8(2), uint16(0), make([]byte, 100))
	f.Fuzz(func(t *testing.T, segment uint8, at uint16, patch []byte) {
		image := mem.Kill()
		image.Edit(folder{dir: dir}.path(uint64(segment%3+1)), func(b []byte) []byte {
			copy(b[int(at)%len(b):], patch[:min(len(patch), vfs.Block/2)])
			return b
		})
		r := read(t, image)
		got := entriesOf(t, r)
		for i, e := range got {
			if !bytes.Equal(e.Data, text(uint64(i+1))) {
				t.Fatalf("entry %d is %q", i+1, e.Data)
			}
		}
		if r.Damage == nil && len(got) != last {
			t.Fatalf("%d entries, and no damage", len(got))
		}
	})
}

// FuzzRecords gets behind the checksums.
func FuzzRecords(f *testing.F) {
	f.Add((&record{group: 1, head: Head{Snapshot: 2}, run: Run{3, 1, entryAt(3, text(3)).Entries}}).appendTo(nil))
	encode := func(records []record) (b []byte) {
		for _, r := range records {
			b = r.appendTo(b)
		}
		return b
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		records, ok := parseRecords(b, uncovered)
		if !ok {
			return
		}
		if again, _ := parseRecords(encode(records), uncovered); !slices.Equal(encode(again), encode(records)) {
			t.Fatal("records changed on being written and read")
		}
		var g group
		for i := range records {
			g.apply(&records[i], 1)
		}
	})
}
