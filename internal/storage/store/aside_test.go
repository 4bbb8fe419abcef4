package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A disk fails one read during a start, and is well from then on. That start may
// fail, but what is on the disk is intact, and the next start must find it.
func TestOneFailedReadDestroysNothing(t *testing.T) {
	for _, file := range []string{"7-1.snap", "000000000001.wal"} {
		t.Run(file, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			var reads atomic.Int32
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == crashfs.Read && strings.HasSuffix(name, file) && reads.Add(1) == 2 { // the first is of its header
					return syscall.EIO
				}
				return nil
			})
			if s, _, err := Open(testDir, Options{FS: mem}); err == nil {
				must(t, s.Close())
			}
			_, replicas := open(t, mem)
			expect(t, replicas, state, "1/9 1 1 1")
		})
	}
}

// failReads makes every read fail of the files whose names end in suffix.
func failReads(mem *crashfs.FS, suffix string, err error) {
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Read && strings.HasSuffix(name, suffix) {
			return err
		}
		return nil
	})
}

// startBlank opens a copy of mem, on which some files cannot be read during the start.
func startBlank(t *testing.T, mem *crashfs.FS, suffix string) (*crashfs.FS, *Store) {
	t.Helper()
	mem = mem.Kill()
	failReads(mem, suffix, syscall.EIO)
	s, replicas := open(t, mem)
	failReads(mem, suffix, nil)
	if !replicas[0].State.Blank || !slices.Equal(s.SetAside(), []cluster.GroupID{7}) {
		t.Fatalf("got %+v, with %v set aside", replicas[0].State, s.SetAside())
	}
	return mem, s
}

// eachUnreadable runs test for each kind of file. Group 7 has voted for replica 2, and has the log "1/9 1 1 1".
func eachUnreadable(t *testing.T, test func(t *testing.T, mem *crashfs.FS, suffix string, state disk.State)) {
	for name, suffix := range map[string]string{"snapshot": ".snap", "log": ".wal", "both": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mem, s, state := bootstrapped(t)
			state.Term, state.Vote, state.Commit = 2, 2, 11
			write(t, s, disk.Record{Group: 7, State: state})
			must(t, s.Close())
			test(t, mem, suffix, state)
		})
	}
}

func TestWhatCouldNotBeReadComesBackAtALaterStart(t *testing.T) {
	eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, state disk.State) {
		for _, failing := range []string{suffix, suffix, ".wal", ".snap"} {
			var s *Store
			mem, s = startBlank(t, mem, failing)
			for index := uint64(1); index < 200; index++ { // another group makes the log reuse its segments
				write(t, s, disk.Record{Group: 8, State: disk.State{Replica: 1, Term: index}})
			}
			must(t, s.Close())
			expect(t, reopen(t, mem)[:1], state, "1/9 1 1 1")
		}
	})
}

func TestAFileSystemMayReportDamageToItsOwnRecords(t *testing.T) {
	for _, errno := range []syscall.Errno{117, syscall.EBADMSG} {
		eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, _ disk.State) {
			failReads(mem, suffix, errno)
			if _, replicas := open(t, mem); !replicas[0].State.Blank {
				t.Errorf("%v: got %+v", errno, replicas[0].State)
			}
		})
	}
}

func TestABadSectorMayBeReportedAsNoData(t *testing.T) {
	eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, _ disk.State) {
		failReads(mem, suffix, syscall.ENODATA)
		if _, replicas := open(t, mem); !replicas[0].State.Blank {
			t.Errorf("got %+v", replicas[0].State)
		}
	})
}

func TestAReplicaThatComesBackKeepsWhatItPromisedMeanwhile(t *testing.T) {
	eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, state disk.State) {
		mem, s := startBlank(t, mem, suffix)
		blank := disk.State{Replica: 1, Term: 2, Vote: 3, Blank: true}
		write(t, s, disk.Record{Group: 7, State: blank})
		state.Term, state.Vote = 3, 0 // it has voted twice in term 2
		expect(t, reopen(t, mem), state, "1/9 1 1 1")

		blank.Term, blank.Incarnations, blank.Acked = 5, cluster.Incarnations{{Node: 2, Number: 9}}, cluster.Acks{{Replica: 3, Index: 10}}
		write(t, s, disk.Record{Group: 7, State: blank})
		state.Term, state.Vote, state.Incarnations, state.Acked = 5, 3, blank.Incarnations, blank.Acked
		expect(t, reopen(t, mem), state, "1/9 1 1 1")

		// It has acknowledged an entry of a later leader, so the old log must not return.
		must(t, save(t, s, metaAt(7, 1, 1, 10)))
		write(t, s, disk.Record{Group: 7, State: blank, PrevTerm: 1, Entries: entries(7, 5, 11, 1)})
		expect(t, reopen(t, mem), blank, "1/10 5")

		// Nor may it when that entry cannot be read, or is lost.
		must(t, s.Close())
		again, s := startBlank(t, mem, ".wal")
		must(t, s.Close())
		expect(t, reopen(t, again), blank, "1/10 5")
		for _, path := range files(mem, "log", ".wal") {
			mem.Edit(path, func(b []byte) []byte {
				return []byte(strings.Replace(string(b), "7/5/11 ", "7/5/12 ", 1))
			})
		}
		for range 2 {
			s, replicas := open(t, mem)
			if must(t, s.Close()); !replicas[0].State.Blank {
				t.Fatalf("after damage, got %+v", replicas[0].State)
			}
		}
	})
}

// Another group has proved meanwhile that the disk is an old copy. So is the log that was set aside.
func TestAReplicaThatComesBackOnAnOldCopyStaysBlank(t *testing.T) {
	eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, state disk.State) {
		mem, s := startBlank(t, mem, suffix)
		write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 1, Blank: true, Stale: true}})
		state.Blank, state.Stale = true, true
		for range 2 {
			must(t, s.Close())
			var replicas []Replica
			s, replicas = open(t, mem)
			expect(t, replicas, state, "1/9 1 1 1")
		}
	})
}

func TestWhatWasSetAsideIsGivenUpOnceTheReplicaHasRejoined(t *testing.T) {
	eachUnreadable(t, func(t *testing.T, mem *crashfs.FS, suffix string, state disk.State) {
		old := files(mem, "log", ".wal")
		mem, s := startBlank(t, mem, suffix)
		must(t, save(t, s, metaAt(7, 1, 1, 9)))
		write(t, s, disk.Record{Group: 7, State: state})
		must(t, s.log.Sync())
		if aside := s.SetAside(); len(aside) > 0 {
			t.Errorf("%v are still set aside", aside)
		}
		expect(t, reopen(t, mem), state, "1/9")
		await(t, "the old segments to go", func() bool {
			write(t, s, disk.Record{Group: 7, State: state})
			return !slices.ContainsFunc(files(mem, "log", ".wal"), func(path string) bool { return slices.Contains(old, path) })
		})
	})
}

// One file cannot be read during a start. That start, or the next, crashes at any point.
func TestACrashWhileSettingAsideOrBringingBackLosesNothing(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem := crashfs.New()
		s, _ := open(t, mem)
		d := newDriver(t, rng, nil, s)
		d.run(400)
		d.settle()
		must(t, s.Close())

		before := reopen(t, mem)
		paths := append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...)
		for _, i := range rng.Perm(len(paths))[:min(len(paths), 4)] {
			image := mem.Kill()
			c := crashEverywhere(image, rng.Uint64(), d.promise)
			s, _, err := Open(testDir, Options{FS: unreadableFile{image, paths[i]}, LogBudget: testBudget})
			must(t, err)
			must(t, s.Close())
			s, _ = open(t, image)
			must(t, s.Close())
			for _, crash := range c.cut(d.promise) {
				replicas := reopen(t, crash.image)
				for g := range modelGroups {
					// A replica without a snapshot has nothing to get back, and starts blank anyway.
					if err := d.kept(d.promise(), g, replicaOf(replicas, g)); err != nil && replicaOf(before, g).KV != nil {
						t.Fatalf("%s is unreadable, crash before %s: %v", paths[i], crash.at, err)
					}
				}
			}
		}
	})
}

type unreadableFile struct {
	vfs.FS
	path string
}

func (u unreadableFile) Open(name string) (vfs.File, error) {
	file, err := u.FS.Open(name)
	if err == nil && name == u.path {
		file = failingReads{file}
	}
	return file, err
}

type failingReads struct{ vfs.File }

func (failingReads) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

// The snapshots are on a volume of their own, which is not mounted for two starts.
func TestASnapshotThatWasNotThereComesBackWithItsLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	snap := files(mem, "snapshots", ".snap")[0]
	unmounted := testDir + "/unmounted"
	must(t, mem.Rename(snap, unmounted))
	for range 2 {
		s, replicas := open(t, mem)
		if !replicas[0].State.Blank {
			t.Fatalf("got %+v", replicas[0].State)
		}
		must(t, s.Close())
	}
	must(t, mem.Rename(unmounted, snap))
	expect(t, reopen(t, mem), state, "1/9 1 1 1")
}

// A start that can read none of the log cannot learn its salt, and the new log gets another.
// The old segments are then reused, and each keeps its old header until it is written.
func TestALogOutlastsTheReuseOfOneThatCouldNotBeRead(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	mem, s = startBlank(t, mem, ".wal")
	for index := uint64(10); index < 100; index++ {
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
		expect(t, reopen(t, mem), state, "1/9"+strings.Repeat(" 1", int(index-9)))
	}
}

// The power fails while that start writes its first batch, of which the header survives.
func TestATornStartOfTheNewLogDoesNotHideTheOld(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	old := files(mem, "log", ".wal")
	mem, _ = startBlank(t, mem, ".wal")
	mem = mem.Kill()
	must(t, mem.Remove(files(mem, "log", ".aside")[0])) // that is made after the batch
	mem.Edit(files(mem, "log", ".wal")[len(old)], func(b []byte) []byte {
		const header = 72
		clear(b[header:])
		return b
	})
	for range 2 {
		s, replicas := open(t, mem)
		must(t, s.Close())
		expect(t, replicas, state, "1/9 1 1 1")
	}
}

// The second torn header must not pass for proof that the first one's batch was finished.
func TestTwoTornStartsOfANewLogDoNotHideTheOld(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	old := files(mem, "log", ".wal")
	for range 2 {
		before := len(files(mem, "log", ".wal"))
		s, _ := open(t, unreadableFile{mem, old[0]})
		must(t, s.Close())
		mem = mem.Kill()
		must(t, mem.Rename(files(mem, "log", ".aside")[0], testDir+"/log/end")) // the notes become the mark only after the batch
		mem.Edit(files(mem, "log", ".wal")[before], func(b []byte) []byte {
			const header = 72
			clear(b[header:])
			return b
		})
	}
	for range 2 {
		s, replicas := open(t, mem)
		must(t, s.Close())
		expect(t, replicas, state, "1/9 1 1 1")
	}
}

// A start cannot read the log, but can read the one that was set aside before it. It crashes while it writes a third.
func TestACrashWhileSettingAsideASecondLogKeepsItsEntries(t *testing.T) {
	mem, s, state := bootstrapped(t)
	other := metaAt(8, 1, 1, 9)
	r, err := s.Bootstrap(other, stateAt(other))
	must(t, err)
	write(t, s, disk.Record{Group: 8, State: r.State, PrevTerm: 1, Entries: entries(8, 1, 10, 200)}) // more than one batch holds
	must(t, s.Close())
	old := files(mem, "log", ".wal")
	mem, s = startBlank(t, mem, "7-1.snap")
	write(t, s, disk.Record{Group: 8, State: r.State, PrevTerm: 1, Entries: entries(8, 1, 210, 1)})
	must(t, s.Close())

	var fs vfs.FS = mem
	for _, path := range files(mem, "log", ".wal")[len(old):] {
		fs = unreadableFile{fs, path}
	}
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	s, _ = open(t, fs)
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		replicas := reopen(t, crash.image)
		expect(t, replicas[:1], state, "1/9 1 1 1")
		expect(t, replicas[1:], r.State, "1/9"+strings.Repeat(" 1", 201))
	}
}

// Such a start knows of no replica, so none could keep the log from being reused.
func TestAStartWithoutSnapshotsKeepsALogThatItCannotRead(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	snap := files(mem, "snapshots", ".snap")[0]
	unmounted := testDir + "/unmounted"
	must(t, mem.Rename(snap, unmounted))
	failReads(mem, ".wal", syscall.EIO)
	if s, _, err := Open(testDir, Options{FS: mem}); err == nil {
		must(t, s.Close())
	}
	failReads(mem, ".wal", nil)
	must(t, mem.Rename(unmounted, snap))
	expect(t, reopen(t, mem), state, "1/9 1 1 1")
}

// Such a start knows of the other replicas only.
func TestAStartWithSomeSnapshotsKeepsAllOfALogThatItCannotRead(t *testing.T) {
	mem, s, state := bootstrapped(t)
	other := metaAt(8, 1, 1, 9)
	_, err := s.Bootstrap(other, stateAt(other))
	must(t, err)
	must(t, s.Close())
	startWithoutLogOrSnapshot(t, mem)
	expect(t, reopen(t, mem)[:1], state, "1/9 1 1 1")
}

// A start that only lacks the snapshots must not conclude that there are none, even if an older release has listed none.
func TestALogThatIsSetAsideForItsSnapshotsOutlastsAStartThatCannotRead(t *testing.T) {
	for _, listed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			if !listed {
				must(t, mem.Remove(s.snapshotSet.needs.path(allListed)))
				must(t, mem.Remove(s.snapshotSet.needs.path(owner{7, 1})))
			}
			snap := files(mem, "snapshots", ".snap")[0]
			unmounted := testDir + "/unmounted"
			must(t, mem.Rename(snap, unmounted))
			for _, readErr := range []error{syscall.EIO, nil, nil, syscall.EIO, nil} {
				failReads(mem, ".wal", readErr)
				if s, _, err := Open(testDir, Options{FS: mem}); err == nil {
					must(t, s.Close())
				} else if readErr == nil {
					t.Fatal(err)
				}
			}
			must(t, mem.Rename(unmounted, snap))
			expect(t, reopen(t, mem), state, "1/9 1 1 1")
		})
	}
}

// The node's only replica is removed, and the node crashes at any point of that.
func TestANodeThatRightlyHasNoSnapshotStartsWithoutItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		c := crashEverywhere(mem, 1, func() promise { return promise{} })
		write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Removed: true}})
		await(t, "the snapshot to go", func() bool { return len(files(mem, "snapshots", ".snap")) == 0 })
		must(t, s.Close())
		unused := crashfs.New()
		s, _ = open(t, unused)
		must(t, s.Close())
		for _, crash := range append(c.cut(c.promised), crash{image: unused}) {
			failReads(crash.image, ".wal", syscall.EIO)
			s, _ := open(t, crash.image)
			must(t, s.Close())
		}
	})
}

func TestTheMarkOfALogIsRemovedAfterTheLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	old := files(mem, "log", ".wal")
	mem, s = startBlank(t, mem, ".wal")
	must(t, s.Close())
	s, _ = open(t, mem)
	if len(files(mem, "log", ".aside")) != 1 {
		t.Fatal("the mark did not last as long as its log")
	}
	await(t, "the old segments to go", func() bool {
		write(t, s, disk.Record{Group: 7, State: state})
		return !slices.ContainsFunc(files(mem, "log", ".wal"), func(path string) bool { return slices.Contains(old, path) })
	})
	must(t, s.Close())
	_, replicas := open(t, mem)
	expect(t, replicas, state, "1/9 1 1 1")
	if marks := files(mem, "log", ".aside"); len(marks) > 0 {
		t.Errorf("%v are left", marks)
	}
}

// startWithoutLogOrSnapshot tries a start while the log cannot be read and group 7's snapshot is away, and then mends both.
func startWithoutLogOrSnapshot(t *testing.T, mem *crashfs.FS) {
	snap := files(mem, "snapshots", "7-1.snap")[0]
	away := testDir + "/away"
	must(t, mem.Rename(snap, away))
	failReads(mem, ".wal", syscall.EIO)
	if s, _, err := Open(testDir, Options{FS: mem}); err == nil {
		must(t, s.Close())
	}
	failReads(mem, ".wal", nil)
	must(t, mem.Rename(away, snap))
}
