package e2e

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// A survey waits a whole second for a node that may be alive, so an order that took less did not wait for the frozen one.
func TestOrdersDoNotWaitForAFrozenNodeOrEachOther(t *testing.T) {
	t.Parallel()
	const groups = 12
	o := operate(t, local.Config{Nodes: 4, Replicas: 3, Groups: groups})
	target := o.add()
	o.awaitSettled()
	o.Node("n4").Pause()
	eventually(t, "an order is answered without waiting for n4", func() bool {
		began := time.Now()
		_, err := o.Run(bounded(t), "rebalance", "--dry-run")
		return err == nil && time.Since(began) < time.Second
	})

	var wg sync.WaitGroup
	for g := range groups {
		wg.Go(func() {
			addr := o.Nodes()[g%3].Addr
			if _, err := o.Run(bounded(t), "move", "--group", strconv.Itoa(g), "--to", target.Name, "--no-wait", "--addr", addr); err != nil {
				t.Errorf("group %d: %v", g, err)
			}
		})
	}
	wg.Wait()
	o.Node("n4").Resume()
	if s := o.awaitSettled(); slices.ContainsFunc(s.Groups, func(g server.GroupStatus) bool { return !slices.Contains(g.Voters, target.Name) }) {
		t.Errorf("an order was lost: %+v", s.Groups)
	}
}
