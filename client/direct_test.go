package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// startWithHome returns a client of one group, whose home is the third node and whose calls skip the group.
func startWithHome(t *testing.T, electionTimeout, timeout time.Duration) (*fakeCluster, *client.Client) {
	f := startFake(3, 1)
	t.Cleanup(f.stop)
	f.editMap(func(m *cluster.Map) {
		m.Nodes = append([]cluster.Node(nil), m.Nodes...)
		m.Nodes[2].Zone, m.Level = "c", cluster.NewestLevel
		m.Settings = cluster.DefaultSettings()
		m.Settings.ElectionTimeout = electionTimeout
	})
	c, err := client.Dial(ctx, f.addrs, client.Options{Zone: "c", Routing: client.ToHomes, Patient: true, Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	direct := make(chan bool)
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); {
		c.StartGet([]byte("k"), func([]client.Item, error) {
			go func(is bool) { direct <- is }(bytes.Contains(debug.Stack(), []byte("finishDirect")))
		})
		if <-direct {
			return f, c
		}
	}
	t.Fatal("no call was direct")
	return nil, nil
}

// holdReplies has the nodes execute requests and not answer them, until the test ends.
func holdReplies(t *testing.T, f *fakeCluster) chan *request.Request {
	held := make(chan *request.Request, 1<<16)
	f.overloaded.Store(&held)
	t.Cleanup(func() {
		f.overloaded.Store(nil)
		for len(held) > 0 {
			r := <-held
			r.Owner.Finished(r)
		}
	})
	return held
}

func TestDirectCallsHaveTheUsualAnswers(t *testing.T) {
	t.Parallel()
	_, c := startWithHome(t, time.Hour, time.Minute) // so nothing is sent twice
	for _, size := range []int{1, 500, 100 << 10} {
		value := strings.Repeat("v", size)
		if o := c.Set(ctx, "{t}a", value, time.Hour); !o.Won() || o.Attempts == 0 || o.Position.Term != 2 {
			t.Fatalf("a write of %d bytes gave %+v", size, o)
		}
		it, err := c.GetV(ctx, "{t}a")
		if err != nil || string(it.Value) != value || it.Version == 0 || it.TTL == 0 {
			t.Fatalf("GetV gave %.100v, %v", fmt.Sprint(it), err)
		}
		items, err := c.MGet(ctx, "{t}b", "{t}a")
		if err != nil || items[0].Found || string(items[1].Value) != value {
			t.Fatalf("MGet gave %.100v, %v", fmt.Sprint(items), err)
		}
	}
	if o := c.Incr(ctx, "{t}a", 1); o.Status != client.Committed || o.Err == nil {
		t.Errorf("adding to a text gave %+v", o)
	}
	c.Do(ctx, new(client.Command).Raw("HSET", []byte("hash"), []byte("f"), []byte("v")))
	if _, err := c.Get(ctx, "hash"); err == nil || !strings.HasPrefix(err.Error(), "WRONGTYPE") {
		t.Errorf("reading a hash gave %v", err)
	}
}

func TestADirectCallWithoutAnAnswerEnds(t *testing.T) {
	t.Parallel()
	for want, timeout := range map[error]time.Duration{client.ErrTimeout: time.Second, context.Canceled: time.Hour, client.ErrClosed: time.Hour} {
		f, c := startWithHome(t, 200*time.Millisecond, timeout)
		held := holdReplies(t, f)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			for len(held) == 0 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if want == context.Canceled {
				cancel()
			} else if want == client.ErrClosed {
				c.Close()
			}
		}()
		if _, err := c.Get(ctx, "k"); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestDirectWritesTakeEffectOnceThroughElectionsAndTheLossOfTheirHome(t *testing.T) {
	t.Parallel()
	const callers, each = 8, 600
	f, c := startWithHome(t, 200*time.Millisecond, time.Minute)
	var wg sync.WaitGroup
	for i := range callers {
		wg.Go(func() {
			key := fmt.Sprint("n", i)
			for n := int64(1); n <= each; n++ {
				if o := c.Incr(ctx, key, 1); o.Status != client.Committed || o.Result.N != n {
					t.Errorf("write %d gave %+v", n, o)
					return
				}
				if it, err := c.Get(ctx, key); string(it.Value) != fmt.Sprint(n) {
					t.Errorf("after write %d, a read gave %q, %v", n, it.Value, err)
					return
				}
				if i == 0 && n == each/2 {
					stopped, cancel := context.WithCancel(ctx)
					cancel()
					f.servers[2].Shutdown(stopped)
				} else if i == 0 && n%100 == 0 {
					f.elect(0, cluster.NodeID(1+n/100%2))
				}
			}
		})
	}
	wg.Wait()
}
