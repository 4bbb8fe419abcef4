package e2e

import (
	"reflect"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestRepeatedRequestCountsOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	id := newID()
	first := dial(t, c.Addrs()[0]).commit(id, "INCR", "sold")
	repeat := func(when string) {
		t.Helper()
		for _, n := range c.Running() {
			conn := dial(t, n.Addr)
			if again := conn.commit(id, "INCR", "sold"); !reflect.DeepEqual(again, first) {
				t.Fatalf("%s, %s answers %v; the first answer was %v", when, n.Name, again, first)
			}
			if count := conn.served("GET", "sold"); count != "1" {
				t.Fatalf("%s, %s counts %v", when, n.Name, count)
			}
		}
	}
	repeat("at once")

	leader, _ := roles(t, c, "sold")
	leader.Kill()
	repeat("after a leader change")
	must(t, leader.Start())
	must(t, c.WaitReady(bounded(t)))

	// The second snapshot from now cannot have begun before the request.
	for range 2 {
		floodUntilSnapshots(t, c)
	}
	repeat("after a snapshot")

	local.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(bounded(t)))
	repeat("after a restart of all nodes")

	if reply := dial(t, c.Addrs()[0]).do("REQ", id, "DECR", "sold"); !isError(reply, "IDREUSED") {
		t.Errorf("another command under the same ID got %v", reply)
	}
}

func TestRequestBelowTheFloorExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Groups: 1, Replicas: 3, Retention: 3 * time.Second, ElectionTimeout: time.Second})
	conn := dial(t, c.Addrs()[0])
	used, unused := newID(), newID()
	ancient := outcome.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 2)
	term := conn.commit(used, "INCR", "sold").([]any)[2]

	// Once the term is closed, absence would otherwise mean not-applied.
	leader, _ := roles(t, c, "sold")
	must(t, leader.Restart())
	must(t, c.WaitReady(bounded(t)))
	conn = dial(t, c.Addrs()[0])
	eventually(t, "the floor has passed the IDs", func() bool {
		conn.commit(newID(), "SET", "clock", "tick")
		fates, _ := conn.do("FATE", "sold", "TERM", term, used, unused).([]any)
		return len(fates) == 2 && isError(fates[0], "EXPIRED") && isError(fates[1], "EXPIRED")
	})

	for _, n := range c.Nodes() {
		conn := dial(t, n.Addr)
		conn.commit(newID(), "SET", "clock", "tick") // so that this node has seen the floor too
		for _, id := range []outcome.ID{used, unused, ancient} {
			for _, args := range [][]any{
				{"REQ", id, "INCR", "sold"},
				{"REQ", id, "FAILFAST", "INCR", "sold"},
				{"REQ", id, "FAILFAST", "TERM", term, "INCR", "sold"},
				{"FATE", "sold", "TERM", term, id},
				{"CANCEL", "sold", id},
			} {
				reply := conn.do(args...)
				if fates, _ := reply.([]any); args[0] == "FATE" && len(fates) == 1 {
					reply = fates[0]
				}
				if !isError(reply, "EXPIRED") {
					t.Errorf("%s answers %v with %v", n.Name, args, reply)
				}
			}
		}
		if count := conn.served("GET", "sold"); count != "1" {
			t.Errorf("%s counts %v", n.Name, count)
		}
	}
}
