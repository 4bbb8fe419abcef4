package engine

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// newPushedNode returns the receiver of node 2, for a client whose one group is led by node 1 in term 3.
func newPushedNode() (*receiver, *group) {
	c := &Client{groups: make([]*group, 1)}
	c.directory.Store(&directory{settings: cluster.DefaultSettings()})
	g := newGroup(c, 0, cluster.Founders([]cluster.NodeID{1, 2, 3}))
	g.logic.SetElectionTimeout(c.electionTimeout())
	c.groups[0] = g
	g.hearLeader(1, 3, 1)
	return &receiver{client: c, node: &node{client: c, id: 2, locator: newLocator()}, now: time.Hour}, g
}

func TestPushesStandForAnswersToLocate(t *testing.T) {
	rc, g := newPushedNode()
	for _, step := range []struct {
		kind         string
		term, leader int64
		known        bool
	}{
		{"leaders", 2, 3, false}, // the client has heard otherwise
		{"leaders", 3, 1, true},
		{"leader", 3, 0, true},
		{"leader", 4, 3, true},
		{"leader", 5, 9, false}, // the group has moved
	} {
		push := resp.AppendInt(resp.AppendBulk(nil, step.kind), 0)
		rc.push(resp.AppendInt(resp.AppendInt(push, step.term), step.leader))
		answer, known := rc.node.locator.answers[g]
		if known != step.known || known && answer != (location{2, cluster.NodeID(step.leader), uint64(step.term)}) {
			t.Errorf("after %+v, the answer is %+v", step, answer)
		}
	}
}

func TestASignOfLifeHoldsForATimeoutUnlessANodeFails(t *testing.T) {
	const ms = time.Millisecond
	rc, _ := newPushedNode()
	n, heard := rc.node, rc.now
	n.heard.Store(int64(heard))
	if !n.seemsAlive(heard+100*ms) || n.seemsAlive(heard+300*ms) {
		t.Error("it does not hold for one timeout")
	}
	rc.client.nodeFailed.Store(int64(heard + 50*ms))
	if n.seemsAlive(heard + 100*ms) {
		t.Error("it outlasts a failure, which may be the client's own")
	}
	rc.now = heard + 60*ms
	if rc.push(resp.AppendBulk(nil, "avoid")); !n.seemsAlive(heard + 100*ms) {
		t.Error("the push that tells of a failure is no sign of life")
	}
}
