package e2e

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// These tests take the brief at its word, where the guarantees make an exception.
// Their names, E2 and so on, are those of audit/PROMISES.md.

func TestAPlainWriteGetsRedissReplyAndREQAddsThePosition(t *testing.T) {
	t.Parallel()
	untimed(t)
	conn := dial(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, Replicas: 1}).Addrs()[0])
	conn.expect("OK", "SET", "seat", "ann")
	reply := conn.commit(newID(), "SET", "seat", "bob").([]any)
	if term, index := reply[2].(int64), reply[3].(int64); term == 0 || index == 0 || resultOf(reply) != "OK" {
		t.Errorf("the answer is %v", reply)
	}
}

func TestNotAppliedIsTrueOfTheAttemptThoughTheCallerVouchedWrongly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Groups: 1, Replicas: 3})
	id := newID()
	first := dial(t, c.Addrs()[0]).commit(id, "INCR", "sold")
	term := first.([]any)[2].(int64)

	// No node knows a leader for this term, and one of them has no outcome table to look in.
	for _, addr := range c.Addrs() {
		conn := dial(t, addr)
		same(t, verdictOf(conn.do("REQ", id, "FAILFAST", "TERM", term+100, "INCR", "sold")), "not-applied")
		same(t, conn.commit(id, "INCR", "sold"), first)
		same(t, conn.served("GET", "sold"), 1)
	}
}

func TestAnotherNodeGivesAFrozenNodesVerdict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1, Replicas: 3})
	leader, others := roles(t, c, "sold")
	conn := dial(t, leader.Addr)
	conn.commit(newID(), "INCR", "sold")
	leader.Pause()
	defer leader.Resume()
	id := newID()
	conn.send("REQ", id, "INCR", "sold")
	must(t, conn.flush())
	other := dial(t, others[0].Addr)
	other.commit(newID(), "INCR", "sold") // so there is a new leader
	verdict := other.commit(id, "INCR", "sold")

	leader.Resume()
	late, err := conn.receive()
	must(t, err)
	same(t, late, verdict)
	same(t, other.served("GET", "sold"), 3)
}

func TestOneIDIsAppliedOnceInEachGroup(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 2, Replicas: 1})
	conn := dial(t, c.Addrs()[0])
	groupOf := func(key string) any { return conn.do("LOCATE", key).([]any)[0] }
	other := "seat"
	for i := 0; groupOf(other) == groupOf("sold"); i++ {
		other = fmt.Sprint("seat", i)
	}
	id := newID()
	for _, key := range []string{"sold", other} {
		same(t, conn.commit(id, "INCR", key), conn.commit(id, "INCR", key))
		same(t, isError(conn.do("REQ", id, "DECR", key), "IDREUSED"), true)
		same(t, conn.served("GET", key), 1)
	}
}

func TestTheVersionOfAnAbsentKeyFailsOnceItHasBeenWritten(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, Replicas: 1})
	conn := dial(t, c.Addrs()[0])
	version := conn.served("GETV", "seat").([]any)[1]
	conn.commit(newID(), "SET", "seat", "ann")
	conn.commit(newID(), "DEL", "seat")
	if resultOf(conn.commit(newID(), "TXN", "IF", "seat", "VERSION", version, "THEN", "SET", "seat", "bob")) != int64(0) {
		t.Error("the test still holds")
	}

	cl := dialClient(t, c, client.Options{})
	absent, err := cl.GetV(bounded(t), "seat")
	must(t, err)
	for _, wins := range []bool{true, false} {
		same(t, cl.Txn(bounded(t), []client.Condition{client.Version("seat", absent.Version)}, []client.Effect{client.Put("seat", "cy", 0), client.Delete("seat")}).Won(), wins)
	}
}
