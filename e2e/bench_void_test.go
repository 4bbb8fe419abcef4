package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestASaleSendsACancelledWriteAgainUnderANewID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	ctx, other := bounded(t), dialClient(t, c, client.Options{})
	var armed, cancelled atomic.Bool
	gateway := dialClient(t, c, client.Options{Observe: func(e client.Event) {
		if e.Kind == client.Attempted && armed.Swap(false) {
			cancelled.Store(other.Cancel(ctx, "any", e.ID).Reason == client.Cancelled)
		}
	}})

	cfg := load.Defaults()
	cfg.Keys, cfg.Rate, cfg.ReadsPerWrite = 1000, 100, 0
	cfg.Warmup, cfg.Duration, cfg.Drain = 0, 2*time.Second, testTimeout/4
	sale, err := load.New(&load.Gateway{Client: gateway, UntilServed: true}, cfg)
	must(t, err)
	must(t, sale.Stock(ctx))
	armed.Store(true)
	must(t, sale.Run(ctx))
	if unserved := impact.Unserved(sale.Finish()); unserved > 0 || !cancelled.Load() {
		t.Errorf("%d unserved; the first write was cancelled: %v", unserved, cancelled.Load())
	}
}
