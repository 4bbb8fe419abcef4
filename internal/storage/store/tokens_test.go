package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// verdictOn says what a start makes of group 7, with the data folder of one disk and the log of another.
func verdictOn(t *testing.T, folder, log *crashfs.FS) string {
	t.Helper()
	s, replicas, err := Open(testDir, Options{FS: mountLog(t, folder, log), LogBudget: testBudget})
	if err != nil {
		return "refused"
	}
	must(t, s.Close())
	if replicas[0].State.Blank {
		return "blank"
	}
	return "counts"
}

// untilPacking runs the store until its next start will pack the tokens.
func untilPacking(t *testing.T, mem *crashfs.FS, state disk.State) {
	for runOnce(t, mem, state); len(tokenFiles(mem)) <= maxUnnamed+1; {
		runOnce(t, mem, state)
	}
}

// The disk was copied at several times, and one copy has run on its own. The first and the second
// packing crash at every point. What is left is then mixed with each copy, either way round.
func TestPackingTokensChangesForNoMixWhichLogCounts(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	earlier := map[string]*crashfs.FS{"the first copy": mem.Kill()}
	fork := mem.Kill()
	untilPacking(t, fork, state)
	runOnce(t, fork, state)

	for _, round := range []string{"first", "second"} {
		runOnce(t, mem, state)
		earlier["a copy from before the "+round+" packing"] = mem.Kill()
		untilPacking(t, mem, state)
		before := mem.Kill()

		var crashes []crash
		var mu sync.Mutex // the log writes from several goroutines
		rng := rand.New(rand.NewPCG(1, 1))
		mem.SetHook(func(op crashfs.Op, name string) error {
			nearEnd := len(tokenFiles(mem)) > maxUnnamed || len(tokenFiles(mem)) < 4 // the removals are all alike
			if strings.Contains(name, ".wal") || op == crashfs.Read || !nearEnd {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for _, image := range []*crashfs.FS{mem.Kill(), mem.PowerLoss(rng, 0), mem.PowerLoss(rng, 0.5)} {
				crashes = append(crashes, crash{image: image, at: string(op) + " " + name})
			}
			return nil
		})
		s, _ = open(t, mem)
		must(t, s.Close())
		mem.SetHook(nil)
		if n := len(tokenFiles(mem)); n != 1 {
			t.Fatalf("the %s packing has left %d tokens", round, n)
		}

		for _, crash := range append(crashes, crash{image: mem.Kill(), at: "nothing"}) {
			check := func(mix string, folder, log *crashfs.FS, counts bool) {
				if got := verdictOn(t, folder, log); (got == "counts") != counts {
					t.Fatalf("%s packing, crash before %s, %s: %s", round, crash.at, mix, got)
				}
			}
			check("its own folder", crash.image, crash.image, true)
			check("the folder as it was", before, crash.image, true)
			check("the fork's folder", fork, crash.image, false)
			check("the fork's log", crash.image, fork, false)
			for _, name := range slices.Sorted(maps.Keys(earlier)) {
				check("the folder of "+name, earlier[name], crash.image, true)
				check("the log of "+name, crash.image, earlier[name], false)
			}
		}
	}
}

func TestTheCurrentLogDoesNotDependOnItsOldTokens(t *testing.T) {
	const path = testDir + "/log/" + oldTokensFile
	fail := func(failing crashfs.Op, err error) func(*crashfs.FS) {
		return func(mem *crashfs.FS) {
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == failing && strings.HasPrefix(name, path) {
					return err
				}
				return nil
			})
		}
	}
	packed, s, state := bootstrapped(t)
	must(t, s.Close())
	old := packed.Kill()
	untilPacking(t, packed, state)
	untilPacking(t, packed, state)

	for name, harm := range map[string]func(*crashfs.FS){
		"unreadable": fail(crashfs.Read, syscall.EACCES),
		"no inode":   fail(crashfs.Create, syscall.ENOSPC),
		"no block":   fail(crashfs.Write, syscall.ENOSPC),
		"damaged":    func(mem *crashfs.FS) { mem.Edit(path, func(b []byte) []byte { return make([]byte, len(b)) }) },
	} {
		mem := packed.Kill()
		harm(mem)
		runOnce(t, mem, state)
		if left := files(mem, "log", draftSuffix); len(left) > 0 {
			t.Errorf("%s: %v is left", name, left)
		}
		if got := verdictOn(t, mem, old); got != "blank" {
			t.Errorf("%s: the old log: %s", name, got)
		}
		mem.SetHook(nil)
		if got := verdictOn(t, old, mem); got != "counts" && name != "damaged" {
			t.Errorf("%s: once that is over, the old folder: %s", name, got)
		}
	}

	mem := mountLog(t, old, packed)
	fail(crashfs.Read, syscall.EACCES)(mem)
	if _, _, err := Open(testDir, Options{FS: mem}); err == nil || !strings.Contains(err.Error(), "old tokens cannot be read") {
		t.Errorf("a start that needs them, and cannot read them: %v", err)
	}
}
