package chaos

import (
	"context"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// upgrade takes the cluster from the earlier release to its own. It calls injectFaults while
// both releases serve, goes back, upgrades every node, finalizes, and calls injectFaults again.
func (r *run) upgrade(ctx context.Context, injectFaults func() error) error {
	nodes, own := r.cluster.Nodes(), r.cluster.Config().Binary
	half := nodes[:len(nodes)/2]
	return inTurn(
		func() error { return r.restartWith(ctx, "upgrade", own, half) },
		injectFaults,
		func() error { return r.restartWith(ctx, "roll back", r.UpgradeFrom, half) },
		func() error { return r.restartWith(ctx, "upgrade", own, nodes) },
		func() error {
			r.logf("finalize")
			_, err := r.cluster.Run(ctx, "upgrade", "finalize")
			return err
		},
		injectFaults,
	)
}

// restartWith restarts nodes one at a time, with another binary.
func (r *run) restartWith(ctx context.Context, why, binary string, nodes []*local.Node) error {
	rng := rand.New(rand.NewPCG(r.Seed, 1))
	for _, n := range nodes {
		n.Binary = binary
		s := &injection{r, rng, fault{name: why, victims: 1}, ctx, []*local.Node{n}}
		if err := s.restart(); err != nil {
			return err
		}
	}
	return nil
}
