package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestMemoryLimit(t *testing.T) {
	t.Parallel()
	// The limit is the leader's, so a busy machine must not get the leader replaced.
	o := operate(t, local.Config{Groups: 1, ServeFlags: append([]string{"--memory-limit", "1MiB"}, withoutSuspicion...)})
	o.run("pause")
	// One follower has no limit, so it can agree with the others only by their log.
	_, followers := roles(t, o.Cluster, "")
	free := followers[0]
	free.Kill()
	loneNode{free.Addr, free.Peer, free.Admin, free.Data}.start(t, "--name", free.Name)
	o.awaitSettled()

	c, value, keys := dial(t, free.Addr), strings.Repeat("x", 16<<10), 0
	c.expect("OK", "SET", "{s}held", "held:ann", "PX", 3_600_000)
	eventually(t, "a write is refused", func() bool {
		if reply := c.do("SET", fmt.Sprint("{s}", keys), value); reply != "OK" {
			return isError(reply, "OOM")
		}
		if keys++; keys > 1000 {
			t.Fatal("16 MiB have been taken")
		}
		return false
	})
	same(t, keys >= 60, true)

	id := newID()
	refused := c.commit(id, "MSET", "{s}held", "", "{s}new", "v")
	same(t, isError(resultOf(refused), "OOM"), true)
	same(t, isError(c.do("APPEND", "{s}0", "more"), "OOM"), true)
	same(t, isError(c.do("INCR", "{s}count"), "OOM"), true)
	c.expect("OK", "SET", "{s}held", "sold:ann", "IFEQ", "held:ann")
	for _, n := range o.Nodes() {
		c := dial(t, n.Addr)
		c.expect(refused, "REQ", id, "MSET", "{s}held", "", "{s}new", "v")
		same(t, c.served("MGET", "{s}held", "{s}new", "{s}count"), "[sold:ann <nil> <nil>]")
		same(t, c.served("STRLEN", "{s}0"), len(value))
		same(t, c.served("DBSIZE", "ALL"), keys+1)
	}

	for i := range keys {
		c.expect(1, "DEL", fmt.Sprint("{s}", i))
	}
	eventually(t, "writes resume", func() bool { return c.do("SET", "{s}new", "v") == "OK" })
	c.expect(refused, "REQ", id, "MSET", "{s}held", "", "{s}new", "v")
}

func TestScanOutlivesNodesAndWrites(t *testing.T) {
	t.Parallel()
	const seats = 3000
	o := operate(t, local.Config{Nodes: 5, Replicas: 3})
	c := dial(t, o.Node("n2").Addr)
	for section := range seats / 100 {
		write := []any{"MSET"}
		for i := range 100 {
			write = append(write, fmt.Sprintf("seat:{%d}:%d", section, i), "sold")
		}
		c.expect("OK", write...)
	}
	for _, n := range o.Nodes() {
		same(t, dial(t, n.Addr).served("DBSIZE", "ALL"), seats)
	}

	// Each step asks another node, while the tables grow and a node dies.
	seen, cursor, step := map[any]bool{}, any("0"), 0
	for ; step == 0 || cursor != "0"; step++ {
		if step == 5 {
			o.Node("n1").Kill()
		}
		write := []any{"MSET"}
		for i := range 100 {
			write = append(write, fmt.Sprintf("other:{%d}:%d", step, i), "")
		}
		c.commit(newID(), write...)
		nodes := o.Running()
		reply := dial(t, nodes[step%len(nodes)].Addr).served("SCAN", cursor, "MATCH", "seat:*", "COUNT", 200).([]any)
		for _, key := range reply[1].([]any) {
			seen[key] = true
		}
		cursor = reply[0]
	}
	same(t, step > 5, true)
	same(t, len(seen), seats)
	same(t, c.served("DBSIZE", "ALL"), seats+100*step)
}
