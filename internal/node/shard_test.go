package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

func TestALongTurnHoldsUpNeitherAnotherShardNorThePings(t *testing.T) {
	nodes, _ := startGroups(t, 2, slices.Repeat([]vfs.FS{vfs.OS{}}, 3), 3, t.Output())
	if len(nodes[0].shards) == 1 {
		t.Skip("one processor has one shard")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, n := range nodes {
		held := make(chan struct{})
		go n.between(1, func(*host.Host) { close(held); <-ctx.Done() })
		<-held
	}

	trips := func() (least int) {
		return slices.MinFunc(nodes[0].Neighbours(), func(a, b health.Report) int { return a.Trips - b.Trips }).Trips
	}
	for before := trips(); trips() < before+3; {
		for _, n := range nodes {
			if !n.Commits(ctx, 0) {
				t.Fatalf("while group 1 is held, group 0 does not commit, or pings are not answered: %+v", n.Neighbours())
			}
		}
	}
}
