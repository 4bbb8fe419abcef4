package client_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A wiretap records what a client writes to each address.
type wiretap struct {
	mu   sync.Mutex
	sent map[string]string
}

type tappedConn struct {
	net.Conn
	tap  *wiretap
	addr string
}

func (c tappedConn) Write(b []byte) (int, error) {
	c.tap.mu.Lock()
	c.tap.sent[c.addr] += string(b)
	c.tap.mu.Unlock()
	return c.Conn.Write(b)
}

func (w *wiretap) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return tappedConn{conn, w, addr}, err
}

// saw reports whether addr has been sent all of the commands since the last call.
func (w *wiretap) saw(addr string, commands ...string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer clear(w.sent)
	for _, name := range commands {
		if !strings.Contains(w.sent[addr], "\r\n"+name+"\r\n") {
			return false
		}
	}
	return true
}

func TestAClientReadsInItsZoneAndHasItsHomeThere(t *testing.T) {
	t.Parallel()
	for routing, commands := range map[client.Routing][]string{client.ByLoad: {"GET"}, client.ToHomes: {"GET", "SET"}} {
		f, tap := startFake(3, 4), &wiretap{sent: map[string]string{}}
		t.Cleanup(f.stop)
		f.editMap(func(m *cluster.Map) {
			m.Nodes = append([]cluster.Node(nil), m.Nodes...)
			m.Nodes[2].Zone = "c"
		})
		c, err := client.Dial(ctx, f.addrs, client.Options{Zone: "c", Routing: routing, Dial: tap.dial, Patient: true, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		for limit := time.Now().Add(time.Minute); !tap.saw(f.addrs[2], commands...); {
			o := c.Set(ctx, "k", "v", 0)
			if it, err := c.Get(ctx, "k"); !o.Won() || string(it.Value) != "v" {
				t.Fatalf("the write gave %v, and the read %q and %v", o, it.Value, err)
			} else if time.Now().After(limit) {
				t.Fatalf("the node in the zone got no %v", commands)
			}
		}
	}
}
