package store

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// The store runs beneath its log's volume, and one of two replicas rejoins. That may crash at any point.
func TestALogThatComesBackIsBlankForTheReplicasThatHaveRejoinedWithoutIt(t *testing.T) {
	volume, s, state := bootstrapped(t)
	other := metaAt(8, 1, 1, 9)
	_, err := s.Bootstrap(other, stateAt(other))
	must(t, err)
	must(t, s.Close())

	mem := mountLog(t, volume, crashfs.New())
	s, replicas := open(t, mem)
	write(t, s, disk.Record{Group: 7, State: replicas[0].State})
	expect(t, reopen(t, mountLog(t, mem, volume))[:1], state, "1/9 1 1 1") // nothing is built on the other log yet

	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 10, 5)})
	must(t, s.Close())
	for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
		beneath, mounted := reopen(t, crash.image), reopen(t, mountLog(t, crash.image, volume))
		if !beneath[0].State.Blank && !mounted[0].State.Blank || mounted[1].State.Blank {
			t.Fatalf("crash before %s: got %s beneath, and %s and %s on the volume", crash.at, summary(beneath[0]), summary(mounted[0]), summary(mounted[1]))
		}
	}

	mounted := mountLog(t, mem, volume)
	s, _ = open(t, mounted)
	must(t, s.Close())
	expect(t, reopen(t, mountLog(t, mounted, mem))[:1], state, "1/9 1 1 1 1 1") // the way back is open
}

// Two replicas rejoin in a new log, and the data folder is copied between them. That copy meets the old log first.
func TestACopyFromTheMiddleOfARunLetsNoOldLogCount(t *testing.T) {
	old, s, state := bootstrapped(t)
	other := metaAt(8, 1, 1, 9)
	_, err := s.Bootstrap(other, stateAt(other))
	must(t, err)
	must(t, s.Close())

	mem := mountLog(t, old, crashfs.New())
	s, _ = open(t, mem)
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 10, 5)})
	copied := mountLog(t, mem, old)
	write(t, s, disk.Record{Group: 8, State: state, PrevTerm: 1, Entries: entries(8, 1, 10, 5)})
	must(t, s.Close())

	s, _ = open(t, copied)
	must(t, s.Close())
	for _, r := range reopen(t, mountLog(t, mem, copied)) {
		if !r.State.Blank {
			t.Errorf("group %d counts in the old log: %s", r.Group, summary(r))
		}
	}
}

// The log was copied to a volume, which was mounted over it. At a later start the volume is not mounted.
func TestALogFromBeforeTheLastStartIsBlank(t *testing.T) {
	beneath, s, state := bootstrapped(t)
	must(t, s.Close())
	volume := beneath.Kill()
	s, _ = open(t, volume)
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, 1)})
	must(t, s.Close())

	mem := mountLog(t, volume, beneath)
	s, replicas := open(t, mem)
	if !replicas[0].State.Blank {
		t.Errorf("the old log gives %s", summary(replicas[0]))
	}
	must(t, s.Close())
	expect(t, reopen(t, mountLog(t, mem, volume)), state, "1/9 1 1 1 1")
}

// A start is killed before it syncs the data folder, and the next one loses power at any point.
func TestNoCrashOfTwoStartsGivesUpTheCurrentLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	var killed []*crashfs.FS
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.SyncDir && name == testDir {
			killed = append(killed, mem.Kill())
		}
		return nil
	})
	s, _ = open(t, mem)
	must(t, s.MarkCurrent())
	must(t, s.Close())
	if len(killed) == 0 {
		t.Fatal("the data folder was not synced")
	}
	for _, mem := range killed {
		c := crashEverywhere(mem, 1, func() promise { return promise{} })
		s, _ = open(t, mem)
		must(t, s.MarkCurrent())
		must(t, s.Close())
		for _, crash := range c.cut(c.promised) {
			expect(t, reopen(t, crash.image), state, "1/9 1 1 1")
		}
	}
}

// runOnce starts the store, and has group 7 write.
func runOnce(t *testing.T, mem *crashfs.FS, state disk.State) {
	t.Helper()
	s, replicas := open(t, mem)
	expect(t, replicas, state, "1/9 1 1 1")
	write(t, s, disk.Record{Group: 7, State: state})
	must(t, s.Close())
}

// The small files were once copied to a volume. Many starts later that is not mounted, but the log is.
func TestAnOldDataFolderLeavesItsLogCurrent(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	beneath := mem.Kill()
	for range 20 {
		runOnce(t, mem, state)
	}
	beneath = mountLog(t, beneath, mem)
	runOnce(t, beneath, state)
	runOnce(t, beneath, state)
	runOnce(t, mountLog(t, mem, beneath), state)
}

// No small file can be read or written, or all are damaged.
func TestWhichLogIsCurrentDependsOnNoSmallFile(t *testing.T) {
	small := func(name string) bool { return filepath.Dir(name) == testDir }
	for name, harm := range map[string]func(*crashfs.FS){
		"unreadable and full": func(mem *crashfs.FS) {
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == crashfs.Read && small(name) {
					return syscall.EIO
				} else if op == crashfs.Write && small(name) {
					return syscall.ENOSPC
				}
				return nil
			})
		},
		"damaged": func(mem *crashfs.FS) {
			for _, path := range files(mem, "", "") {
				mem.Edit(path, func([]byte) []byte { return make([]byte, 40) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, giveUpOtherLogs(s, 7))
			must(t, s.Close())
			old := mem.Kill()
			harm(mem)
			runOnce(t, mem, state)
			mem = mountLog(t, mem, old)
			harm(mem)
			if _, replicas := open(t, mem); !replicas[0].State.Blank {
				t.Errorf("the old log gives %s", summary(replicas[0]))
			}
		})
	}
}

// A start may be refused again and again, as for a port that is taken.
func TestOnlyAStartThatGoesAheadGivesUpOtherLogs(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	old := mem.Kill()
	for range 3 {
		s, _ = open(t, mem)
		must(t, s.Close())
	}
	expect(t, reopen(t, mountLog(t, mem, old)), state, "1/9 1 1 1")
	if names := slices.DeleteFunc(files(mem, "log", ""), func(path string) bool {
		return !strings.Contains(path, tokenPrefix) && !strings.Contains(path, runPrefix)
	}); len(names) != 2 {
		t.Errorf("the log has %v", names)
	}

	s, _ = open(t, mem)
	must(t, s.MarkCurrent())
	if r := reopen(t, mountLog(t, mem, old))[0]; !r.State.Blank {
		t.Errorf("the old log gives %s", summary(r))
	}
}
