package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/client"
)

// Each callback starts the next of a long list of writes, as the documentation of Start allows.
func TestCallbacksThatStartTheNextWriteDoNotOverflowTheStack(t *testing.T) {
	const writes, deepestAllowed = 100_000, 1000
	_, c := setUp(t, 3, 1, client.Options{})
	c.Close() // MaxPending and a lasting overload refuse in the same way
	var left, depth, deepest atomic.Int64
	left.Store(writes)
	cmd, finished := new(client.Command).Incr([]byte("n"), 1), make(chan struct{})
	var next func(client.Outcome)
	next = func(client.Outcome) {
		deepest.Store(max(deepest.Load(), depth.Add(1)))
		defer depth.Add(-1)
		if left.Add(-1) < 0 {
			close(finished)
			return
		}
		c.Start(cmd, next)
	}
	next(client.Outcome{})
	if <-finished; deepest.Load() > deepestAllowed {
		t.Errorf("the callbacks were nested %d deep", deepest.Load())
	}
}
