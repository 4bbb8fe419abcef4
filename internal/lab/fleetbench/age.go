package fleetbench

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// agedAtOnce is how many nodes come and go together.
const agedAtOnce = 25

func age(t *trial) error {
	if err := t.start(local.Config{Nodes: 5, Groups: 64}); err != nil {
		return err
	}
	batches := t.scaled(1000/agedAtOnce, 0) // a small size gives a new cluster, to compare with
	for range batches {
		if err := t.comeAndGo(); err != nil {
			return err
		}
	}
	t.printf("%d nodes have joined, been replaced and been removed", batches*agedAtOnce)
	return t.idleAndPeak()
}

func (t *trial) comeAndGo() error {
	nodes, err := t.cluster.AddMany(t.ctx, agedAtOnce)
	if err != nil {
		return err
	}
	var replacing errgroup.Group
	for _, n := range nodes {
		replacing.Go(func() error { return cmp.Or(n.Wipe(), n.Start(), n.WaitReady(t.ctx)) })
	}
	if err := replacing.Wait(); err != nil {
		return err
	}
	for _, n := range nodes {
		_, err := t.cluster.Run(t.ctx, "remove", n.Name)
		if err := cmp.Or(err, n.Wipe()); err != nil {
			return err
		}
	}
	return nil
}
