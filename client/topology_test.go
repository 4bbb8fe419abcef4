package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The client was idle while every node moved. Its seed is a name, which still leads to the cluster.
func TestTheClientFindsNodesThatHaveMovedThroughItsSeed(t *testing.T) {
	stranger := startFake(3, 1)
	defer stranger.stop()
	stranger.editMap(func(m *cluster.Map) { m.Cluster = "another" })
	tcp := func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	for name, old := range map[string]func(context.Context, string) (net.Conn, error){
		"nothing answers at the old addresses": func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"another cluster has one of them": func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "old0" {
				return tcp(ctx, stranger.addrs[0])
			}
			return nil, errors.New("connection refused")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(5, 1)
			defer f.stop()
			advertise := func(addr func(int) string) {
				f.editMap(func(m *cluster.Map) {
					m.Version, m.Nodes = m.Version+1, slices.Clone(m.Nodes)
					for i := range m.Nodes {
						m.Nodes[i].Addr = addr(i)
					}
				})
			}
			advertise(func(i int) string { return fmt.Sprint("old", i) })
			c, err := client.Dial(ctx, []string{"seed"}, client.Options{Timeout: 400 * time.Millisecond, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if strings.HasPrefix(addr, "old") {
					return old(ctx, addr)
				} else if addr == "seed" {
					addr = f.addrs[0]
				}
				return tcp(ctx, addr)
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			advertise(func(i int) string { return f.addrs[i] })

			for began := time.Now(); !c.Set(ctx, "k", "v", 0).Won(); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					t.Fatalf("after ten seconds the client still knows only %v", c.Addrs())
				}
			}
		})
	}
}

// The client is idle while the map changes, so no connection of its own is told.
func TestTheClientLearnsOfAChangeThatCameBeforeItsConnection(t *testing.T) {
	f := startFake(3, 1)
	defer f.stop()
	c, err := client.Dial(ctx, f.addrs, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	f.addNode("new")
	if !c.Set(ctx, "k", "v", 0).Won() {
		t.Fatal("the write failed")
	}
	awaitAddr(t, c, "new")
}

// A node tells of each version once, and the node that is asked for it may fail or be behind.
func TestTheClientAsksUntilItHasTheMapThatItWasToldOf(t *testing.T) {
	f, behind := startFake(3, 1), startFake(3, 1)
	defer f.stop()
	defer behind.stop()
	behind.editMap(func(m *cluster.Map) { m.Nodes = f.layout.Nodes })
	var misled atomic.Bool
	c, err := client.Dial(ctx, f.addrs, client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if misled.Swap(false) {
			addr = behind.addrs[0]
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	misled.Store(true)
	f.addNode("new")
	awaitAddr(t, c, "new")
}

func (f *fakeCluster) addNode(addr string) {
	f.editMap(func(m *cluster.Map) {
		m.Version++
		m.Nodes = append(slices.Clone(m.Nodes), cluster.Node{ID: cluster.NodeID(len(m.Nodes) + 1), Name: addr, Addr: addr})
	})
}

func awaitAddr(t *testing.T, c *client.Client, addr string) {
	t.Helper()
	for began := time.Now(); !slices.Contains(c.Addrs(), addr); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatalf("after ten seconds the client still knows only %v", c.Addrs())
		}
	}
}

// A crowd of idle gateways wakes at once, and each further connection costs it a TLS handshake.
func TestAChangedMapCostsNoFurtherConnection(t *testing.T) {
	f := startFake(3, 1)
	defer f.stop()
	var dials atomic.Int32
	c, err := client.Dial(ctx, f.addrs[:1], client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	dials.Store(0)
	f.addNode("while idle")
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	awaitAddr(t, c, "while idle")
	f.addNode("while connected")
	awaitAddr(t, c, "while connected")
	if n := dials.Load(); n != 1 {
		t.Fatalf("the client opened %d connections, and needs only the one to the leader", n)
	}
}

// The connection that told of the map fails when it is asked for it, and the next node that is asked is behind.
func TestTheClientAsksElsewhereIfTheNodeThatToldOfAMapFails(t *testing.T) {
	for name, fail := range map[string]func(net.Conn){
		"it breaks":       func(c net.Conn) { c.Close() },
		"it stays silent": func(net.Conn) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, behind := startFake(3, 1), startFake(3, 1)
			defer f.stop()
			defer behind.stop()
			behind.editMap(func(m *cluster.Map) { m.Nodes = f.layout.Nodes })
			var doomed, misled atomic.Bool
			c, err := client.Dial(ctx, f.addrs[:1], client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if misled.Swap(false) {
					addr = behind.addrs[0]
				}
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if err == nil && doomed.Swap(false) {
					conn = failsAtTopology{conn, fail}
				}
				return conn, err
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			doomed.Store(true)
			if err := c.Connect(ctx); err != nil {
				t.Fatal(err)
			}
			misled.Store(true)
			f.addNode("new")
			awaitAddr(t, c, "new")
		})
	}
}

// A failsAtTopology drops each TOPOLOGY that is written to it, and calls fail.
type failsAtTopology struct {
	net.Conn
	fail func(net.Conn)
}

func (c failsAtTopology) Write(b []byte) (int, error) {
	if strings.Contains(string(b), "TOPOLOGY") {
		c.fail(c.Conn)
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// A later change may lower the election timeout, so the client must not wait for five of the old ones.
func TestTheClientFollowsTwoChangesInARowUnderALongTimeout(t *testing.T) {
	f := startFake(3, 1)
	defer f.stop()
	f.editMap(func(m *cluster.Map) { m.Settings.ElectionTimeout = time.Minute })
	var dials atomic.Int32
	c, err := client.Dial(ctx, f.addrs[:1], client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	dials.Store(0)
	for _, addr := range []string{"first", "second", "third"} {
		f.addNode(addr)
		awaitAddr(t, c, addr)
	}
	if n := dials.Load(); n != 0 {
		t.Fatalf("the client opened %d further connections", n)
	}
}
