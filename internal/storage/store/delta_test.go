package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// TestWithDeltas repeats the random tests of faults. Under its name a driver saves deltas wherever the store takes them.
func TestWithDeltas(t *testing.T) {
	t.Run("crashes", TestCrashAtEveryPointLosesNothingDurable)
	t.Run("kills", TestWhatOpenReturnsIsDurable)
	t.Run("damage", TestDamageIsHarmlessOrMakesBlank)
	t.Run("setting aside", TestACrashWhileSettingAsideOrBringingBackLosesNothing)
	t.Run("damage while set aside", TestDamageWhileALogIsSetAsideIsHarmlessOrMakesBlank)
}

// beginDelta is beginWith for a delta from the state at base. It returns nil unless the store takes one.
func (d *driver) beginDelta(base, m disk.SnapshotMeta) disk.SnapshotWriter {
	if !strings.HasPrefix(d.t.Name(), "TestWithDeltas/") {
		return nil
	}
	w := d.store.BeginDelta(m, disk.Delta{Since: base.Index, WholeBytes: 1 << 20})
	if w != nil {
		state := stateAt(base)
		defer state.Close()
		state.MarkSaved(base.Index)
		state.Begin(m.Term, m.Index, kv.Stamp{Time: int64(m.Index)})
		copyInto(w, state.Delta())
	}
	return w
}

const seatFile = testDir + "/snapshots/7-1.snap"

// A seller is group 7's replica, with seats that it changes and saves as a real one does.
type seller struct {
	t     *testing.T
	mem   *crashfs.FS
	store *Store
	state *kv.State
	index uint64
	rng   *rand.Rand
	had   map[uint64]string // by index
}

const seats, seatSize = 200, 8000

func newSeller(t *testing.T) *seller {
	s := &seller{t: t, mem: crashfs.New(), index: 9, rng: rand.New(rand.NewPCG(1, 1)), had: map[uint64]string{}}
	s.store, _ = open(t, s.mem)
	s.state = stateAt(s.meta())
	s.state.Salt(outcome.ID{})
	for i := range seats {
		s.put(i)
	}
	s.had[s.index] = seatsOf(s.state)
	_, err := s.store.Bootstrap(s.meta(), s.state)
	must(t, err)
	return s
}

func (s *seller) meta() disk.SnapshotMeta { return metaAt(7, 1, 1, s.index) }

func seatKey(i int) []byte { return fmt.Appendf(nil, "seat:%d", i) }

func (s *seller) put(i int) {
	s.state.Do(&effect.Effect{Kind: effect.Put, Key: seatKey(i), Value: bytes.Repeat([]byte{byte(s.index)}, seatSize)})
}

func seatsOf(state *kv.State) string {
	var text []byte
	for i := range seats {
		key := state.Get(seatKey(i))
		text = fmt.Appendf(text, "%d:%x ", key.Version, slices.Compact(slices.Clone(key.Value)))
	}
	return string(text)
}

// sell changes or deletes n seats, and saves the state.
func (s *seller) sell(n int) (wasDelta bool, err error) {
	s.index++
	s.state.Begin(1, s.index, kv.Stamp{Time: int64(s.index)})
	for _, i := range s.rng.Perm(seats)[:n] {
		if s.rng.IntN(8) == 0 && s.state.Get(seatKey(i)).Present() {
			s.state.Do(&effect.Effect{Kind: effect.Delete, Key: seatKey(i)})
		} else {
			s.put(i)
		}
	}
	s.had[s.index] = seatsOf(s.state)
	var delta disk.Delta
	delta.Since, delta.Bytes, delta.WholeBytes = s.state.Unsaved()
	w := s.store.BeginDelta(s.meta(), delta)
	if wasDelta = w != nil; wasDelta {
		copyInto(w, s.state.Delta())
	} else {
		w = s.store.BeginSnapshot(s.meta())
		copyInto(w, s.state.Snapshot())
	}
	s.state.MarkSaved(s.index)
	w.Commit()
	return wasDelta, outcomeOf(s.t, w)
}

func (s *seller) mustSell(n int, wantDelta bool) {
	s.t.Helper()
	if wasDelta, err := s.sell(n); err != nil || wasDelta != wantDelta {
		s.t.Fatalf("at index %d: a delta: %v, want %v; %v", s.index, wasDelta, wantDelta, err)
	}
}

// expectFrom checks that image has the seats of some index from least on.
func (s *seller) expectFrom(least uint64, image *crashfs.FS, when string) {
	s.t.Helper()
	if r := reopen(s.t, image)[0]; r.State.Blank || r.Snapshot.Index < least || seatsOf(r.KV) != s.had[r.Snapshot.Index] {
		s.t.Fatalf("%s: got %s, want the seats of index %d or later", when, summary(r), least)
	}
}

func (s *seller) restart(image *crashfs.FS) {
	must(s.t, s.store.Close())
	store, replicas := open(s.t, image)
	s.mem, s.store, s.state, s.index = image, store, replicas[0].KV, replicas[0].Snapshot.Index
}

// Each life starts from a crash of the one before, and so may add to a file that has a part of a delta at its end.
func TestACrashAtEveryPointOfADeltaLosesNoSeat(t *testing.T) {
	s, deltas := newSeller(t), 0
	for life := range uint64(16) {
		c := crashEverywhere(s.mem, life, func() promise { return promise{} })
		durable := s.index
		wasDelta, err := s.sell([]int{1, 90, 10, 0}[life%4]) // 90 take two pages
		must(t, err)
		if wasDelta {
			deltas++
		}
		s.expectFrom(s.index, s.mem.PowerLoss(s.rng, 0), "once it is done")
		crashes := c.cut(c.promised)
		for _, crash := range crashes {
			s.expectFrom(durable, crash.image, "crash before "+crash.at)
		}
		s.restart(crashes[s.rng.IntN(len(crashes))].image)
		s.expectFrom(s.index, s.mem.PowerLoss(s.rng, 0), "after a start")
	}
	if deltas < 8 || deltas == 16 {
		t.Errorf("%d of 16 snapshots were deltas", deltas)
	}
}

func TestDeltasWriteLittleAndTheirFileIsBounded(t *testing.T) {
	s := newSeller(t)
	for range 2 * maxParts {
		_, err := s.sell(5)
		must(t, err)
		if info, err := s.mem.Stat(seatFile); err != nil || info.Size > seats*seatSize*3/2 || info.Size != s.store.Stats().SnapshotSize {
			t.Fatalf("the file has %d bytes, and the store counts %d; %v", info.Size, s.store.Stats().SnapshotSize, err)
		}
	}
	if each := s.store.Stats().SnapshotWritten / (2 * maxParts); each > 20*seatSize {
		t.Errorf("five seats took %d bytes on average", each)
	}
	s.mustSell(seats, false)
	for range maxParts - 1 {
		s.mustSell(0, true)
	}
	s.mustSell(0, false)
}

func TestAFileThatLosesADeltaMakesItsReplicaBlank(t *testing.T) {
	s := newSeller(t)
	s.mustSell(3, true)
	info, _ := s.mem.Stat(seatFile)
	head := int(vfs.RoundUp(info.Size))
	s.mustSell(3, true)
	for name, harm := range map[string]func([]byte) []byte{
		"cut off":        func(b []byte) []byte { return b[:head] },
		"cut short":      func(b []byte) []byte { return b[:len(b)-1] },
		"zeros":          func(b []byte) []byte { clear(b[head:]); return b },
		"its head":       func(b []byte) []byte { b[head+30] ^= 1; return b },
		"a seat":         func(b []byte) []byte { b[len(b)-1000] ^= 1; return b },
		"an older delta": func(b []byte) []byte { b[info.Size-1000] ^= 1; return b },
	} {
		image := s.mem.Kill()
		image.Edit(seatFile, harm)
		if r := reopen(t, image)[0]; !r.State.Blank || r.KV != nil && seatsOf(r.KV) != s.had[r.Snapshot.Index] {
			t.Errorf("%s: got %s", name, summary(r))
		}
	}
}

// The file was removed, or a volume with an older one was mounted over it.
func TestADeltaIsAddedOnlyToTheFileThatItFollows(t *testing.T) {
	s := newSeller(t)
	older, err := vfs.ReadFile(s.mem, seatFile, nil)
	must(t, err)
	for _, replace := range []func(){
		func() { must(t, s.mem.Remove(seatFile)) },
		func() { s.mem.Edit(seatFile, func([]byte) []byte { return append(older, older...) }) },
	} {
		s.mustSell(3, true)
		replace()
		if _, err := s.sell(3); !errors.Is(err, errAborted) {
			t.Fatalf("the delta ended with %v", err)
		}
		s.mustSell(3, false)
		s.expectFrom(s.index, s.mem, "after a whole snapshot")
	}
}

// A peer's snapshot was saved, but the replica went on with its own state.
func TestADeltaIsRefusedAfterASnapshotOfAnotherState(t *testing.T) {
	s := newSeller(t)
	s.index++
	other := s.store.BeginSnapshot(s.meta())
	s.put(0)
	copyInto(other, s.state.Snapshot())
	other.Commit()
	must(t, outcomeOf(t, other))
	s.mustSell(3, false)
	s.expectFrom(s.index, s.mem, "after a whole snapshot")
}

func TestADeltaThatFindsNoRoomIsFollowedByAWholeSnapshot(t *testing.T) {
	for step, failed := 0, true; failed; step++ {
		s := newSeller(t)
		s.mustSell(3, true)
		steps := 0
		s.mem.SetHook(func(op crashfs.Op, name string) error {
			if name != seatFile || op == crashfs.Read {
				return nil
			}
			if steps++; steps > step {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := s.sell(80)
		s.mem.SetHook(nil)
		must(t, s.store.log.Err())
		s.expectFrom(s.index-1, s.mem.PowerLoss(s.rng, 0.5), fmt.Sprint("no room from step ", step))
		if failed = err != nil; failed {
			s.mustSell(1, false)
		}
		s.expectFrom(s.index, s.mem.PowerLoss(s.rng, 0), fmt.Sprint("after step ", step))
	}
}

func TestADiskNearItsLimitTakesNoDelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSeller(t)
		s.mem.SetCapacity(reserveSize + lowWater + 4*seats*seatSize)
		time.Sleep(2 * time.Second) // for the store to measure it
		if s.store.BeginDelta(s.meta(), disk.Delta{Since: s.index, WholeBytes: seats * seatSize}) != nil {
			t.Error("it took one")
		}
	})
}

func TestARetiredFileHasItsDeltas(t *testing.T) {
	s := newSeller(t)
	s.mustSell(3, true)
	info, _ := s.mem.Stat(seatFile)
	s.mustSell(3, true)
	write(t, s.store, disk.Record{Group: 7, State: disk.State{Replica: 101, Removed: true, Generation: 101}})
	must(t, s.store.Close())
	store, _ := open(t, s.mem)
	kept := store.Retired()
	if len(kept) != 1 || kept[0].Index != s.index || !store.VerifyRetired(kept[0].Name) {
		t.Fatalf("got %v, want a whole file at index %d", kept, s.index)
	}
	state, err := store.LoadRetired(kept[0].Name)
	must(t, err)
	if seatsOf(state) != s.had[s.index] {
		t.Error("it has other seats")
	}

	file, err := store.ReadRetired(kept[0].Name, 0, 4<<20)
	must(t, err)
	if _, err := store.Load(7, s.index, bytes.NewReader(file[:info.Size])); !errors.Is(err, snapshot.ErrDamaged) {
		t.Errorf("a copy without the last delta loads with %v", err)
	}
}

// Such a file has no head, so nothing can be added to it.
func TestASnapshotOfAnEarlierFormatIsReplacedWhole(t *testing.T) {
	s := newSeller(t)
	image := s.mem.Kill()
	image.Edit(seatFile, func(b []byte) []byte { return b[snapshot.HeadSize:] })
	s.restart(image)
	s.mustSell(3, false)
	s.mustSell(3, true)
	s.expectFrom(s.index, s.mem, "after a delta")
}
