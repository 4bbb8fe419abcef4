package e2e

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The disk of the node that is founded first fails while it writes. The operator
// gives it a new one, and does what the error says.
func TestInitAfterAFailedRestoreFoundsNoEmptyCluster(t *testing.T) {
	heavy(t)
	t.Parallel()
	old, path := operate(t, local.Config{Nodes: 1}), filepath.Join(t.TempDir(), "backup")
	id := newID()
	dial(t, old.Node("n1").Addr).commit(id, "SET", "seat", "ann", "NX")
	old.run("backup", path)
	old.Close()

	nodes := []loneNode{newLoneNode(t), newLoneNode(t), newLoneNode(t)}
	var peers []string
	for i, n := range nodes {
		n.start(t, "--name", fmt.Sprint("n", i))
		peers = append(peers, n.peer)
	}
	folder := func(n loneNode) string {
		text, err := os.ReadFile(filepath.Join(n.data, "identity"))
		must(t, err)
		return regexp.MustCompile(`"folder":"\w+"`).FindString(string(text))
	}
	first := slices.Index(nodes, slices.MinFunc(nodes, func(a, b loneNode) int { return cmp.Compare(folder(a), folder(b)) }))
	asked := nodes[(first+1)%len(nodes)]
	verdict := func(args ...string) (string, error) {
		args = append(args, "--addr", asked.addr, "--nodes", strings.Join(peers, ","))
		out, err := exec.CommandContext(bounded(t), binary(t), args...).CombinedOutput()
		return string(out), err
	}
	must(t, os.RemoveAll(filepath.Join(nodes[first].data, "snapshots"))) // so that it cannot write one
	advice, err := verdict("restore", path, "--beside-old")
	if t.Logf("restore says: %s", advice); err == nil {
		t.Fatal("the restore did not fail")
	}
	eventually(t, "the node has stopped", func() bool {
		return !slices.ContainsFunc([]string{nodes[first].addr, nodes[first].peer, nodes[first].admin}, func(addr string) bool {
			c, err := net.Dial("tcp", addr)
			return err == nil && c.Close() == nil
		})
	})
	nodes[first].data = t.TempDir()
	nodes[first].start(t, "--name", fmt.Sprint("n", first))

	said, err := verdict("init")
	if t.Logf("init says: %s", said); err != nil {
		_, err = verdict("restore", path, "--beside-old")
		must(t, err)
	}
	c := dial(t, asked.addr)
	if got := c.served("GET", "seat"); got != "ann" {
		t.Errorf("the seat that the backup has as ann's is %v", got)
	}
	if reply := c.do("CANCEL", "seat", id); verdictOf(reply) == "not-applied" {
		t.Errorf("the request that the backup has as committed is %v", reply)
	}
}
