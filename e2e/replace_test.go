package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// replace starts an empty node under a listed name, at new addresses.
func (o operator) replace(name string) loneNode {
	n := newLoneNode(o.t)
	n.start(o.t, "--name", name, "--cluster", o.Name(), "--join", o.Running()[0].Peer)
	return n
}

// awaitListed waits until every running node sends clients to n for the given name.
func (o operator) awaitListed(name string, n loneNode) {
	for _, other := range o.Running() {
		eventually(o.t, other.Name+" lists the new addresses", func() bool {
			m, err := other.Map(o.t.Context())
			must(o.t, err)
			listed, _ := m.Named(name)
			return listed.Addr == n.addr && listed.Peer == n.peer
		})
	}
}

// awaitReplacedExit waits until n's process has ended as that of a replaced node does.
func awaitReplacedExit(t testing.TB, n *local.Node) {
	t.Helper()
	eventually(t, "the replaced process stops", func() bool { return n.State() == local.Down })
	if !n.Removed() || !strings.Contains(n.Tail(1), "has been replaced") {
		t.Fatalf("%v:\n%s", n.ExitError(), n.Tail(5))
	}
}

// The frozen node leads some groups, and trusts itself. It wakes together with a
// node that has missed the latest write, and the two would be a majority.
func TestReplacedProcessNeverCountsAgain(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Groups: 8, Grace: time.Second})
	finishSale := o.recordSale()
	key := keyIn(o.Cluster, 0)
	old, others := roles(t, o.Cluster, key)
	atOld := dial(t, old.Addr)
	atOld.expect("OK", "SET", key, "before")

	old.Pause()
	replacement := o.replace(old.Name)
	o.awaitSettled()
	others[1].Pause()
	dial(t, replacement.addr).commit(newID(), "SET", key, "after")
	atOld.send("GET", key)
	atOld.send("REQ", newID(), "SET", key, "stolen", "IFEQ", "before")
	must(t, atOld.flush())
	old.Resume()
	others[1].Resume()

	awaitReplacedExit(t, old)
	if read, _ := atOld.receive(); read == "before" {
		t.Error("the replaced process served a stale read")
	}
	if write, _ := atOld.receive(); verdictOf(write) == "committed" && resultOf(write) != nil {
		t.Errorf("the replaced process got %v", write)
	}
	must(t, old.Start())
	awaitReplacedExit(t, old)
	o.awaitListed(old.Name, replacement)
	o.awaitSettled()
	same(t, dial(t, replacement.addr).served("GET", key), "after")
	finishSale()
}

// The old folder is intact. Placement is down when the empty node starts, and again once it has been admitted.
func TestAReplacementWaitsForPlacementAndThenHoldsWithoutIt(t *testing.T) {
	o := operate(t, local.Config{Nodes: 6, Groups: 1, Replicas: 3, Grace: time.Second})
	before := o.awaitSettled()
	writes := o.tally()
	var placement []*local.Node
	for _, name := range before.Placement.Voters {
		placement = append(placement, o.Node(name))
	}
	local.Kill(placement...)
	old := o.Node(before.Groups[0].Leader)
	old.Kill()
	replacement := o.replace(old.Name)
	awaitToldToWaitFor(t, replacement.admin, "the placement group")
	writes.advance()
	for _, n := range placement {
		must(t, n.Start())
	}
	o.awaitListening(placement...)
	o.awaitListed(old.Name, replacement)
	local.Kill(placement...)
	whole := func() bool { g := o.status().Groups[0]; return g.Leader != "" && len(g.Lagging) == 0 }
	eventually(t, "the replacement has rejoined", whole)

	witness := o.Running()[0]
	must(t, witness.Restart())
	o.awaitListening(witness)
	eventually(t, "a node has restarted and rejoined", whole)
	same(t, strings.Contains(fmt.Sprint(dial(t, witness.Addr).do("LOCATE", "k")), replacement.addr), true)
	must(t, old.Start())
	awaitReplacedExit(t, old)
	witness.Kill()
	writes.advance() // with the replacement's vote

	must(t, witness.Start())
	for _, name := range before.Placement.Voters {
		must(t, o.Node(name).Start())
	}
	o.awaitListening(o.Running()...)
	o.awaitListed(old.Name, replacement)
	eventually(t, "a new map lists the replacement", func() bool {
		s := o.status()
		return s.Version > before.Version && slices.ContainsFunc(s.Nodes, func(n server.NodeStatus) bool { return n.Peer == replacement.peer })
	})
}

func TestOlderFolderAtTheSameAddressStops(t *testing.T) {
	o := operate(t, local.Config{})
	writes, n3 := o.tally(), o.Node("n3")
	n3.Kill()
	first := n3.Data
	n3.Data = t.TempDir()
	must(t, n3.Start())
	must(t, n3.WaitReady(bounded(t)))

	n3.Kill()
	n3.Data = first
	must(t, n3.Start())
	awaitReplacedExit(t, n3)
	writes.advance()
}

// expectNoUnknownOnWaking wakes a replaced process with a write waiting for it. It
// reaches a majority, so it may hang up but may not say unknown.
func expectNoUnknownOnWaking(t testing.TB, old *local.Node, atOld *conn) {
	t.Helper()
	atOld.send("REQ", newID(), "SET", "k", "after")
	must(t, atOld.flush())
	old.Resume()
	if reply, _ := atOld.receive(); verdictOf(reply) == "unknown" {
		t.Errorf("the replaced process said %v", reply)
	}
	awaitReplacedExit(t, old)
}

func TestReplacedProcessWakesAndNeverSaysUnknown(t *testing.T) {
	o := operate(t, local.Config{Grace: time.Second})
	old, _ := roles(t, o.Cluster, "k")
	atOld := dial(t, old.Addr)
	atOld.commit(newID(), "SET", "k", "before")

	old.Pause()
	o.awaitListed(old.Name, o.replace(old.Name))
	o.awaitSettled()
	expectNoUnknownOnWaking(t, old, atOld)
}

// The peers have restarted and the replacement is dead, so only their maps say that there was one.
func TestPeersRefuseAReplacedProcessByTheMapAlone(t *testing.T) {
	o := operate(t, local.Config{Nodes: 5, Replicas: 5, Grace: time.Second})
	old, others := roles(t, o.Cluster, "k")
	atOld := dial(t, old.Addr)
	atOld.commit(newID(), "SET", "k", "before")

	old.Pause()
	replacement := newLoneNode(t)
	process := exec.CommandContext(t.Context(), binary(t), replacement.args("--name", old.Name, "--cluster", o.Name(), "--join", others[0].Peer)...)
	must(t, process.Start())
	o.awaitListed(old.Name, replacement)
	o.awaitSettled()
	must(t, process.Process.Kill())
	process.Wait()
	for _, n := range others { // in turn, so that a majority stays
		must(t, n.Restart())
		must(t, n.WaitReady(bounded(t)))
	}
	expectNoUnknownOnWaking(t, old, atOld)
}

// Two machines have gone silent, as dead ones do. The empty node does not know the cluster's election timeout.
func TestASilentNodeCanBeReplacedUnderALongElectionTimeout(t *testing.T) {
	heavy(t)
	o := operate(t, local.Config{Nodes: 5, Groups: 1})
	o.run("config", "set", "election-timeout", "3s")
	s := o.awaitSettled()
	var silent []*local.Node
	for _, n := range o.Nodes()[1:] {
		if n.Name != s.Placement.Leader && n.Name != s.Groups[0].Leader && len(silent) < 2 {
			silent = append(silent, n)
			n.Pause()
		}
	}
	replacement := o.replace(silent[0].Name)
	began := time.Now()
	eventually(t, "the empty node is admitted", func() bool {
		if time.Since(began) > 40*time.Second {
			t.Fatal("after 40 s the empty node has not been admitted")
		}
		m, err := o.Nodes()[0].Map(t.Context())
		must(t, err)
		listed, _ := m.Named(silent[0].Name)
		return listed.Peer == replacement.peer
	})
}
