package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A claimant is a node that answers after a delay, with a map of the given addresses.
type claimant struct {
	cluster, lists string
	delay          time.Duration
}

func (c claimant) serve(conn net.Conn) {
	defer conn.Close()
	m := cluster.Map{Cluster: c.cluster}
	for _, addr := range strings.Fields(c.lists) {
		m.Nodes = append(m.Nodes, cluster.Node{Addr: addr})
	}
	text, _ := json.Marshal(m)
	conn.Read(make([]byte, 4096))
	time.Sleep(c.delay)
	fmt.Fprint(conn, "+OK\r\n+OK\r\n")
	conn.Read(make([]byte, 4096))
	fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
}

func TestWhichClusterAListOfAddressesMeans(t *testing.T) {
	const a, b, c, d = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"
	const all, silent = a + " " + b + " " + c, time.Hour
	live, staging := claimant{"live", all, 0}, claimant{"staging", a + " " + b, time.Second}
	for name, test := range map[string]struct {
		addrs string
		nodes map[string]claimant // the others are down
		want  string              // empty for a refusal
	}{
		"machines that were reused answer late": {all, map[string]claimant{a: staging, b: staging, c: live}, "staging"},
		"two maps list one that is down":        {all, map[string]claimant{a: staging, c: live}, ""},
		"only a stray first one is up":          {d + " " + all, map[string]claimant{d: {"live", d, 0}}, ""},
		"none answers in time":                  {all, map[string]claimant{a: {"live", all, silent}}, ""},
		"most are down or silent":               {all, map[string]claimant{a: {"live", all, silent}, c: live}, "live"},
		"the second of two has been removed":    {a + " " + d, map[string]claimant{a: live}, "live"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dial := func(_ context.Context, addr string) (net.Conn, error) {
					node, up := test.nodes[addr]
					if !up {
						return nil, errors.New("refused")
					}
					near, far := net.Pipe()
					go node.serve(far)
					return near, nil
				}
				got, err := MeantCluster(t.Context(), strings.Fields(test.addrs), Options{Dial: dial})
				if got != test.want || errors.Is(err, ErrNotSent) != (test.want == "") {
					t.Errorf("got %q and %v, want %q", got, err, test.want)
				}
				time.Sleep(2 * silent)
			})
		})
	}
}
