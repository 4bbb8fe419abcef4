package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/api"
)

// A loneNode is a process started by hand, as a user would.
type loneNode struct{ addr, peer, admin, data string }

func newLoneNode(t testing.TB) loneNode {
	addrs, claim, err := local.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	return loneNode{addrs[0], addrs[1], addrs[2], t.TempDir()}
}

func (n loneNode) args(more ...string) []string {
	return append([]string{"serve", "--addr", n.addr, "--peer", n.peer, "--admin", n.admin, "--data", n.data}, more...)
}

// start returns once the node answers, whether or not it has a cluster.
func (n loneNode) start(t testing.TB, more ...string) {
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), binary(t), n.args(more...)...)
	cmd.Stderr = &log
	must(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.Wait(); t.Failed() || crashReport.Match(log.Bytes()) {
			t.Errorf("%v:\n%s", cmd.Args, &log)
		}
	})
	eventually(t, "the node listens", func() bool {
		out, _ := exec.Command(binary(t), "status", "--addr", n.addr).CombinedOutput()
		return bytes.Contains(out, []byte("nodes up")) || bytes.Contains(out, []byte("no cluster yet"))
	})
}

// exitsWith checks that verdict exits with status 1, and says why.
func exitsWith(t testing.TB, why string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(bounded(t), binary(t), args...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 1 || !bytes.Contains(out, []byte(why)) {
		t.Errorf("%v: %v, saying\n%s\nwant %q", args, cmd.ProcessState, out, why)
	}
}

func TestServeRefusesBadFlags(t *testing.T) {
	n := newLoneNode(t)
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o644))
	for why, flags := range map[string][]string{
		"unknown flag":          {"--nodes", "3"},
		"letters, digits":       {"--name", "a b"},
		"give HOST:PORT":        {"--addr", "7400"},
		`--join "n2"`:           {"--join", "n2"},
		"give --advertise-peer": {"--peer", "0.0.0.0:7500"},
		"between 20ms and 1m":   {"--election-timeout", "0"},
		"at least 1s":           {"--retention", "-1s"},
		"at least 1MiB":         {"--memory-limit", "8"},
		"already in use":        {"--admin", n.addr},
		"not a directory":       {"--data", file},
	} {
		exitsWith(t, why, n.args(flags...)...)
	}
}

func TestSingleNodeForDevelopment(t *testing.T) {
	t.Parallel()
	n := newLoneNode(t)
	n.start(t)
	exitsWith(t, "no cluster yet", "status", "--addr", n.addr)
	must(t, exec.Command(binary(t), "init", "--addr", n.addr).Run())
	must(t, exec.Command(binary(t), "set", "--addr", n.addr, "k", "v").Run())
	exitsWith(t, "founded only once", "init", "--addr", n.addr)
	dial(t, n.addr).expect("v", "GET", "k")
}

func TestInitRefusesBadInput(t *testing.T) {
	t.Parallel()
	a, b, twin, astray, absent := newLoneNode(t), newLoneNode(t), newLoneNode(t), newLoneNode(t), newLoneNode(t)
	a.start(t, "--name", "a")
	b.start(t, "--name", "b")
	twin.start(t, "--name", "b")
	astray.start(t, "--name", "c", "--advertise-peer", absent.peer)
	member := startCluster(t, local.Config{Nodes: 1}).Nodes()[0]
	initWith := func(other string, more ...string) []string {
		return append([]string{"init", "--addr", a.addr, "--nodes", a.peer + "," + other}, more...)
	}
	for why, args := range map[string][]string{
		"connection refused":       initWith(absent.peer),
		"is not the peer port":     initWith(b.addr),
		"--peer addresses":         initWith(b.admin),
		"give HOST:PORT":           initWith("b"),
		"the same node":            initWith(a.peer),
		`both named "b"`:           initWith(b.peer + "," + twin.peer),
		"correct its --advertise":  initWith(astray.peer),
		"n1 already belongs":       initWith(member.Peer),
		"need as many nodes":       initWith(b.peer, "--replicas", "3"),
		"1 to 1024 groups":         initWith(b.peer, "--groups", "0"),
		"is a node running there?": {"init", "--addr", absent.addr},
	} {
		exitsWith(t, why, args...)
	}
	must(t, exec.Command(binary(t), initWith(b.peer, "--groups", "2")...).Run()) // both are still empty
}

func TestDataFolderKnowsItsOwner(t *testing.T) {
	o, other := operate(t, local.Config{}), startCluster(t, local.Config{Nodes: 1})
	writes := o.tally()
	n2, elsewhere := o.Node("n2"), newLoneNode(t)
	exitsWith(t, "a node named n2 is running", elsewhere.args("--name", "n2", "--cluster", o.Name(), "--join", o.Node("n1").Peer)...)
	elsewhere.data = n2.Data
	exitsWith(t, "locked by another process", elsewhere.args("--name", "n2")...)

	must(t, n2.Stop(bounded(t)))
	exitsWith(t, "belongs to node n2", elsewhere.args("--name", "n3")...)
	exitsWith(t, "correct --join or --data", elsewhere.args("--name", "n2", "--join", other.Nodes()[0].Peer)...)

	for _, file := range []string{"map", "identity"} { // either stands in for the other
		n2.Kill()
		must(t, os.WriteFile(filepath.Join(n2.Data, file), []byte("rubbish"), 0o644))
		must(t, n2.Start())
		must(t, n2.WaitReady(bounded(t)))
	}
	writes.advance()
}

func TestWipedNodesTakeTheirPlacesInTurn(t *testing.T) {
	o := operate(t, local.Config{})
	writes, before := o.tally(), o.awaitSettled()
	for _, n := range o.Nodes() {
		must(t, n.Wipe())
		must(t, n.Start())
		must(t, n.WaitReady(bounded(t))) // all that an operator is told to wait for
		writes.advance()
	}
	o.awaitSettled()
	checkChanges(t, before, o.status(), nil)
}

func TestNodeReturnsAtNewAddresses(t *testing.T) {
	o := operate(t, local.Config{})
	writes, moved := o.tally(), newLoneNode(t)
	o.Node("n3").Kill()
	moved.data = o.Node("n3").Data
	moved.start(t, "--name", "n3", "--zone", "b")
	if n := o.awaitSettled().Nodes[2]; n.Peer != moved.peer || n.Addr != moved.addr || n.Zone != "b" {
		t.Errorf("listed as %+v", n)
	}
	writes.advance()
}

func TestGracefulRestartOfEveryNode(t *testing.T) {
	o := operate(t, local.Config{})
	writes := o.tally()
	for _, n := range o.Nodes() {
		must(t, n.Stop(bounded(t)))
		if log := n.Tail(50); strings.Contains(log, "without having handed over") {
			t.Error(log)
		}
		must(t, n.Start())
		must(t, n.WaitReady(bounded(t)))
		o.awaitSettled()
		writes.advance()
	}
}

func TestStatusAndPendingNameTheSilent(t *testing.T) {
	o := operate(t, local.Config{})
	o.Node("n3").Pause()
	o.await("all groups miss n3", func(g server.GroupStatus) bool { return slices.Equal(g.Lagging, []string{"n3"}) })
	if text := o.statusText(); !bytes.Contains(text, []byte("2 of 3 nodes up")) {
		t.Errorf("status:\n%s", text)
	}
	var pending server.Pending
	if must(t, json.Unmarshal(o.run("pending", "--json"), &pending)); !slices.Equal(pending.Silent, []string{"n3"}) {
		t.Errorf("pending: %+v", pending)
	}
}

func TestACommandGoesOnFromANodeThatIsStarting(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 1})
	starting, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	node := api.New(api.Config{
		Logger: slog.New(slog.DiscardHandler), ElectionTimeout: time.Second,
		Admin: func(context.Context, string, []byte) ([]byte, error) { return nil, api.ErrNotReady },
	})
	go node.Serve(starting)
	defer node.Shutdown(bounded(t))

	exitsWith(t, "NOTREADY", "status", "--addr", starting.Addr().String())
	mustRun(t, "status", "--addr", starting.Addr().String()+","+c.Addrs()[0])
}
