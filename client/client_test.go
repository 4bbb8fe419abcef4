package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func setUp(t testing.TB, nodes, groups int, o client.Options) (*fakeCluster, *client.Client) {
	t.Helper()
	f := startFake(nodes, groups)
	t.Cleanup(f.stop)
	c, err := client.Dial(t.Context(), f.addrs, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return f, c
}

func expect(t *testing.T, o client.Outcome, status client.Status, won bool, err error) {
	t.Helper()
	if o.Status != status || o.Won() != won || !errors.Is(o.Err, err) {
		t.Fatalf("got %v, won %v; want %v, won %v, error %v", o, o.Won(), status, won, err)
	}
}

func TestSeats(t *testing.T) {
	_, c := setUp(t, 3, 4, client.Options{SpreadReads: true, Connections: 3})
	seats := []string{"{s}1", "{s}2"}
	expect(t, c.HoldAll(ctx, seats, "ann", time.Hour), client.Committed, true, nil)
	expect(t, c.HoldAll(ctx, []string{"{s}2", "{s}3"}, "bob", time.Hour), client.Committed, false, nil)
	expect(t, c.Confirm(ctx, "{s}1", "bob", "sold"), client.Committed, false, nil)
	expect(t, c.Confirm(ctx, "{s}1", "ann", "sold"), client.Committed, true, nil)

	sold, err1 := c.GetV(ctx, "{s}1")
	held, err2 := c.GetV(ctx, "{s}2")
	free, err3 := c.GetV(ctx, "{s}3")
	if string(sold.Value) != "sold" || sold.TTL != 0 || held.TTL < time.Minute || free.Found || errors.Join(err1, err2, err3) != nil {
		t.Fatalf("read %+v, %+v and %+v: %v", sold, held, free, errors.Join(err1, err2, err3))
	}
	refund := func() client.Outcome {
		return c.Txn(ctx, []client.Condition{client.Version("{s}1", sold.Version), client.Present("{s}2")}, []client.Effect{client.Put("{s}1", "", 0)})
	}
	expect(t, refund(), client.Committed, true, nil)
	expect(t, refund(), client.Committed, false, nil)
	if empty, err := c.Get(ctx, "{s}1"); !empty.Found || len(empty.Value) != 0 {
		t.Fatalf("an empty value reads as %+v, %v", empty, err)
	}
}

func TestLargeValues(t *testing.T) {
	_, c := setUp(t, 3, 1, client.Options{})
	value := strings.Repeat("x", 1<<20)
	expect(t, c.Set(ctx, "k", value, 0), client.Committed, true, nil)
	if items, err := c.MGet(ctx, "k", "k", "k"); err != nil || string(items[2].Value) != value {
		t.Fatal("a large reply came back wrong:", err)
	}
	expect(t, c.Set(ctx, "k", value+"x", 0), client.NotApplied, false, client.ErrLimit)
}

func TestErrorsKeepTheOutcomeTrue(t *testing.T) {
	_, c := setUp(t, 3, 4, client.Options{})
	dated := func(d time.Duration) client.WriteOption {
		return client.WithFreshID(outcome.NewID(time.Now().Add(d).UnixMilli(), 1, 2))
	}
	first := c.Set(ctx, "k", "word", 0)
	expect(t, c.Del(ctx, "k", client.WithID(first.ID)), client.Unknown, false, client.ErrIDReused)
	expect(t, c.Del(ctx, "k", dated(-time.Hour)), client.Unknown, false, client.ErrExpired)
	expect(t, c.Del(ctx, "k", dated(time.Hour)), client.NotApplied, false, client.ErrIDAhead)
	ahead := outcome.NewID(time.Now().Add(time.Hour).UnixMilli(), 3, 4)
	expect(t, c.Del(ctx, "k", client.WithID(ahead)), client.Unknown, false, client.ErrIDAhead)
	expect(t, c.HoldAll(ctx, []string{"a", "b"}, "ann", 0), client.NotApplied, false, client.ErrCrossSlot)
	expect(t, c.HoldAll(ctx, nil, "ann", 0), client.NotApplied, false, client.ErrLimit)

	if o := c.Incr(ctx, "k", 1); o.Status != client.Committed || o.Result.Kind != value.NotInteger || o.Err == nil {
		t.Errorf("adding to a word gives %v", o)
	}
	if o := c.Set(ctx, "k", "v", -time.Second); o.Status != client.NotApplied || o.Err == nil {
		t.Errorf("a negative time to live gives %v", o)
	}
	if _, err := c.MGet(ctx, "a", "b"); err != client.ErrCrossSlot {
		t.Errorf("a read across slots gives %v", err)
	}

	c.Close()
	expect(t, c.Del(ctx, "k"), client.NotApplied, false, client.ErrClosed)
	expect(t, c.Del(ctx, "k", client.WithID(first.ID)), client.Unknown, false, client.ErrClosed)
}

func TestConnectsOnlyToLeaders(t *testing.T) {
	var w wires
	f, c := setUp(t, 10, 4, client.Options{Dial: w.dial, Connections: 40})
	before := len(w.to(f.addrs[0]))
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	if n := len(w.to(f.addrs[0])) - before; n != 40 {
		t.Errorf("%d connections to the leader, want 40", n)
	}
	for i := range 100 {
		expect(t, c.Set(ctx, fmt.Sprint(i), "v", 0), client.Committed, true, nil)
	}
	if n := len(w.to(f.addrs[9])); n != 0 {
		t.Errorf("%d connections to a node that has no replica", n)
	}
}

func TestManyGoroutinesThroughElections(t *testing.T) {
	f, c := setUp(t, 3, 1, client.Options{Patient: true})
	var wg sync.WaitGroup
	var sum atomic.Int64
	const writers, each = 16, 300
	for w := range writers {
		wg.Go(func() {
			for i := range each {
				if w == 0 && i%10 == 0 {
					f.elect(0, 1+cluster.NodeID(i%3))
				}
				sum.Add(c.Incr(ctx, "n", 1).Result.N)
			}
		})
	}
	wg.Wait()
	if n := int64(writers * each); sum.Load() != n*(n+1)/2 {
		t.Errorf("the results of %d increments add up to %d, not %d", n, sum.Load(), n*(n+1)/2)
	}
}

func TestDialPassesOverBadSeeds(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	c, err := client.Dial(ctx, []string{"127.0.0.1:1", mute.Addr().String(), addrs[0]}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
	if _, err := client.Dial(ctx, []string{"127.0.0.1:1"}, client.Options{}); err == nil || !strings.Contains(err.Error(), "127.0.0.1:1") {
		t.Errorf("dialling nobody gives %v", err)
	}
}

func TestTLS(t *testing.T) {
	site := httptest.NewTLSServer(nil) // for its certificate
	defer site.Close()
	l, err := tls.Listen("tcp", "127.0.0.1:0", site.TLS)
	if err != nil {
		t.Fatal(err)
	}
	f, _ := setUp(t, 3, 1, client.Options{})
	go f.servers[0].Serve(l)

	o := client.Options{
		TLS:  &tls.Config{RootCAs: x509.NewCertPool()},
		Dial: func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", l.Addr().String()) },
	}
	if _, err := client.Dial(ctx, f.addrs[:1], o); err == nil {
		t.Fatal("an unknown certificate is accepted")
	}
	o.TLS.RootCAs.AddCert(site.Certificate())
	c, err := client.Dial(ctx, f.addrs[:1], o)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	expect(t, c.Set(ctx, "k", "v", 0), client.Committed, true, nil)
}

func TestAdmin(t *testing.T) {
	if reply, err := client.Admin(ctx, addrs[0], client.Options{}, "echo", []byte(`{"a":1}`)); string(reply) != `{"a":1}` {
		t.Errorf("got %q, %v", reply, err)
	}
	_, err := client.Admin(ctx, addrs[0], client.Options{}, "dance", nil)
	if _, ok := errors.AsType[client.ServerError](err); !ok {
		t.Errorf("a bad verb gives %v", err)
	}
}

func TestAnIncrementToZeroHasWon(t *testing.T) {
	_, c := setUp(t, 3, 1, client.Options{})
	c.Set(ctx, "left", "1", 0)
	o := c.Incr(ctx, "left", -1)
	if left, _ := c.Get(ctx, "left"); !o.Won() {
		t.Errorf("the last ticket has been taken, and %s are left, but Won is false", left.Value)
	}
}

func TestOnlyAConditionCanLose(t *testing.T) {
	_, c := setUp(t, 3, 1, client.Options{})
	raw := func(name, key, arg string) client.Outcome {
		return c.Do(ctx, new(client.Command).Raw(name, []byte(key), []byte(arg)))
	}
	expect(t, raw("decrby", "n", "0"), client.Committed, true, nil)
	expect(t, raw("APPEND", "text", ""), client.Committed, true, nil)
	expect(t, raw("SETNX", "text", "other"), client.Committed, false, nil)
	if o := raw("INCRBY", "text", "1"); o.Won() {
		t.Errorf("adding to a word has won: %v", o)
	}
}

func TestCancelKnowsThatAnIncrementToZeroHasWon(t *testing.T) {
	_, c := setUp(t, 3, 1, client.Options{})
	c.Set(ctx, "left", "1", 0)
	sale := c.Incr(ctx, "left", -1)
	expect(t, c.Incr(ctx, "left", -1, client.WithID(sale.ID)), client.Committed, true, nil)
	if o := c.Cancel(ctx, "left", sale.ID); !o.Won() {
		t.Errorf("the sale is %v, but Won is false", o)
	}
}
