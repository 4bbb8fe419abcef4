package e2e

import (
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func runVerdict(t *testing.T, args ...string) (string, error) {
	out, err := exec.CommandContext(bounded(t), binary(t), args...).CombinedOutput()
	return string(out), err
}

// No advertised address leads to a node, and only one node's real address is given.
func TestEverythingWorksThroughOneForwardedPort(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"the others refuse": false, "the others are silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outOfReach := func(n *local.Node) (addr, peer string, err error) {
				addr = newLoneNode(t).addr
				if silent {
					listener, err := net.Listen("tcp", addr)
					must(t, err)
					t.Cleanup(func() { listener.Close() })
				}
				return addr, n.Peer, nil
			}
			c := startCluster(t, local.Config{Nodes: 4, Replicas: 1, Advertise: outOfReach})
			port, path := c.Node("n2").Addr, filepath.Join(t.TempDir(), "backup")
			run := func(want string, args ...string) {
				t.Helper()
				if out, err := runVerdict(t, append(args, "--addr", port)...); err != nil || !strings.Contains(out, want) {
					t.Fatalf("%v: %v, saying\n%s", args, err, out)
				}
			}

			gateway, err := client.Dial(bounded(t), []string{port}, client.Options{Timeout: testTimeout})
			must(t, err)
			defer gateway.Close()
			proxy := newSidecar(t)
			proxy.start([]string{port})
			proxy.awaitPage("/readyz", "ok\n")
			stock := dial(t, proxy.addr)
			for g := range cluster.GroupID(4) {
				key := keyIn(c, g)
				run("result: OK", "set", key, "1")
				if o := gateway.Do(bounded(t), new(client.Command).Incr([]byte(key), 1)); o.Status != client.Committed {
					t.Fatal(o)
				}
				stock.expect(int64(3), "INCR", key)
				run("3", "get", key)
			}
			run("4 of 4 nodes up", "status")
			run("", "backup", path)

			var peers []string
			for _, name := range []string{"a", "b"} {
				n := newLoneNode(t)
				n.start(t, "--name", name, "--advertise-addr", newLoneNode(t).addr)
				port, peers = n.addr, append(peers, n.peer)
			}
			run("", "restore", path, "--beside-old", "--nodes", strings.Join(peers, ","), "--replicas", "1")
			for g := range cluster.GroupID(4) {
				run("3", "get", keyIn(c, g))
			}
		})
	}
}
