package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// rejoin starts the store, and has group 7 count with the entries that it was bootstrapped with.
func rejoin(t *testing.T, mem *crashfs.FS, state disk.State) {
	s, _ := open(t, mem)
	must(t, s.MarkCurrent())
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 10, 3)})
	must(t, s.Close())
}

// replaceLog returns a copy of mem that has rejoined with a new log.
func replaceLog(t *testing.T, mem *crashfs.FS, state disk.State) *crashfs.FS {
	mem = mountLog(t, mem, crashfs.New())
	rejoin(t, mem, state)
	return mem
}

func numberIn(mem *crashfs.FS, folder string) (number uint64) {
	for _, path := range files(mem, folder, "") {
		var n uint64
		fmt.Sscanf(filepath.Base(path), startName, &n) // it stays zero for other files
		number = max(number, n)
	}
	return number
}

// withoutNumber returns a copy of mem whose log has no number, so that tokens alone decide.
func withoutNumber(t *testing.T, mem *crashfs.FS) *crashfs.FS {
	mem = mem.Kill()
	for _, path := range files(mem, "log", "") {
		if strings.Contains(path, "/start-") {
			must(t, mem.Remove(path))
		}
	}
	return mem
}

// A node restarts, has its log replaced, restarts, and goes back to its first log. Each of those
// starts is killed, or loses power, at every step. What is left is mixed with the disk as it was
// before each start so far, either way round.
func TestOfEveryMixOfFoldersOnlyAnOldDataFolderIsRefused(t *testing.T) {
	synctest.Test(t, mixFolders) // its clock stands still, since none of this may depend on one
}

func mixFolders(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	var earlier []*crashfs.FS
	refusals := 0
	for step, log := range []string{"same", "new", "same", "first"} {
		earlier = append(earlier, mem.Kill())
		switch log {
		case "new":
			mem = mountLog(t, mem, crashfs.New())
		case "first":
			mem = mountLog(t, mem, earlier[0])
		}
		crashes := crashAtNames(mem)
		rejoin(t, mem, state)
		mem.SetHook(nil)

		for _, crash := range append(*crashes, crash{image: mem, at: "nothing"}) {
			at := fmt.Sprintf("start %d, crash before %s", step, crash.at)
			own := verdictOn(t, crash.image, crash.image)
			if own == "refused" || log == "same" && own != "counts" {
				t.Fatalf("%s: %s", at, own)
			}
			if folder, log := numberIn(crash.image, ""), numberIn(crash.image, "log"); log > folder {
				t.Fatalf("%s: the log has number %d, and its data folder %d", at, log, folder)
			}
			for i, old := range earlier {
				// An old log is never refused. It counts only if it was the last, and nothing has been built on another.
				got := verdictOn(t, crash.image, old)
				overtaken := i < step || crash.image == mem || log != "same" && own == "counts"
				if got == "refused" || overtaken && got != "blank" {
					t.Fatalf("%s, the log from before start %d: %s", at, i, got)
				}

				// An old folder blanks no log that counts, and lets none count that its tokens do not.
				got, byTokens := verdictOn(t, old, crash.image), verdictOn(t, old, withoutNumber(t, crash.image))
				if own == "counts" && got == "blank" || (got == "counts") != (byTokens == "counts") {
					t.Fatalf("%s, the folder from before start %d: %s, and by its tokens: %s", at, i, got, byTokens)
				}
				if got == "refused" {
					refusals++
				}
			}
		}
	}
	if refusals == 0 {
		t.Error("no mix was refused")
	}
}

// Two copies of the whole disk have both run, one more often. The data folder of each meets the log of the other.
func TestOfTwoCopiesThatHaveRunOnlyTheLaterGivesUpTheOther(t *testing.T) {
	for _, runs := range [][2]int{{1, 5}, {5, 1}} {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			earlier, later := mem.Kill(), mem.Kill()
			for i, mem := range []*crashfs.FS{earlier, later} {
				for range runs[i] {
					time.Sleep(time.Second)
					runOnce(t, mem, state)
				}
			}
			if got := verdictOn(t, later, earlier); got != "blank" {
				t.Errorf("%v runs: the earlier log: %s", runs, got)
			}

			time.Sleep(time.Second)
			earlier = mountLog(t, earlier, crashfs.New()) // a start in which nothing counts does not make it the later
			s, _ = open(t, earlier)
			must(t, s.MarkCurrent())
			must(t, s.Close())
			if got := verdictOn(t, earlier, later); got != "refused" {
				t.Errorf("%v runs: the earlier folder: %s", runs, got)
			}
		})
	}
}

// crashAtNames takes a kill and two power losses before each change to a folder.
func crashAtNames(mem *crashfs.FS) *[]crash {
	var c crasher
	rng := rand.New(rand.NewPCG(1, 1))
	mem.SetHook(func(op crashfs.Op, name string) error {
		if slices.Contains([]crashfs.Op{crashfs.Create, crashfs.Rename, crashfs.Remove, crashfs.SyncDir}, op) {
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, image := range []*crashfs.FS{mem.Kill(), mem.PowerLoss(rng, 0), mem.PowerLoss(rng, 0.5)} {
				c.crashes = append(c.crashes, crash{image: image, at: fmt.Sprint(op, " ", name)})
			}
		}
		return nil
	})
	return &c.crashes
}

// The later log is whole, cannot be read, or has set its entries aside.
func TestAnOldDataFolderIsRefusedBeforeAnythingChanges(t *testing.T) {
	for _, log := range []string{"whole", "unreadable", "set aside"} {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			old := mem.Kill()
			runOnce(t, mem, state)
			mem = replaceLog(t, mem, state)
			if log == "set aside" {
				mem, s = startBlank(t, mem, ".snap")
				must(t, s.Close())
			}
			mixed := mountLog(t, old, mem)
			mixed.SetHook(func(op crashfs.Op, name string) error {
				if op != crashfs.Read && op != crashfs.SyncDir {
					return errors.New("the start has changed something")
				} else if log == "unreadable" && strings.Contains(name, "/log/") {
					return syscall.EIO
				}
				return nil
			})
			_, _, err := Open(testDir, Options{FS: mixed})
			if err == nil || !strings.Contains(err.Error(), "remove "+testDir+"/log/start-") {
				t.Fatalf("the log is %s: got %v", log, err)
			}
			if r := reopen(t, withoutNumber(t, mixed))[0]; !r.State.Blank || len(r.Entries) != 3 {
				t.Errorf("the log is %s: that advice gives %s", log, summary(r))
			}
		})
	}
}

// The log gets no number that the data folder lacks, or it would be refused once it is out of date.
func TestAStartGoesOnWithoutRoomForItsNumber(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	mem.SetHook(func(_ crashfs.Op, name string) error {
		if strings.HasPrefix(name, testDir+"/start-") {
			return syscall.ENOSPC
		}
		return nil
	})
	runOnce(t, mem, state)
	old := mem.Kill()
	runOnce(t, mem, state)
	if got := verdictOn(t, mem, old); got != "blank" {
		t.Errorf("the old log: %s", got)
	}
}
