package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

var twoHistories = local.Config{Nodes: 5, Groups: 1, Grace: time.Second}

// withTwoHistories is forkHistory, and then starts n5.
func withTwoHistories(t *testing.T, writesOfN5 int, value string, times int) operator {
	o := operate(t, twoHistories)
	must(t, o.forkHistory(func() *local.Node { return o.Node("n5") }, writesOfN5, (*local.Node).Kill, value, times).Start())
	return o
}

// forkHistory puts four of five folders back to before an election, which is far outside the fault model.
// The chosen node has the writes of that term, and is away while the others write value so many times.
func (o operator) forkHistory(choose func() *local.Node, writes int, takeAway func(*local.Node), value string, times int) (holder *local.Node) {
	t := o.t
	start := func(nodes []*local.Node) {
		for _, n := range nodes {
			must(t, n.Start())
		}
		for _, n := range nodes {
			must(t, n.WaitReady(bounded(t)))
		}
	}
	write := func(n *local.Node, value string, times int) {
		c := dial(t, n.Addr)
		for range times {
			c.store("seat", value)
		}
	}
	local.Kill(o.Nodes()...)
	for _, n := range o.Nodes() {
		must(t, os.CopyFS(n.Data+".old", os.DirFS(n.Data)))
	}
	start(o.Nodes())
	holder = choose()
	others := slices.DeleteFunc(slices.Clone(o.Nodes()), func(n *local.Node) bool { return n == holder })
	local.Kill(others[2:]...) // so that nothing commits without n5
	write(holder, "ann", writes)
	takeAway(holder)
	local.Kill(others...)
	for _, n := range others {
		must(t, os.RemoveAll(n.Data))
		must(t, os.Rename(n.Data+".old", n.Data))
	}
	start(others)
	write(others[0], value, times)
	return holder
}

func (o operator) statusFailsForAnotherHistory() bool { return o.hasStoppedForItsHistory(o.Node("n5")) }

func (o operator) hasStoppedForItsHistory(n *local.Node) bool {
	said, err := o.Run(bounded(o.t), "status")
	return err != nil && strings.Contains(string(said), n.Name+" has stopped its replica of group 0: its history differs")
}

func TestAReplicaWithAnotherHistoryStopsAndItsProcessGoesOn(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string][2]int{"its log is shorter": {3, 50}, "its log is longer": {100, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := withTwoHistories(t, writes[0], "bob", writes[1])
			eventually(t, "status says that a replica has stopped", o.statusFailsForAnotherHistory)
			o.awaitListening(o.Nodes()...)
		})
	}
}

func TestAReplicaWithAnotherHistoryKeepsItThoughItIsFarBehind(t *testing.T) {
	t.Parallel()
	o := withTwoHistories(t, 3, strings.Repeat("b", 1<<19), 80)
	eventually(t, "status says that a replica has stopped", o.statusFailsForAnotherHistory)
}

// Nobody is up to tell it again.
func TestAStoppedReplicaStaysStoppedAfterARestart(t *testing.T) {
	t.Parallel()
	o := withTwoHistories(t, 3, "bob", 50)
	eventually(t, "the stop is stored", func() bool {
		_, err := os.Stat(filepath.Join(o.Node("n5").Data, "stopped-0"))
		return err == nil
	})
	o.cutPower(o.Node("n5"))
	if !o.statusFailsForAnotherHistory() {
		t.Error("the replica with the other history runs again")
	}
}

// It has the longest log, and has never been told that it differs.
func TestAReplicaWithAnotherHistoryWinsNoElection(t *testing.T) {
	t.Parallel()
	o := operate(t, twoHistories)
	odd := o.forkHistory(o.firstGroupsLeader, 300, (*local.Node).Kill, "bob", 20)
	o.cutPower(o.Nodes()...)
	o.expectOnlyStopAt(odd)
}

// It wakes in office.
func TestAPausedLeaderWithAnotherHistoryStopsNoOther(t *testing.T) {
	t.Parallel()
	o := operate(t, twoHistories)
	odd := o.forkHistory(o.firstGroupsLeader, 300, (*local.Node).Pause, "bob", 20)
	odd.Resume()
	o.expectOnlyStopAt(odd)
}

func (o operator) firstGroupsLeader() *local.Node { return o.Node(o.awaitLeaders().Groups[0].Leader) }

func (o operator) expectOnlyStopAt(odd *local.Node) {
	eventually(o.t, "status says that the replica has stopped", func() bool { return o.hasStoppedForItsHistory(odd) })
	for _, n := range o.Nodes() {
		same(o.t, dial(o.t, n.Addr).served("GET", "seat"), "bob")
		same(o.t, o.hasStoppedForItsHistory(n), n == odd)
	}
}

func TestAStoppedReplicaLetsItsNodeCutTheLog(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 2})
	n, seat, other := o.Node("n3"), keyIn(o.Cluster, 0), keyIn(o.Cluster, 1)
	dial(t, n.Addr).store(seat, "ann")
	must(t, n.Stop(bounded(t)))
	stop := filepath.Join(n.Data, "stopped-0")
	must(t, os.WriteFile(stop, nil, 0o600))
	segments, err := filepath.Glob(filepath.Join(n.Data, "log", "*.wal"))
	must(t, err)
	must(t, n.Start())
	eventually(t, "status says that a replica has stopped", func() bool { return o.hasStoppedForItsHistory(n) })

	c, reader, value := dial(t, o.Node("n1").Addr), dial(t, n.Addr), strings.Repeat("b", 1<<19)
	for written := 0; ; written += len(value) {
		if _, err := os.Stat(segments[0]); err != nil {
			break
		} else if written > 1<<30 {
			t.Fatal("the log is never cut")
		}
		c.store(other, value)
		reader.do("STRLEN", other) // so that n keeps up, and its log gets the entries
	}

	must(t, n.Stop(bounded(t)))
	must(t, os.Remove(stop))
	must(t, n.Start())
	must(t, n.WaitReady(bounded(t)))
}

// The volumes may only be unmounted. And the file would stop a new replica at some later start.
func TestAStopHoldsWithoutItsReplica(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1})
	n := o.Node("n3")
	must(t, n.Stop(bounded(t)))
	must(t, os.WriteFile(filepath.Join(n.Data, "stopped-0"), nil, 0o600))
	for _, volume := range []string{"log", "snapshots"} {
		must(t, os.RemoveAll(filepath.Join(n.Data, volume)))
	}
	must(t, n.Start())
	eventually(t, "status says that a replica has stopped", func() bool { return o.hasStoppedForItsHistory(n) })
}
