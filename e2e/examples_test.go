package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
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
	// The scripts start at a random node, so make it very likely to be the dead one.
	addrs := strings.Repeat(o.Node("n1").Addr+",", 8) + o.Node("n2").Addr
	const story = `ann holds two seats: yes
bob holds the second: no
ann buys the first: yes
ann lets the second go: yes
seats: sold:ann free
`
	t.Run("python", func(t *testing.T) {
		same(t, output(t, "", needRedisPy(t), "../examples/python/seats.py", addrs), story)
	})
	t.Run("node", func(t *testing.T) {
		needNodeModules(t, "examples/node")
		same(t, output(t, "", "node", "../examples/node/seats.mjs", addrs), story)
	})
	t.Run("gateway", func(t *testing.T) {
		ask := startGateway(t, addrs)
		id, held := strings.CutPrefix(ask("POST", "/gig/A1,A2/hold?buyer=ann"), "200 done ")
		same(t, held, true)
		same(t, ask("POST", "/gig/A2,A3/hold?buyer=bob")[:3], 409)
		same(t, ask("POST", "/gig/A1/confirm?buyer=bob")[:3], 409)
		same(t, ask("POST", "/gig/A1/confirm?buyer=ann")[:3], 200)
		same(t, ask("POST", "/gig/A2/release?buyer=ann")[:3], 200)
		same(t, ask("POST", "/gig/A1,A2/hold?buyer=ann&id="+id), "200 done "+id)
		same(t, ask("POST", "/gig/A3/hold?buyer=ann&id="+id)[:3], 400)
		same(t, ask("GET", "/gig/A1,A2,A3"), "200 {gig}:A1 sold:ann\n{gig}:A2 free\n{gig}:A3 free")
	})
}

// startGateway runs the example, and returns a function that gives its status code and body.
func startGateway(t *testing.T, addrs string) (ask func(method, path string) string) {
	program, listen := filepath.Join(t.TempDir(), "gateway"), newLoneNode(t).addr
	output(t, "", "go", "build", "-o", program, "../examples/gateway")
	cmd := exec.CommandContext(t.Context(), program, "-verdict", addrs, "-listen", listen)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })

	ask = func(method, path string) string {
		req, _ := http.NewRequestWithContext(bounded(t), method, "http://"+listen+path, nil)
		reply, err := http.DefaultClient.Do(req)
		if err != nil {
			return err.Error()
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body)
		return fmt.Sprint(reply.StatusCode, " ", strings.TrimSpace(string(body)))
	}
	eventually(t, "the gateway serves", func() bool { return ask("GET", "/gig/A1") == "200 {gig}:A1 free" })
	return ask
}

// The first response of each pair is lost, and the request ID with it.
func TestTheExampleGatewayTellsABuyerWhoRetriesThatHerSeatsAreHers(t *testing.T) {
	t.Parallel()
	ask := startGateway(t, strings.Join(operate(t, local.Config{}).Addrs(), ","))
	for _, path := range []string{"/gig/A1,A2/hold?buyer=ann", "/gig/A1/confirm?buyer=ann"} {
		same(t, ask("POST", path)[:3], 200)
		same(t, ask("POST", path), "200 done already")
	}
	same(t, ask("POST", "/gig/A1/hold?buyer=bob")[:3], 409)
	same(t, ask("POST", "/gig/A1/confirm?buyer=bob")[:3], 409)
	same(t, ask("POST", "/gig/A2,A3/hold?buyer=ann")[:3], 409)
	same(t, ask("POST", "/gig/A2/release?buyer=ann")[:3], 200)
	same(t, ask("POST", "/gig/A2/release?buyer=ann"), "200 done already")
	same(t, ask("POST", "/gig/A1/release?buyer=ann")[:3], 409)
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
func TestTheNodeExampleOutlivesOneWaitingGroup(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	needNodeModules(t, "examples/node")
	o := operate(t, local.Config{Nodes: 6, Groups: 16, Replicas: 3})
	waiting, serving := stopOneGroup(o)

	text, err := os.ReadFile("../examples/node/seats.mjs")
	must(t, err)
	class, _, _ := strings.Cut(string(text), "const seats = new Seats(")
	addrs, _ := json.Marshal(o.Addrs())
	cmd := exec.CommandContext(bounded(t), "node", "--input-type=module")
	cmd.Dir = "../examples/node"
	cmd.Stdin = strings.NewReader(class + fmt.Sprintf(`
const seats = new Seats(%s), waiting = %q, serving = %q;
const hold = (seat) => seats.hold([seat], "ann").then(String, (e) => e.constructor.name);
console.log(await hold("{" + serving + "}1"), await hold(waiting), await hold("{" + serving + "}2"));
process.exit(0);
`, addrs, waiting, serving))
	out, err := cmd.CombinedOutput()
	if got, want := strings.TrimSpace(string(out)), "true Unknown true"; got != want || err != nil {
		t.Errorf("holds in a sound group, in the waiting one and in the sound one again: %s (%v); want %s", got, err, want)
	}
}

// As many threads as there are nodes are caught by one frozen node. They must not turn all the way round to it.
func TestThreadsThatShareThePythonExampleLeaveAFrozenNodeTogether(t *testing.T) {
	t.Parallel()
	same(t, output(t, "", needRedisPy(t), "-B", "-c", `
import sys, threading, time, redis
sys.path.insert(0, "../examples/python")
import seats

caught, left = threading.Barrier(3), threading.Barrier(3)
waits = []
class Node:
    def __init__(self, frozen): self.frozen = frozen
    def execute_command(self, *command):
        if not self.frozen:
            return ["free"]
        waits.append(1)
        caught.wait(60)
        if len(waits) > 3:
            return ["again"]
        raise redis.TimeoutError
time.sleep = lambda _: left.wait(60)
time.monotonic = lambda: 0

s = seats.Seats(["127.0.0.1:1"] * 3)
s.nodes, s.turn = [Node(True), Node(False), Node(False)], 0
threads = [threading.Thread(target=s.look, args=(["seat"],)) for _ in range(3)]
for t in threads: t.start()
for t in threads: t.join()
print(len(waits), "waits for the frozen node", end="")
`), "3 waits for the frozen node")
}
