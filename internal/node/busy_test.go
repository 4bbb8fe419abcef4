package node

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Busy nodes hold writes and forwards back, and put acknowledgements and checks in the data lane.
func TestBusyNodesKeepWritesInOrderAcrossTheLossOfTheLeader(t *testing.T) {
	nodes, stop := startNodes(t, 3, 3)
	for _, n := range nodes {
		n.sender.between(func() { n.pacer.stretcher.budget = -1 }) // so any load is too much
	}
	total := 0
	sell := func() {
		total += incrementInTurns(t, nodes)
		for _, n := range nodes {
			if got := get(t, n); got != strconv.Itoa(total) {
				t.Fatalf("read %s after %d writes", got, total)
			}
		}
	}
	for _, n := range nodes {
		for !n.Replicas()[0].Trusted || n.pacer.writePeriod() == 0 || len(n.sharedLanes.nodes()) == 0 {
			sell()
		}
	}
	sell()
	leader := nodes[0].Replicas()[0].Leader
	for ; leader == 0; leader = nodes[0].Replicas()[0].Leader {
		sell()
	}
	stop[leader-1]()
	nodes = slices.Delete(nodes, int(leader-1), int(leader))
	sell()
}

// incrementInTurns has each node take writes over several periods, checks that they took effect in order, and returns their number.
func incrementInTurns(t *testing.T, nodes []*Node) int {
	const each = 60
	write := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("k"), N: 1})
	var sent []*request.Request
	var done []waiter
	for range each {
		for _, n := range nodes {
			done = append(done, make(waiter))
			sent = append(sent, &request.Request{Kind: request.Write, Write: write, Owner: done[len(sent)]})
			n.Submit(sent[len(sent)-1:])
		}
		time.Sleep(time.Millisecond)
	}
	for i, req := range sent {
		<-done[i]
		if req.Outcome.Status != outcome.Committed {
			t.Fatalf("write %d: %+v", i, req.Outcome)
		}
		if before := i - len(nodes); before >= 0 && sent[before].Outcome.Result.N >= req.Outcome.Result.N {
			t.Fatalf("write %d gave %d, and the one before it at that node %d", i, req.Outcome.Result.N, sent[before].Outcome.Result.N)
		}
	}
	return len(sent)
}
