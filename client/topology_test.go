package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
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
