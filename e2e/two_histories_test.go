package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// withTwoHistories puts four of five folders back to before an election, which is far outside the fault model.
// n5 has the writes of that term, and starts once the others have written value so many times.
func withTwoHistories(t *testing.T, writesOfN5 int, value string, times int) operator {
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second})
	others, holder := o.Nodes()[:4], o.Node("n5")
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
	for _, n := range others {
		must(t, os.CopyFS(n.Data+".old", os.DirFS(n.Data)))
	}
	start(o.Nodes())
	local.Kill(others[2:]...) // so that nothing commits without n5
	write(holder, "ann", writesOfN5)
	local.Kill(o.Nodes()...)
	for _, n := range others {
		must(t, os.RemoveAll(n.Data))
		must(t, os.Rename(n.Data+".old", n.Data))
	}
	start(others)
	write(others[0], value, times)
	must(t, holder.Start())
	return o
}

func (o operator) statusFailsForAnotherHistory() bool {
	said, err := o.Run(bounded(o.t), "status")
	return err != nil && strings.Contains(string(said), "has stopped its replica of group 0: its history differs")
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
	bug := mark.OpenBugAtTimes(t, "consensus-1", "has rejoined")
	o := withTwoHistories(t, 3, strings.Repeat("b", 1<<19), 80)
	eventually(t, "n5 stops its replica, or rejoins", func() bool {
		var status server.Status
		said, _ := o.Run(bounded(t), "status", "--json") // it fails if n5 has stopped its replica of the placement group
		whole := json.Unmarshal(said, &status) == nil && status.Groups[0].Leader != "" && len(status.Groups[0].Lagging) == 0
		return whole || o.statusFailsForAnotherHistory()
	})
	if !o.statusFailsForAnotherHistory() {
		bug.Error("the replica with the other history has rejoined")
	}
}

// Nobody is up to tell it again.
func TestAStoppedReplicaStaysStoppedAfterARestart(t *testing.T) {
	t.Parallel()
	bug := mark.OpenBug(t, "fences-4", "runs again")
	o := withTwoHistories(t, 3, "bob", 50)
	eventually(t, "status says that a replica has stopped", o.statusFailsForAnotherHistory)
	o.cutPower(o.Node("n5"))
	if !o.statusFailsForAnotherHistory() {
		bug.Error("the replica with the other history runs again")
	}
}
