package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/client"
)

// dialGated returns a client whose connections write nothing while the gate is locked.
func dialGated(t testing.TB, f *fakeCluster, o client.Options) (*client.Client, *sync.RWMutex) {
	t.Cleanup(f.stop)
	gate := new(sync.RWMutex)
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return gatedConn{c, gate}, nil
	}
	c, err := client.Dial(ctx, f.addrs, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	return c, gate
}

// refuser returns a function that starts a write of 16 KiB and a read, which the client refuses.
func refuser(t testing.TB) func() {
	c, gate := dialGated(t, startFake(3, 1), client.Options{MaxPending: 1, Patient: true})
	gate.Lock()
	t.Cleanup(gate.Unlock)
	key := []byte("seat")
	cmd := new(client.Command).Set(key, make([]byte, 16<<10), 0)
	c.StartGet(key, func([]client.Item, error) {})
	read := func(_ []client.Item, err error) {
		if err != client.ErrMaxPending {
			t.Errorf("got %v, want a refusal", err)
		}
	}
	wrote := func(o client.Outcome) { read(nil, o.Err) }
	return func() {
		c.Start(cmd, wrote)
		c.StartGet(key, read)
	}
}

func TestARefusalAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(10_000, refuser(t)); n != 0 {
		t.Errorf("two refusals made %v allocations", n)
	}
}

func BenchmarkTwoRefusals(b *testing.B) {
	refuse := refuser(b)
	b.ReportAllocs()
	for b.Loop() {
		refuse()
	}
}

func TestAWriteIsResentAsItWasAtItsStart(t *testing.T) {
	f := startFake(3, 1)
	c, gate := dialGated(t, f, client.Options{Patient: true})
	outcomes := make(chan client.Outcome, 1)
	var cmd client.Command
	gate.Lock()
	c.Start(cmd.Set([]byte("seat"), []byte("first"), 0), func(o client.Outcome) { outcomes <- o })
	cmd.Set([]byte("seat"), []byte("other"), 0)
	f.elect(0, 2)
	gate.Unlock()

	o := <-outcomes
	expect(t, o, client.Committed, true, nil)
	it, err := c.Get(ctx, "seat")
	if o.Attempts < 2 || string(it.Value) != "first" {
		t.Errorf("after %d attempts the seat holds %q (%v)", o.Attempts, it.Value, err)
	}
}
