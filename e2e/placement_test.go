package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestJoinRebalanceDrainRemove(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 8})
	writes := o.tally()
	o.add()
	start := o.awaitSettled()

	planned := jsonLines[server.Move](t, o.run("rebalance", "--dry-run", "--json"))
	if s := o.status(); len(planned) != 6 || slices.ContainsFunc(s.Groups, func(g server.GroupStatus) bool { return slices.Contains(g.Intended, "n4") }) {
		t.Fatalf("the dry run planned %v, and left %+v", planned, s)
	}
	changes := jsonLines[server.Change](t, o.run("rebalance", "--json"))
	even := o.awaitSettled()
	checkChanges(t, start, even, changes)
	for _, n := range even.Nodes {
		if n.Replicas != 6 {
			t.Errorf("%s has %d replicas", n.Name, n.Replicas)
		}
	}

	o.refuses("verdict drain n2", "remove", "n2")
	changes = jsonLines[server.Change](t, o.run("drain", "n2", "--json"))
	checkChanges(t, even, o.awaitSettled(), changes)
	writes.advance()

	o.run("remove", "n2")
	n2 := o.Node("n2")
	for range 2 { // it stops, and does not start again
		eventually(t, "the removed node stops", func() bool { return n2.State() == local.Down })
		if !strings.Contains(n2.Tail(1), "has been removed") {
			t.Fatal(n2.Tail(5))
		}
		must(t, n2.Start())
	}
	must(t, n2.Wipe())
	must(t, n2.Start())
	must(t, n2.WaitReady(bounded(t)))
	if again := o.status().Nodes[3]; again.Name != "n2" || again.ID != 5 || again.Replicas != 0 {
		t.Errorf("came back empty as %+v", again)
	}
	writes.advance()
}

func TestUnsafeOrdersChangeNothing(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{})
	before := o.awaitSettled()
	o.refuses("too few nodes", "drain", "n2")
	o.refuses(`no node is named "n9"`, "drain", "n9")
	o.refuses("--group or --all", "move")
	o.refuses("no group 4", "move", "--group", "4")
	o.refuses("a group's number", "move", "--group", "x")
	o.refuses("already has a replica", "move", "--group", "0", "--from", "n1", "--to", "n2")
	o.refuses("nothing to recover", "recover", "--yes")
	o.refuses("is healthy", "recover", "--yes", "--group", "placement")
	after := o.status()
	if checkChanges(t, before, after, nil); after.Version != before.Version {
		t.Errorf("the map went from version %d to %d", before.Version, after.Version)
	}
}

// The victims are, in turn, the controller, the target of the moves, and the node
// that the command was sent to. Each leads its share of the groups.
func TestAllGroupsMoveAtOnceWhileNodesDie(t *testing.T) {
	heavy(t)
	o := operate(t, local.Config{Nodes: 5, Groups: 64})
	writes := o.tally()
	target := o.add()
	before := o.awaitSettled()

	var out []byte
	done := make(chan error, 1)
	go func() {
		var err error
		out, err = o.Run(bounded(t), "move", "--all", "--to", target.Name, "--json")
		done <- err
	}()
	for _, victim := range []*local.Node{o.Node(before.Placement.Leader), target, o.Node("n1")} {
		last := o.awaitLeaders()
		eventually(t, "the moves get further", func() bool {
			s := o.status()
			return len(done) > 0 || !slices.EqualFunc(s.Groups, last.Groups, func(a, b server.GroupStatus) bool { return a.Epoch == b.Epoch })
		})
		victim.Kill()
		writes.advance()
		must(t, victim.Start())
		must(t, victim.WaitReady(bounded(t)))
	}
	must(t, <-done)

	after := o.awaitSettled()
	checkChanges(t, before, after, jsonLines[server.Change](t, out))
	if n := after.Nodes[5].Replicas; n != 64 {
		t.Errorf("%d groups moved", n)
	}
	writes.advance()
}

func TestChangeThroughAnyNodeHasOneOutcome(t *testing.T) {
	o := operate(t, local.Config{Groups: 1})
	spare := o.add()
	o.run("pause")
	o.refuses("placement is paused", "drain", "n2")
	before := o.awaitSettled()

	var changes []server.Change
	change := func(op, node, want string) {
		t.Helper()
		arg, _ := json.Marshal(server.ChangeRequest{Op: op, Node: node, ID: newID()})
		var answers []server.Change
		for _, via := range slices.Backward(o.Nodes()) {
			answers = append(answers, jsonLines[server.Change](t, fmt.Append(nil, dial(t, via.Addr).do("VERDICT", "change", string(arg))))...)
			if c := answers[len(answers)-1]; c.Outcome+" "+c.Reason != want || !reflect.DeepEqual(c, answers[0]) {
				t.Fatalf("%s %s: got %+v, want %q", op, node, answers, want)
			}
		}
		changes = append(changes, answers[0])
	}
	change("promote", spare.Name, "not-applied change-invalid")
	change("remove", before.Groups[0].Leader, "not-applied change-unsafe")
	change("add-learner", spare.Name, "committed ")
	change("add-learner", spare.Name, "not-applied change-invalid")
	checkChanges(t, before, o.status(), changes)

	o.run("pause", "--undo")
	o.awaitSettled() // the learner was not intended
}

func TestDeadNodeIsReplacedAndReturnsHarmlessly(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{ServeFlags: []string{"--replace-after", "1s"}})
	writes := o.tally()
	o.add()
	dead := o.Node("n3")
	dead.Kill()
	replaced := o.await("the spare has taken over", func(g server.GroupStatus) bool {
		return g.Leader != "" && slices.Equal(g.Voters, []string{"n1", "n2", "n4"})
	})

	floor := writes.counts[0].Load()
	must(t, dead.Start())
	must(t, dead.WaitReady(bounded(t)))
	eventually(t, "the node that was replaced serves reads", func() bool {
		reply := dial(t, dead.Addr).do("GET", keyIn(o.Cluster, 0))
		var n int64
		if _, err := fmt.Sscan(fmt.Sprint(reply), &n); !isError(reply, "REFUSED") && (err != nil || n < floor) {
			t.Fatalf("read %v after %d was committed", reply, floor)
		}
		return !isError(reply, "REFUSED")
	})
	checkChanges(t, replaced, o.status(), nil)
	writes.advance()
}

func TestLeadersReturnToBalance(t *testing.T) {
	o := operate(t, local.Config{Groups: 12})
	o.Node("n2").Kill()
	o.awaitLeaders()
	must(t, o.Node("n2").Start())
	eventually(t, "each node leads four groups", func() bool {
		return !slices.ContainsFunc(o.status().Nodes, func(n server.NodeStatus) bool { return n.Leaders != 4 })
	})
}

func TestDataFlowsWhilePlacementIsDown(t *testing.T) {
	o := operate(t, local.Config{Nodes: 6, Groups: 1, Replicas: 3})
	s := o.awaitSettled()
	if slices.ContainsFunc(s.Placement.Voters, func(n string) bool { return slices.Contains(s.Groups[0].Voters, n) }) {
		t.Fatalf("the test needs the two groups apart: %+v", s)
	}
	writes := o.tally()
	for _, name := range s.Placement.Voters {
		o.Node(name).Kill()
	}
	writes.advance()
	if s := o.status(); s.Placement.Leader != "" || s.Groups[0].Leader == "" {
		t.Errorf("status: %+v", s)
	}
	o.refuses("placement group", "rebalance")

	wiped := o.Node(s.Groups[0].Leader)
	must(t, wiped.Wipe())
	must(t, wiped.Start())
	awaitToldToWaitFor(t, wiped.Admin, "the placement group")
	dial(t, o.Node(s.Groups[0].Voters[(slices.Index(s.Groups[0].Voters, wiped.Name)+1)%3]).Addr).commit(newID(), "SET", "seat", "ann")

	for _, name := range s.Placement.Voters {
		must(t, o.Node(name).Start())
	}
	must(t, wiped.WaitReady(bounded(t)))
	eventually(t, "placement is back", func() bool { return o.status().Placement.Leader != "" })
	o.Node(s.Groups[0].Voters[(slices.Index(s.Groups[0].Voters, wiped.Name)+1)%3]).Kill()
	writes.advance() // with the wiped node's vote
}

func TestRecoverAfterAMajorityIsLost(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Grace: time.Second})
	key, id := keyIn(o.Cluster, 0), newID()
	dial(t, o.Node("n1").Addr).store(key, "kept")
	for _, n := range o.Nodes() { // so each knows that it is committed
		dial(t, n.Addr).expect("kept", "GET", key)
	}
	o.run("pause")
	o.run("pause", "--undo")
	lost := o.Nodes()[2:]
	o.setPlacementApart()
	before := o.awaitSettled()

	o.loseDataGroups(lost...)
	o.refuses("lost for good", "recover")
	o.refuses("--accept-data-loss", "recover", "--yes")
	checkChanges(t, before, o.status(), nil)
	recoveries := jsonLines[server.Recovery](t, o.run("recover", "--yes", "--accept-data-loss", o.gone(), "--json"))
	if len(recoveries) != 4 {
		t.Fatalf("recovered %+v", recoveries)
	}
	o.await("five nodes that are up vote", func(g server.GroupStatus) bool { return g.Leader != "" && len(g.Voters) == 5 && len(g.Down) == 0 })

	// One returns with its superseded replicas, one is empty, and one is gone for good.
	must(t, lost[0].Start())
	must(t, lost[1].Wipe())
	must(t, lost[1].Start())
	o.add()
	must(t, lost[0].WaitReady(bounded(t)))
	must(t, lost[1].WaitReady(bounded(t)))
	o.run("drain", lost[2].Name)
	if after := o.awaitSettled(); after.Version <= before.Version || after.Groups[0].Term <= before.Groups[0].Term {
		t.Errorf("from %+v to %+v", before, after)
	}
	for _, n := range o.Running() {
		c := dial(t, n.Addr)
		c.expect("kept", "GET", key)
		if reply := c.do("CANCEL", key, id); !isError(reply, "EXPIRED") {
			t.Errorf("an ID from before the recovery got %v", reply)
		}
	}
	// For a minute, an ID dated by a client's clock could be from the lost history.
	gateway, err := client.Dial(bounded(t), o.Addrs(), client.Options{Timeout: testTimeout, Patient: true})
	must(t, err)
	defer gateway.Close()
	for g := range cluster.GroupID(4) {
		counter := "{" + keyIn(o.Cluster, g) + "}gateway"
		write := gateway.Incr(t.Context(), counter, 1)
		item, err := gateway.Get(t.Context(), counter)
		committed := write.Status == client.Committed
		if err != nil || item.Found != committed || !committed && !errors.Is(write.Err, client.ErrExpired) {
			t.Errorf("the Go client wrote %v, and read %+v, %v", write, item, err)
		}
	}
	// IDs that the nodes make are good at once.
	for i, n := range o.Running() {
		c := dial(t, n.Addr)
		for g := range cluster.GroupID(4) {
			counter := "{" + keyIn(o.Cluster, g) + "}n"
			c.expect(i+1, "INCR", counter)
			c.expect(i+1, "GET", counter)
		}
	}
}

func TestRecoverRightAfterTheLossMissesNoGroup(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{})
	o.setPlacementApart()
	local.Kill(o.Nodes()[1:3]...)
	same(t, len(jsonLines[server.Recovery](t, o.run("recover", "--yes", "--accept-data-loss", o.gone(), "--json"))), 4)
}
