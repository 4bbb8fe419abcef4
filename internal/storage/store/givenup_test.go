package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// mountLog returns a copy of mem whose log folder is that of volume.
func mountLog(t *testing.T, mem, volume *crashfs.FS) *crashfs.FS {
	mem = mem.Kill()
	for _, path := range files(mem, "log", "") {
		must(t, mem.Remove(path))
	}
	for _, path := range files(volume, "log", "") {
		data, err := vfs.ReadFile(volume, path, nil)
		must(t, err)
		_, err = mem.Create(path)
		must(t, err)
		mem.Edit(path, func([]byte) []byte { return data })
	}
	must(t, mem.SyncDir(testDir+"/log"))
	return mem
}

// The log comes back, perhaps with a file that cannot be read at first. That start may crash at any point.
func TestAReplicaThatWasGivenUpIsBlankInALogThatComesBack(t *testing.T) {
	for _, unreadable := range []string{"nothing", "log/000000000001.wal", "snapshots/7-1.snap"} {
		synctest.Test(t, func(t *testing.T) {
			volume, s, state := bootstrapped(t)
			other := metaAt(8, 1, 1, 9)
			_, err := s.Bootstrap(other, stateAt(other))
			must(t, err)
			must(t, s.Close())
			mem := mountLog(t, volume, crashfs.New())
			s, _ = open(t, mem)
			must(t, giveUpOtherLogs(s, 7))
			mem = mountLog(t, mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0), volume)

			c := crashEverywhere(mem, 1, func() promise { return promise{} })
			s, _ = open(t, unreadableFile{mem, testDir + "/" + unreadable})
			must(t, s.Close())
			for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
				if got := reopen(t, crash.image); !got[0].State.Blank || got[1].State.Blank {
					t.Fatalf("%s is unreadable, crash before %s: got %s and %s", unreadable, crash.at, summary(got[0]), summary(got[1]))
				}
			}

			s, _ = open(t, mem)
			write(t, s, disk.Record{Group: 7, State: state})
			if reopen(t, mem)[0].State.Blank {
				t.Error("it is blank again after it has rejoined")
			}
		})
	}
}

func TestGivingUpOtherLogsNeverHarmsThePresentOne(t *testing.T) {
	mem, s, state := bootstrapped(t)
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	must(t, giveUpOtherLogs(s, 7))
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		expect(t, reopen(t, crash.image), state, "1/9 1 1 1")
	}
}

// giveUpOtherLogs does what a replica's first record does. Older releases also did it for a blank one, in a recovery.
func giveUpOtherLogs(s *Store, g cluster.GroupID) error {
	return s.logTokens.makeOwn([]cluster.GroupID{g})
}

// Nothing says which groups were given up, or in which log. That start may crash at any point.
func TestADamagedRecordOfWhatWasGivenUpMakesEveryLogBlankOnce(t *testing.T) {
	volume, s, state := bootstrapped(t)
	must(t, s.Close())
	mem := mountLog(t, volume, crashfs.New())
	s, _ = open(t, mem)
	must(t, s.WriteFile(givenUpFile, []byte(`{"7":"TOKEN"}`))) // as an older release did
	must(t, s.Close())
	mem.Edit(testDir+"/"+givenUpFile, func([]byte) []byte { return nil })

	for name, mem := range map[string]*crashfs.FS{"the log is back at once": mountLog(t, mem, volume), "it is back later": mem.Kill()} {
		c := crashEverywhere(mem, 1, func() promise { return promise{} })
		s, _ = open(t, mem)
		must(t, giveUpOtherLogs(s, 8))
		must(t, s.Close())
		for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
			for _, image := range []*crashfs.FS{crash.image, mountLog(t, crash.image, volume)} {
				if r := reopen(t, image)[0]; !r.State.Blank || r.Snapshot.Index == 0 {
					t.Fatalf("%s, crash before %s: got %s", name, crash.at, summary(r))
				}
			}
		}
		s, _ = open(t, mem)
		write(t, s, disk.Record{Group: 7, State: state})
		if reopen(t, mem)[0].State.Blank {
			t.Errorf("%s: it is blank again after it has rejoined", name)
		}
	}
}

// An older release has given up the log on the volume. The first start of this one may crash at any point.
func TestWhatAnOlderReleaseGaveUpStaysGivenUp(t *testing.T) {
	mem, s, state := bootstrapped(t)
	volume := mem.Kill()
	must(t, s.addToken("TOKEN"))
	must(t, s.WriteFile(givenUpFile, []byte(`{"7":"TOKEN"}`)))
	must(t, s.Close())

	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	s, _ = open(t, mem)
	must(t, s.Close())
	for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
		expect(t, reopen(t, crash.image), state, "1/9 1 1 1")
		if r := reopen(t, mountLog(t, crash.image, volume))[0]; !r.State.Blank {
			t.Fatalf("crash before %s: the volume gives %s", crash.at, summary(r))
		}
	}
	if left := files(mem, "", givenUpFile); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
