package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// After a power cut, four nodes of five return one after another. The address of the fifth has
// gone to a node of another cluster, under another authority, which so can prove nothing.
func TestAStrangerAtOneJoinAddressDoesNotPreventAColdStart(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	c := startCluster(t, local.Config{Secure: true, Nodes: 5, Grace: time.Second})
	gone, returning := c.Nodes()[0], c.Nodes()[1:]
	local.Kill(c.Nodes()...)

	dir := t.TempDir()
	must(t, certs.Issue(dir, "other", nil, time.Hour))
	ca, _ := certs.Paths(dir, certs.Authority)
	cert, key := certs.Paths(dir, "other")
	keys := new(certs.Node)
	must(t, keys.Load(textfile.Read, ca, cert, key))
	stranger, err := transport.Listen(transport.Config{Listen: gone.Peer, TLS: keys.Peer})
	must(t, err)
	defer stranger.Close()
	stranger.Join("other", 1, 0, nil)

	for _, n := range returning {
		must(t, n.Start())
		select {
		case <-n.Exited():
			t.Errorf("%s stopped (%v): %s", n.Name, n.ExitError(), n.Tail(1))
		case <-time.After(3 * time.Second):
		}
	}
	if !t.Failed() {
		must(t, c.WaitReady(bounded(t)))
	}
}

// There is no TLS, and the stranger's address is in no map.
func TestAStrangerAtTheOnlyJoinAddressDoesNotPreventAColdStart(t *testing.T) {
	t.Parallel()
	o, stranger := operate(t, local.Config{}), startCluster(t, local.Config{Nodes: 1}).Nodes()[0]
	dial(t, o.Node("n1").Addr).commit(newID(), "SET", "seat", "ann")
	local.Kill(o.Nodes()...)

	for _, n := range o.Nodes() {
		log, err := os.Create(t.TempDir() + "/log")
		must(t, err)
		defer log.Close()
		args := loneNode{n.Addr, n.Peer, n.Admin, n.Data}.args("--name", n.Name, "--join", stranger.Peer)
		process := exec.CommandContext(t.Context(), binary(t), args...)
		process.Stderr = log
		must(t, process.Start())
		t.Cleanup(func() { process.Wait() })
		eventually(t, n.Name+" has found the stranger", func() bool {
			text, _ := os.ReadFile(log.Name())
			if strings.Contains(string(text), "msg=stopping") {
				t.Fatalf("%s stops:\n%s", n.Name, text)
			}
			return strings.Contains(string(text), "some of --join belong to another cluster")
		})
	}
	same(t, dial(t, o.Node("n1").Addr).served("GET", "seat"), "ann")
}
