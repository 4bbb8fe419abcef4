package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestEachOfManyBootstrapsAtOnceIsDurableWhenItReturns(t *testing.T) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	images := make([]*crashfs.FS, 48)
	var work errgroup.Group
	work.SetLimit(16)
	for g := range images {
		work.Go(func() error {
			meta := metaAt(cluster.GroupID(g), 1, 1, 9)
			_, err := s.Bootstrap(meta, stateAt(meta))
			images[g] = mem.PowerLoss(rand.New(rand.NewPCG(uint64(g), 1)), float64(g%2)/2)
			return err
		})
	}
	must(t, work.Wait())
	for g, image := range images {
		own := slices.DeleteFunc(reopen(t, image), func(r Replica) bool { return int(r.Group) != g })
		expect(t, own, disk.State{Replica: 1, Term: 1, Commit: 9}, "1/9")
	}
}
