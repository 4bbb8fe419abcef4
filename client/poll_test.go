package client_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

// startPolled returns a client of a fake cluster, and a function that polls it until a condition holds.
func startPolled(t *testing.T) (*fakeCluster, *client.Client, func(func() bool)) {
	f := startFake(3, 4)
	t.Cleanup(f.stop)
	c, err := client.Dial(ctx, f.addrs, client.Options{Patient: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	until := func(done func() bool) {
		t.Helper()
		for limit := time.Now().Add(time.Minute); !done(); runtime.Gosched() {
			if time.Now().After(limit) {
				t.Fatal("the polls did not get there in a minute")
			}
			c.Poll(func() {})
		}
	}
	var insidePoll atomic.Bool
	until(func() bool {
		var answered atomic.Bool
		c.StartGet([]byte("k"), func([]client.Item, error) {
			stack := make([]byte, 8<<10)
			insidePoll.Store(strings.Contains(string(stack[:runtime.Stack(stack, false)]), ").Poll("))
			answered.Store(true)
		})
		until(answered.Load)
		return insidePoll.Load()
	})
	return f, c, until
}

func TestPollsCarryValuesOfEverySize(t *testing.T) {
	_, c, until := startPolled(t)
	var open atomic.Int32
	for i := range 60 {
		key, value := fmt.Append(nil, "key", i), bytes.Repeat([]byte{byte(i)}, 1<<(i%21))
		open.Add(1)
		c.Start(new(client.Command).Set(key, value, 0), func(o client.Outcome) {
			c.StartGet(key, func(items []client.Item, err error) {
				if !o.Won() || err != nil || !bytes.Equal(items[0].Value, value) {
					t.Errorf("%s: the write gave %v, and the read another value or %v", key, o, err)
				}
				open.Add(-1)
			})
		})
	}
	until(func() bool { return open.Load() == 0 })
}

func TestRequestsGoOnWhenThePollsStop(t *testing.T) {
	_, c, _ := startPolled(t)
	if o := c.Set(ctx, "k", "v", 0); !o.Won() || o.Attempts != 1 {
		t.Errorf("a write after the last poll: %v, in %d attempts", o, o.Attempts)
	}
}

func TestAPolledClientLeavesANodeThatHasStopped(t *testing.T) {
	f, c, until := startPolled(t)
	var won atomic.Bool
	go func() {
		ended, cancel := context.WithCancel(ctx)
		cancel()
		f.servers[0].Shutdown(ended)
		for g := range f.groups {
			f.elect(g, 2)
		}
		won.Store(c.Set(ctx, "k", "v", 0).Won())
	}()
	until(won.Load)
}
