package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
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

// The proxy does not know yet that the group is down, so the MGET waits for it, and the DEL behind that outlives its client.
func TestAWriteBehindAReadOfADeadGroupDoesNotOutliveItsClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Groups: 8, Replicas: 1})
	lost := c.Nodes()[2:]
	seat, dead, _ := keysWithout(t, c, 1, lost)
	p := startSidecar(t, c, "--timeout", "1m")
	ann, bob := dial(t, p.addr), dial(t, c.Addrs()[0])
	bob.store(seat, "held:ann")
	ann.served("MGET", seat, dead)
	for _, n := range lost {
		n.Pause()
	}
	for _, command := range [][]any{{"MGET", seat, dead}, {"DEL", seat}} {
		ann.send(command...)
		must(t, ann.flush())
		time.Sleep(lease.Beat) // so that each is read by itself
	}
	ann.Close()
	time.Sleep(lease.Bound * 3 / 2)
	same(t, resultOf(bob.commit(newID(), "DEL", seat)), int64(1))
	bob.store(seat, "sold:bob", "NX")
	time.Sleep(time.Second) // the rest of the outage
	for _, n := range lost {
		n.Resume()
	}
	p.awaitPage("/metrics", "verdict_proxy_connections 0\n")
	same(t, bob.served("GET", seat), "sold:bob")
}

// keysWithout returns a key that is served without the two lost nodes, one that is not, and one of each group that is not.
func keysWithout(t *testing.T, c *local.Cluster, replicas int, lost []*local.Node) (healthy, dead string, deadKeys map[cluster.GroupID]string) {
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
	return healthy, dead, deadKeys
}

func checkDeadGroup(t *testing.T, replicas int, stop, restore func(*local.Node)) {
	c := startCluster(t, local.Config{Nodes: 4, Groups: 8, Replicas: replicas})
	lost := c.Nodes()[2:]
	healthy, dead, deadKeys := keysWithout(t, c, replicas, lost)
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
