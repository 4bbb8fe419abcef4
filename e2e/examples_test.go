package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestExamples(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{})
	o.Node("n1").Kill()
	o.awaitLeaders()
	// A client may start at any of its nodes, so make that very likely to be the dead one.
	addrs := strings.Repeat(o.Node("n1").Addr+",", 8) + o.Node("n2").Addr
	const story = `ann holds two seats: yes
bob holds the second: no
ann buys the first: yes
ann lets the second go: yes
seats: sold:ann free
`
	proxy := newSidecar(t)
	proxy.start([]string{addrs})
	proxy.awaitPage("/readyz", "ok\n")
	for name, program := range map[string]func(*testing.T) []string{
		"python": func(t *testing.T) []string { return inPython(t, "../examples/python/seats.py") },
		"node":   func(t *testing.T) []string { return inNode(t, "../examples/node/seats.mjs") },
		"java":   func(t *testing.T) []string { return inJava(t, "Seats") },
	} {
		t.Run(name, func(t *testing.T) {
			argv := append(program(t), proxy.url())
			same(t, output(t, "", argv[0], argv[1:]...), story)
		})
	}
}

// stopOneGroup kills one of a group's three nodes and restarts another, so that the group waits. It
// returns a key of that group, and one of a group that goes on serving.
func stopOneGroup(o operator) (waiting, serving string) {
	m, err := o.Status(bounded(o.t))
	must(o.t, err)
	var struck []cluster.NodeID
	for voter := range m.Groups[0].Members.Voters() {
		struck = append(struck, voter.Node)
	}
	node := func(id cluster.NodeID) *local.Node { n, _ := m.Node(id); return o.Node(n.Name) }
	for g, group := range m.Groups {
		_, first := group.Members.On(struck[0])
		_, second := group.Members.On(struck[1])
		if !first && !second {
			serving = keyIn(o.Cluster, cluster.GroupID(g))
		}
	}
	if serving == "" {
		o.t.Fatal("every group is on the two nodes")
	}
	local.Kill(node(struck[0]), node(struck[1]))
	must(o.t, node(struck[1]).Start())
	o.awaitListening(node(struck[1]))
	return keyIn(o.Cluster, 0), serving
}

// A hold in a group that waits for a node must not stop the holds in all the other groups.
func TestTheNodeClientOutlivesOneWaitingGroup(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	needNodeModules(t, "clients/node")
	o := operate(t, local.Config{Nodes: 6, Groups: 16, Replicas: 3})
	proxy := startSidecar(t, o.Cluster)
	waiting, serving := stopOneGroup(o)

	argv := inNode(t, tempFile(t, "holds.mjs", fmt.Sprintf(`
import { Verdict } from "verdict-client";
const v = new Verdict(%q), waiting = %q, serving = %q;
const hold = (seat) => v.hold([seat], "ann", 600_000).then((o) => o.won ?? o.status);
console.log(await hold("{" + serving + "}1"), ...await Promise.all([hold(waiting), hold("{" + serving + "}2")]), await hold("{" + serving + "}3"));
v.close();
`, proxy.url(), waiting, serving)))
	same(t, output(t, "", argv[0], argv[1:]...), "true unknown true true\n")
}

// The threads freeze the leader themselves, so that each has a write caught there.
func TestThreadsThatShareThePythonClientAllOutliveAFrozenNode(t *testing.T) {
	t.Parallel()
	argv := inPython(t, tempFile(t, "threads.py", `
import os, signal, sys, threading, verdict
from concurrent.futures import ThreadPoolExecutor
v = verdict.Verdict(sys.argv[1], timeout=60)
freeze = threading.Barrier(8, lambda: os.kill(int(sys.argv[2]), signal.SIGSTOP))

def count(_):
    first = v.write("INCR", "n").result
    freeze.wait(60)
    return [first] + [v.write("INCR", "n").result for _ in range(24)]

print(sorted(sum(ThreadPoolExecutor(8).map(count, range(8)), [])) == list(range(1, 201)))
`))
	c := startCluster(t, local.Config{ServeFlags: withoutSuspicion})
	proxy := startSidecar(t, c)
	leader, _ := roles(t, c, "n")
	defer leader.Resume()
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url(), fmt.Sprint(leader.PID()))...), "True\n")
}

func TestThreadsThatShareTheJavaClientGetTheirOwnReplies(t *testing.T) {
	t.Parallel()
	argv := append(inJava(t, "Threads"), startSidecar(t, startCluster(t, withoutElections)).url())
	same(t, output(t, "", argv[0], argv[1:]...), "800\n")
}
