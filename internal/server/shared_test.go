package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAskersShareRunsThatBeganAfterTheyAsked(t *testing.T) {
	const askers, asks, nodes = 50, 10, 5
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	var s shared[int64]
	var runs atomic.Int64
	var wg sync.WaitGroup
	began := time.Now()
	for range askers {
		wg.Go(func() {
			for range asks {
				before := runs.Load()
				got := s.ask(gone, nodes, func(ctx context.Context) int64 {
					if ctx.Err() != nil {
						t.Error("a run ended with its first asker")
					}
					return runs.Add(1)
				})
				if got <= before {
					t.Errorf("asked after run %d had begun, and got run %d", before, got)
				}
			}
		})
	}
	wg.Wait()
	if took := time.Since(began); float64(runs.Load()) > sharedBurst+1+took.Seconds()*sharedCalls/nodes {
		t.Errorf("%d runs in %v", runs.Load(), took)
	}
}
