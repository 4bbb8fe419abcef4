package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A bundler is a client of one group, which counts the bundles that it sends.
type bundler struct {
	*client.Client
	t       *testing.T
	fake    *fakeCluster
	bundles atomic.Int64
}

type bundlerConn struct {
	net.Conn
	bundles *atomic.Int64
}

func (c bundlerConn) Write(b []byte) (int, error) {
	c.bundles.Add(int64(bytes.Count(b, []byte("ENCODED"))))
	return c.Conn.Write(b)
}

func startBundler(t *testing.T, level cluster.Level, o client.Options) *bundler {
	b := &bundler{t: t, fake: startFake(3, 1)}
	t.Cleanup(b.fake.stop)
	b.fake.editMap(func(m *cluster.Map) { m.Level = level })
	o.Patient, o.Timeout = true, time.Minute
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return bundlerConn{conn, &b.bundles}, err
	}
	var err error
	if b.Client, err = client.Dial(ctx, b.fake.addrs, o); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	return b
}

// start starts a GET for each word, or an MGET if it has commas. The result yields their answers in that order.
func (b *bundler) start(reads ...string) (await func() []string) {
	answers, done := make([]string, len(reads)), make(chan struct{}, len(reads))
	for i, read := range reads {
		note := func(items []client.Item, err error) {
			answers[i] = fmt.Sprint(items, err)
			done <- struct{}{}
		}
		if keys := bytes.Split([]byte(read), []byte(",")); len(keys) == 1 {
			b.StartGet(keys[0], note)
		} else {
			b.StartMGet(keys, note)
		}
	}
	return func() []string {
		for range reads {
			<-done
		}
		return answers
	}
}

// poll starts reads in one poll, which is the last.
func (b *bundler) poll(reads ...string) (await func() []string) {
	b.Poll(func() { await = b.start(reads...) })
	return await
}

// expectAsAlone checks that reads have the same answers in a poll as outside one. A stall of the machine can end a poll early.
func (b *bundler) expectAsAlone(reads ...string) {
	b.t.Helper()
	var want []string
	for _, read := range reads {
		keys := strings.Split(read, ",")
		items, err := b.MGet(ctx, keys...)
		if len(keys) == 1 {
			var it client.Item
			if it, err = b.Get(ctx, read); err != nil {
				items = nil
			} else {
				items = []client.Item{it}
			}
		}
		want = append(want, fmt.Sprint(items, err))
	}
	for before, tries := b.bundles.Load(), 0; b.bundles.Load() == before; tries++ {
		if got := b.poll(reads...)(); !slices.Equal(got, want) {
			b.t.Fatalf("got %.200q, want %.200q", got, want)
		} else if tries == 1000 {
			b.t.Fatal("no bundle was sent")
		}
	}
}

func TestBundledReadsHaveTheAnswersThatEachWouldHaveAlone(t *testing.T) {
	t.Parallel()
	b := startBundler(t, cluster.BundleLevel, client.Options{})
	for key, value := range map[string]string{"a": "ann", "empty": "", "{t}1": "one", "{t}3": "three", "large": strings.Repeat("v", 100<<10)} {
		b.Set(ctx, key, value, 0)
	}
	if o := b.Do(ctx, new(client.Command).Raw("HSET", []byte("{t}hash"), []byte("f"), []byte("v"))); !o.Won() {
		t.Fatal(o)
	}
	b.expectAsAlone("a", "absent", "{t}1,{t}2,{t}3", "empty", "a")
	b.expectAsAlone("a", "{t}hash", "{t}1,{t}hash")
	b.expectAsAlone("a", strings.Repeat("k", 5000), "a,{t}1", "{t}3")
	b.expectAsAlone("large", "a", "large")
	b.expectAsAlone(slices.Repeat([]string{"a", "{t}1,{t}3"}, 100)...)
}

func TestNoBundleIsSentToAClusterOfTheLastRelease(t *testing.T) {
	t.Parallel()
	b := startBundler(t, cluster.BundleLevel-1, client.Options{})
	if b.poll("a", "b")(); b.bundles.Load() > 0 {
		t.Error("a bundle was sent")
	}
}

func TestEachReadOfABundleCountsForMaxPending(t *testing.T) {
	t.Parallel()
	b := startBundler(t, cluster.BundleLevel, client.Options{MaxPending: 5})
	waiting := make(chan *request.Request, 100)
	b.fake.overloaded.Store(&waiting)
	first, second := b.poll("a", "b", "c"), b.poll("d", "e", "f", "g")
	for taken := 0; taken < 5; {
		taken += (<-waiting).Commands() // which is never answered
	}
	b.Close()
	answers := strings.Join(append(first(), second()...), "\n")
	if strings.Count(answers, client.ErrMaxPending.Error()) != 2 || strings.Count(answers, client.ErrClosed.Error()) != 5 {
		t.Errorf("got\n%s", answers)
	}
}

func TestCloseFinishesTheReadsOfAnOpenBundle(t *testing.T) {
	t.Parallel()
	b := startBundler(t, cluster.BundleLevel, client.Options{})
	b.Poll(func() {
		var finished atomic.Int32
		note := func([]client.Item, error) { finished.Add(1) }
		b.StartGet([]byte("a"), note)
		b.Close()
		b.StartGet([]byte("b"), note)
		for finished.Load() < 2 { // no further poll comes
			runtime.Gosched()
		}
	})
}
