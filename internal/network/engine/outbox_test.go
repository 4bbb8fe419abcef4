package engine

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// Nothing is really sent, and the time is made up.
func TestAClientTellsASaturatedNodeItsDemandAndHeedsItsReport(t *testing.T) {
	for name, c := range map[string]struct {
		push            []int64
		tells, refusing bool
	}{
		"idle":        {[]int64{1, 125, 100, 0, 0, 0}, false, false},
		"saturated":   {[]int64{1, 35, 100, 90, 0, 0}, true, false},
		"overloaded":  {[]int64{1, 35, 100, 90, 0, 1}, true, true},
		"of 1b9dac7c": {[]int64{1, 35}, true, false},
	} {
		const now = time.Hour
		client := &Client{opts: Options{MaxPending: 10}, groups: make([]*group, 1)}
		client.directory.Store(new(directory))
		n := &node{client: client, id: 1, conns: make([]atomic.Pointer[conn], 1), express: new(node)}
		var push resp.Reply
		for _, number := range c.push {
			push = resp.AppendInt(push, number)
		}
		(&receiver{client: client, node: n}).hearCredit(push)

		g := newGroup(client, 0, cluster.Founders([]cluster.NodeID{1}))
		g.logic.SetElectionTimeout(200 * time.Millisecond)
		g.logic.Leader(now, 1, 3, 1)
		r := g.logic.NewRequest()
		r.Kind = settle.Read
		ticket := g.logic.Submit(now, r)
		ticket.Node = 1
		g.logic.Served(now+time.Millisecond, ticket)

		connection := &conn{node: n, flushing: true}
		connection.quietSince.Store(1)
		connection.tellDemand(now)
		tells, refusing := bytes.Contains(connection.out, []byte("DEMAND")), g.logic.FlowState(now).Refusing
		if tells != c.tells || refusing != c.refusing {
			t.Errorf("a node that is %s: told %v, refusing %v", name, tells, refusing)
		}
	}
}
