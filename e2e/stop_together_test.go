package e2e

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestNodesThatStopTogetherCloseTheirConnectionsInFiveSeconds(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 5, Groups: 16})
	leader, others := roles(t, c, "{s}")
	buyer := dial(t, leader.Addr)
	buyer.served("SET", "{s}1", "ann")
	began, ctx := time.Now(), bounded(t)
	var stops errgroup.Group
	for _, n := range append(others, leader) {
		stops.Go(func() error { return n.Stop(ctx) })
	}
	for err := error(nil); err == nil; time.Sleep(30 * time.Millisecond) {
		buyer.send("SET", "{s}1", "ann")
		if err = buyer.flush(); err == nil {
			_, err = buyer.receive()
		}
	}
	if took := time.Since(began); took > 5200*time.Millisecond {
		t.Errorf("the connection was closed after %v", took)
	}
	must(t, stops.Wait())
}
