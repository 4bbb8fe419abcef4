package archiver

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// archived runs an archiver on a folder for a minute, and removes the segments of the last half.
func archived(r *rig, baseEvery time.Duration) (folder Folder, last uint64) {
	folder = Folder(r.TempDir())
	r.Store, r.BaseEvery = folder, baseEvery
	r.start()
	r.expectFresh(time.Minute)
	must(r, r.stop())
	c, err := list(r.Context(), folder)
	must(r, err)
	if len(c.reaches) != 1 {
		r.Fatalf("the archive has %d marks, want one", len(c.reaches))
	}
	last = c.last() / 2
	for n := last + 1; n <= c.last(); n++ {
		must(r, os.Remove(folder.path(segmentName(n))))
	}
	return folder, last
}

func removeMarks(r *rig, folder Folder) {
	marks, _ := filepath.Glob(folder.path(reachPrefix + "*"))
	for _, path := range marks {
		must(r, os.Remove(path))
	}
}

func TestAnArchiveWithoutItsLastSegmentsIsRefused(t *testing.T) {
	for evidence, baseEvery := range map[string]time.Duration{reachPrefix: time.Hour, basePrefix: 10 * time.Second} {
		simulate(t, func(r *rig) {
			folder, last := archived(r, baseEvery)
			if evidence == basePrefix { // as b01ab46a writes it
				removeMarks(r, folder)
			}
			_, err := Replay(r.Context(), folder, time.Time{})
			contains(r.T, err, "after "+segmentName(last)+" are missing, since "+evidence)
			_, err = Replay(r.Context(), folder, offered(r.T, err)[0])
			must(r, err)

			r.start() // which uses those numbers again
			r.expectFresh(10 * time.Second)
			must(r, r.stop())
			_, err = Replay(r.Context(), folder, time.Time{})
			must(r, err)
		})
	}
}

func TestAnEarlierCopyOfAnArchiveDoesNotPassForTheLatest(t *testing.T) {
	open := mark.OpenBug(t, "tail-1", "is restored")
	simulate(t, func(r *rig) {
		folder, _ := archived(r, time.Hour)
		removeMarks(r, folder)
		if _, err := Replay(r.Context(), folder, time.Time{}); err == nil {
			open.Errorf("half of the archive is restored")
		}
	})
}
