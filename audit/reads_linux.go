package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyhoe/verdict/audit/record"
)

// deposed takes a node away from the majority, alone or with a follower. Each write that its successors acknowledge is at once read there.
func deposed(c *cluster) {
	for _, depose := range []func(n []*node) (undo func()){
		func(n []*node) func() { c.freeze(n[0]); return func() { c.thaw(n[0]) } },
		func(n []*node) func() { c.freeze(n[:2]...); return func() { c.thaw(n[:2]...) } },
		func(n []*node) func() { c.partition(record.Cut, n[:1], n[1:]); return func() { c.heal(n[0]) } },
		func(n []*node) func() { c.partition(record.Cut, n[:2], n[2:]); return func() { c.heal(n[:2]...) } },
		func(n []*node) func() {
			c.mark(record.Cut, n[0])
			block(n[1:], n[:1])
			return func() { c.heal(n[0]) }
		},
		func(n []*node) func() { return c.deposeBesideCopy(n) },
	} {
		nodes := c.busiestFirst()
		chase, err := c.load.PrepareChase(nodes[4].addr(), nodes[0].addr())
		must(err)
		undo := depose(nodes)
		stop := beside(chase)
		wait(0.8)
		undo()
		wait(0.3)
		stop()
		c.ready(nodes...)
		wait(2)
	}
}

// deposeBesideCopy freezes two nodes. They wake in touch with only a third, whose old copy knows nothing of their successors.
func (c *cluster) deposeBesideCopy(n []*node) (wake func()) {
	c.freeze(n[:2]...)
	c.killProcesses(n[2])
	putBack := c.copyPart(n[2], ".")
	c.restart(n[2])
	return func() {
		c.killProcesses(n[2])
		putBack()
		c.partition(record.Cut, n[3:], n[:3])
		c.start(n[2])
		c.thaw(n[:2]...)
		c.mark(record.Cut, n[:3]...)
		wait(1)
		c.heal(n...)
	}
}

// busiestFirst is pick, with the node that leads most groups in front.
func (c *cluster) busiestFirst() []*node {
	leads := map[string]int{}
	for _, g := range c.groups() {
		leads[g.Leader]++
	}
	nodes := c.pick()
	slices.SortStableFunc(nodes, func(a, b *node) int { return leads[b.name] - leads[a.name] })
	return nodes
}

// rush reads as fast as it can while nodes fail: through a proxy if there is one, and then with the Go client.
func rush(c *cluster) {
	c.record.Overloaded = true
	nodes := c.pick()
	addr := slices.Concat(c.record.Proxies, []string{nodes[4].addr()})[0]
	var served atomic.Int64
	var err error
	for _, read := range []func(context.Context){
		func(ctx context.Context) { c.load.Rush(ctx, addr, &served) },
		func(ctx context.Context) { err = c.load.RushInGo(ctx, &served) },
	} {
		served.Store(0)
		began, stop := record.Now(), beside(read)
		wait(1.5)
		for _, seconds := range []float64{0.05, 0.5} {
			leader := c.busiestFirst()[0]
			c.freeze(leader)
			wait(seconds)
			c.thaw(leader)
			wait(1.5)
		}
		leader := c.busiestFirst()[0]
		c.kill(leader)
		wait(1)
		c.restart(leader)
		wait(1)
		stop()
		must(err)
		fmt.Printf("  %d reads were served, %.0f a second\n", served.Load(), float64(served.Load())/(record.Now()-began).Seconds())
	}
}
