package e2e

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestBehindForwardedPortsAClientLeavesANodeThatIsCutOff(t *testing.T) {
	heavy(t)
	t.Parallel()
	site := startProxySite(t, local.Config{Nodes: 3, Groups: 3})
	if site == nil {
		return
	}
	forward := func(ctx context.Context, port string) (net.Conn, error) {
		name, forwarded := strings.CutSuffix(port, ".forwarded:1")
		if !forwarded {
			return nil, errors.New("out of reach")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", site.Node(name).Addr)
	}
	var gateways []*client.Client
	for _, ports := range []string{"n1 n2 n3 ", "n1 n3 ", "n2 n3 n1 "} {
		c, err := client.Dial(bounded(t), strings.Fields(strings.ReplaceAll(ports, " ", ".forwarded:1 ")), client.Options{Dial: forward, Timeout: testTimeout, Patient: true})
		must(t, err)
		defer c.Close()
		gateways = append(gateways, c)
	}
	expectService := func() {
		for _, c := range gateways {
			for g := range cluster.GroupID(3) {
				if o := c.Set(bounded(t), keyIn(site.Cluster, g), "ann", 0); !o.Won() {
					t.Fatal(o)
				}
				_, err := c.Get(bounded(t), keyIn(site.Cluster, g))
				must(t, err)
			}
		}
	}
	expectService()
	site.cut("n1")
	expectService()
}
