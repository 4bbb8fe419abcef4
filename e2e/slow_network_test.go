package e2e

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The delay begins once the client has connected, so its least round trip does not show it.
func TestAClientOnASlowNetworkStopsRefusingWhenASurgeHasEnded(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	network := chaos.NewNetwork()
	defer network.Close()
	relay, err := network.Relay("node", c.Addrs()[0], func(net.Conn) (string, []byte, error) { return "client", nil, nil })
	must(t, err)
	gateway, err := client.Dial(bounded(t), c.Addrs(), client.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", relay)
	}})
	must(t, err)
	defer gateway.Close()
	must(t, gateway.Set(bounded(t), "map", "", 0).Err)
	network.Delay(chaos.Link{From: "node", To: "client"}, 120*time.Millisecond)

	var open sync.WaitGroup
	var refused, inARow atomic.Int64
	var cmd client.Command
	value := make([]byte, 32<<10)
	write := func(times int) {
		open.Add(times)
		for range times {
			gateway.Start(cmd.Set([]byte("map"), value, 0), func(o client.Outcome) {
				defer open.Done()
				switch {
				case o.Err == nil:
					inARow.Add(1)
				case errors.Is(o.Err, client.ErrOverloaded):
					refused.Add(1)
					inARow.Store(0)
				default:
					t.Errorf("a write ended with %v", o.Err)
				}
			})
		}
	}
	defer open.Wait()
	batch := 0
	eventually(t, "the client refuses a growing surge", func() bool {
		batch++
		write(20 + batch/10)
		return refused.Load() > 200
	})
	// 400 writes a second need three times the allowance.
	eventually(t, "two seconds of writes commit without a refusal", func() bool {
		write(2)
		return inARow.Load() > 800
	})
}
