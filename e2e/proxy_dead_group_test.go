package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestADeadGroupHoldsUpNothingAtTheProxy(t *testing.T) {
	t.Parallel()
	start := func(n *local.Node) { must(t, n.Start()) }
	t.Run("most replicas killed", func(t *testing.T) { checkDeadGroup(t, 3, (*local.Node).Kill, start) })
	t.Run("most replicas frozen", func(t *testing.T) { checkDeadGroup(t, 3, (*local.Node).Pause, (*local.Node).Resume) })
	t.Run("the only replica frozen", func(t *testing.T) { checkDeadGroup(t, 1, (*local.Node).Pause, (*local.Node).Resume) })
}

// The library has read neither reply when it loses its connection, so it sends both writes again.
func TestAPipelineThatIsResentAfterAnOutageKeepsItsOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	node, p := c.Nodes()[0], startSidecar(t, c, "--timeout", "1s")
	gateway := dial(t, p.addr)
	gateway.store("k", "free")
	node.Pause()
	eventually(t, "the proxy finds the group down", func() bool {
		gateway.do("GET", "k")
		return strings.Contains(p.page("/metrics"), "verdict_proxy_groups_down 1\n")
	})
	held, sold := newID(), newID()
	gateway.expectError("NOTREADY", "ONCE", held, "SET", "k", "held")
	node.Resume()
	eventually(t, "a later write is served", func() bool {
		sold = newID()
		return gateway.do("ONCE", sold, "SET", "k", "sold") == "OK"
	})
	again := dial(t, c.Addrs()[0])
	again.expectError("NOTAPPLIED", "ONCE", held, "SET", "k", "held")
	again.expect("OK", "ONCE", sold, "SET", "k", "sold")
	same(t, again.served("GET", "k"), "sold")
}

func checkDeadGroup(t *testing.T, replicas int, stop, restore func(*local.Node)) {
	c := startCluster(t, local.Config{Nodes: 4, Groups: 8, Replicas: replicas})
	lost := c.Nodes()[2:]
	var dead, healthy string
	node, deadKeys := dial(t, c.Addrs()[0]), map[cluster.GroupID]string{}
	for i := range 200 {
		key := fmt.Sprint("{", i, "}")
		voters := fmt.Sprint(node.served("LOCATE", key).([]any)[3])
		if strings.Count(voters, lost[0].Addr)+strings.Count(voters, lost[1].Addr) > replicas/2 {
			dead, deadKeys[c.GroupOf(key)] = key, key
		} else {
			healthy = key
		}
	}
	p := startSidecar(t, c, "--timeout", "2500ms")
	gateway := dial(t, p.addr)
	gateway.store(healthy, "free")
	earlier := newID()
	gateway.commit(earlier, "SET", dead, "0")
	for _, n := range lost {
		stop(n)
	}
	eventually(t, "the proxy finds those groups down, and no other", func() bool {
		for _, key := range deadKeys {
			gateway.send("GET", key)
		}
		must(t, gateway.flush())
		for range deadKeys {
			_, err := gateway.receive()
			must(t, err)
		}
		return strings.Contains(p.page("/metrics"), fmt.Sprintln("verdict_proxy_groups_down", len(deadKeys)))
	})

	// If each waited for the timeout, or even for a lease, these would take far longer than the test has.
	deadline, id := bounded(t), newID()
	for range 500 {
		gateway.expectError("REFUSED", "GET", dead)
		gateway.expectError("REFUSED", "MGET", healthy, dead)
		gateway.expect("NOTAPPLIED no-leader", "INCR", dead)
		gateway.expectError("NOTREADY", "REQ", id, "INCR", dead)
		gateway.expectError("NOTREADY", "ONCE", id, "INCR", dead)
		gateway.expectError("NOTREADY", "CANCEL", dead, id)
		gateway.expect("[[unknown cut-off]]", "FATE", dead, "TERM", 1000, earlier)
		must(t, deadline.Err())
	}
	const pipelined = 5000
	for range pipelined {
		gateway.send("INCR", dead)
		gateway.send("GET", dead)
	}
	must(t, gateway.flush())
	for i := range 2 * pipelined {
		reply, err := gateway.receive()
		if want := []string{"NOTAPPLIED", "REFUSED"}[i%2]; err != nil || !strings.HasPrefix(fmt.Sprint(reply), want) {
			t.Fatalf("reply %d of a pipeline is %v, %v; want %s", i, reply, err, want)
		}
	}
	same(t, gateway.served("GET", healthy), "free")

	// No client asks meanwhile, so the proxy must find the group's return by itself.
	for _, n := range lost {
		restore(n)
	}
	p.awaitPage("/metrics", "verdict_proxy_groups_down 0\n")
	same(t, gateway.served("GET", dead), "0")
	same(t, resultOf(gateway.commit(id, "INCR", dead)), int64(1))
}
