package e2e

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestNodeWithoutReplicaServes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 7, Groups: 1, Replicas: 3, ElectionTimeout: time.Second})
	m, err := c.Status(bounded(t))
	must(t, err)
	spare := m.Nodes[slices.IndexFunc(m.Nodes, func(n cluster.Node) bool {
		_, data := m.Groups[0].Members.On(n.ID)
		_, placement := m.Placement.Members.On(n.ID)
		return !data && !placement
	})]
	conn := dial(t, spare.Addr)

	conn.expect("OK", "SET", "seat", "token", "NX")
	conn.expect("token", "GET", "seat")
	id, unsent := newID(), newID()
	sold := conn.commit(id, "SET", "seat", "sold", "IFEQ", "token")

	leader, _ := roles(t, c, "seat")
	leader.Kill()
	fates := conn.do("FATE", "seat", "TERM", sold.([]any)[2], id)
	if !reflect.DeepEqual(fates, []any{sold}) {
		t.Errorf("the write got %v, and its fate is %v", sold, fates)
	}
	if reply := conn.do("CANCEL", "seat", unsent); verdictOf(reply) != "not-applied" {
		t.Errorf("cancelling a request that was never sent gave %v", reply)
	}
	if value := conn.served("GET", "seat"); value != "sold" {
		t.Errorf("after a leader change, the seat is %v", value)
	}
	conn.expect(1, "DEL", "seat")
}

func TestRemovedNodeAnswersUntilItStops(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 1, ElectionTimeout: 500 * time.Millisecond})
	spare := o.add()
	conn := dial(t, spare.Addr)
	conn.commit(newID(), "INCR", "sold")

	o.run("remove", spare.Name)
	sold := 1
	for ctx := bounded(t); ; must(t, ctx.Err()) {
		conn.send("REQ", newID(), "INCR", "sold")
		if conn.flush() != nil {
			break
		}
		reply, err := conn.receive()
		if err != nil {
			break
		}
		// A write may arrive between the start of the stop and the close of its connection.
		if isError(reply, "NOTREADY this node is stopping,") && strings.Contains(textOf(t, spare.Log), "msg=stopping") {
			same(t, dial(t, o.Addrs()[0]).served("GET", "sold"), sold)
			break
		}
		if verdictOf(reply) != "committed" {
			t.Fatalf("a node that is being removed said %v", reply)
		}
		sold++
	}
	eventually(t, "the removed node stops", func() bool { return spare.State() == local.Down })
}
