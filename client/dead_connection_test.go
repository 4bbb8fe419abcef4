package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A blackHole is a connection that carries nothing more once it is shut, as when a NAT has forgotten it.
type blackHole struct {
	net.Conn
	shut *atomic.Bool
}

func (c blackHole) Write(p []byte) (int, error) {
	if c.shut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// The leader answers at once on its other connection, and so would any follower.
func TestWritesLeaveOneDeadConnectionOfSeveral(t *testing.T) {
	var latest atomic.Pointer[atomic.Bool]
	_, c := setUp(t, 3, 1, client.Options{Connections: 2, Timeout: 3 * time.Second, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		hole := blackHole{conn, new(atomic.Bool)}
		latest.Store(hole.shut)
		return hole, nil
	}})
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	latest.Load().Store(true)

	var wg sync.WaitGroup
	var unknown atomic.Int64
	for i := range 300 {
		wg.Go(func() {
			if c.Hold(ctx, fmt.Sprint(i), "ann", time.Minute).Status == client.Unknown {
				unknown.Add(1)
			}
		})
		time.Sleep(time.Millisecond)
	}
	if wg.Wait(); unknown.Load() > 0 {
		t.Errorf("%d holds were silent for three seconds, and then unknown", unknown.Load())
	}
}

// A slowConn carries 2 MiB a second each way, and loses nothing.
type slowConn struct{ net.Conn }

const slowPiece, slowPieceTime = 16 << 10, time.Second / 128

func (c slowConn) Write(p []byte) (n int, err error) {
	for piece := range slices.Chunk(p, slowPiece) {
		time.Sleep(slowPieceTime * time.Duration(len(piece)) / slowPiece)
		k, err := c.Conn.Write(piece)
		if n += k; err != nil {
			return n, err
		}
	}
	return n, nil
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), slowPiece)])
	time.Sleep(slowPieceTime * time.Duration(max(n, 0)) / slowPiece)
	return n, err
}

// The value needs half a second on one connection, while small reads are answered on the other.
func TestAConnectionThatIsBusyWithALargeValueIsNotClosed(t *testing.T) {
	value := strings.Repeat("x", 1<<20)
	for name, do := range map[string]func(*client.Client) error{
		"write": func(c *client.Client) error { return c.Set(ctx, "map", value, 0).Err },
		"read":  func(c *client.Client) error { _, err := c.Get(ctx, "map"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			f, near := setUp(t, 1, 1, client.Options{})
			near.Set(ctx, "map", value, 0)
			f.editMap(func(m *cluster.Map) { m.Settings = cluster.DefaultSettings() })
			var dials atomic.Int64
			c, err := client.Dial(ctx, f.addrs, client.Options{Connections: 2, Timeout: 5 * time.Second, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				dials.Add(1)
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if err != nil {
					return nil, err
				}
				return slowConn{conn}, nil
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if err := c.Connect(ctx); err != nil {
				t.Fatal(err)
			}
			before, done := dials.Load(), make(chan error, 1)
			go func() { done <- do(c) }()
			for len(done) == 0 {
				go c.Get(ctx, "seat")
				time.Sleep(5 * time.Millisecond)
			}
			if err := <-done; err != nil {
				t.Errorf("nothing has a fault, but after %d more connections: %v", dials.Load()-before, err)
			}
		})
	}
}
