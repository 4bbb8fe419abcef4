package store

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A process dies before a sync. The next start reads that batch, but not a later file, and sets the log aside. Then the power fails.
func TestALogThatIsSetAsideIsAsDurableAsItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		synctest.Wait()                                // until the spare segment is made, so that the last file holds no batch
		for index := uint64(13); index < 25; index++ { // one of these batches ends its segment
			var killed atomic.Pointer[crashfs.FS]
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == crashfs.Sync && strings.HasSuffix(name, ".wal") {
					killed.CompareAndSwap(nil, mem.Kill())
				}
				return nil
			})
			write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
			synctest.Wait()

			image := killed.Load()
			paths := files(image, "log", ".wal")
			next, _ := open(t, unreadableFile{image, paths[len(paths)-1]})
			must(t, next.Close())
			expect(t, reopen(t, image.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)), state, "1/9"+strings.Repeat(" 1", int(index-9)))
		}
	})
}
