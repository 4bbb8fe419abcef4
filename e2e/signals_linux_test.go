package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

func TestABalancerKeepsANodeWithOneDeadGroupButNotOneThatCannotServe(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 4})
	kept, others, added := o.Node("n1"), o.Nodes()[1:], []*local.Node{o.add(), o.add()}
	for i, n := range added {
		o.run("move", "--group", "0", "--from", others[i].Name, "--to", n.Name)
	}
	o.awaitSettled()
	answers := func(code int, text string) func() bool {
		return func() bool {
			reply, err := http.Get(kept.URL("/readyz"))
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == code && strings.Contains(readiness(kept), text)
		}
	}
	ping := func() string { return fmt.Sprint(dial(t, kept.Addr).do("PING")) }

	local.Kill(added...)
	eventually(t, "/readyz passes, and names the group", answers(http.StatusOK, "ok, but group 0 has no leader"))
	same(t, ping(), "PONG")

	local.Kill(others...)
	eventually(t, "/readyz fails", answers(http.StatusServiceUnavailable, "has no leader"))
	o.cutPower(kept)
	if reply := ping(); !strings.Contains(reply, "NOTREADY") {
		t.Errorf("a node that has never had a majority says %q", reply)
	}

	for _, n := range others {
		must(t, n.Start())
	}
	eventually(t, "PING passes, though group 0 is still down", func() bool { return ping() == "PONG" })
	eventually(t, "/readyz waits until the node has rejoined group 0", answers(http.StatusServiceUnavailable, "group 0 has no leader"))
}

func TestStatusWarnsOfADataFolderInMemoryAndNotOfThisKernel(t *testing.T) {
	t.Parallel()
	untimed(t)
	if !vfs.InMemory("/dev/shm") || vfs.InMemory("/proc") {
		t.Fatal("/dev/shm should count as memory, and /proc should not")
	}
	dir, err := os.MkdirTemp("/dev/shm", "verdict-test")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	o := operate(t, local.Config{Nodes: 1, Groups: 1, Dir: dir})
	text := string(o.statusText())
	if !strings.Contains(text, "keep their data in memory, so a power cut would lose it (see --data): n1.") || strings.Contains(text, "hide cuts") {
		t.Errorf("status:\n%s", text)
	}
}
