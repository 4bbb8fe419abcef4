package store

import (
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A log that was given up is set aside, before the start that learns so or by that start, which may crash at any point.
func TestALogThatWasGivenUpKeepsWhatItHasSetAside(t *testing.T) {
	for _, unreadable := range []string{"nothing", "log/000000000001.wal", "snapshots/7-1.snap"} {
		synctest.Test(t, func(t *testing.T) {
			volume, s, _ := bootstrapped(t)
			must(t, s.Close())
			if unreadable == "nothing" {
				volume, s = startBlank(t, volume, ".snap")
				must(t, s.Close())
			}
			mem := mountLog(t, volume, crashfs.New())
			s, _ = open(t, mem)
			must(t, giveUpOtherLogs(s, 7))
			must(t, s.Close())
			mem = mountLog(t, mem, volume)

			c := crashEverywhere(mem, 1, func() promise { return promise{} })
			s, _ = open(t, unreadableFile{mem, testDir + "/" + unreadable})
			must(t, s.Close())
			for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
				for range 2 {
					s, got := open(t, crash.image)
					must(t, s.Close())
					if !got[0].State.Blank || len(got[0].Entries) != 3 {
						t.Fatalf("%s is unreadable, crash before %s: got %s", unreadable, crash.at, summary(got[0]))
					}
				}
			}
		})
	}
}
