package transport

import (
	"context"
	"sync/atomic"
	"testing"
)

// A node welcomes any call while it replays its log, because it has not joined yet.
func TestACallOfAnotherClusterIsNotServedOnceTheNodeHasJoined(t *testing.T) {
	var served atomic.Bool
	node, err := Listen(Config{Listen: "127.0.0.1:0", Serve: func(context.Context, string, []byte) ([]byte, error) {
		served.Store(true)
		return nil, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()

	c, err := start(t, 1, Config{}).dial(t.Context(), node.Addr(), 0, Calls) // of cluster "c"
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	node.Join("d", 1, 0, nil)
	if c.exchange("join", nil); served.Load() {
		t.Error("a member of cluster d served a call from cluster c")
	}
}
