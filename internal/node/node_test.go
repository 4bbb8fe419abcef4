package node

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// startNodes runs a cluster in this process. The first `replicas` nodes hold its one data group.
func startNodes(t *testing.T, count, replicas int) (nodes []*Node, stop []func()) {
	return startNodesOn(t, slices.Repeat([]vfs.FS{vfs.OS{}}, count), replicas, t.Output())
}

// startNodesOn is startNodes with a node for each of disks.
func startNodesOn(t *testing.T, disks []vfs.FS, replicas int, logTo io.Writer) (nodes []*Node, stop []func()) {
	return startGroups(t, 1, disks, replicas, logTo)
}

// startGroups is startNodesOn with so many data groups.
func startGroups(t *testing.T, groups int, disks []vfs.FS, replicas int, logTo io.Writer) (nodes []*Node, stop []func()) {
	log := slog.New(slog.NewTextHandler(logTo, nil))
	m := &cluster.Map{Cluster: "test", Version: 1, Replicas: replicas}
	var ids []cluster.NodeID
	var transports []*transport.Transport
	for id := range cluster.NodeID(len(disks)) {
		tr, err := transport.Listen(transport.Config{Listen: "127.0.0.1:0", Logger: log})
		if err != nil {
			t.Fatal(err)
		}
		ids, transports = append(ids, id+1), append(transports, tr)
		m.Nodes = append(m.Nodes, cluster.Node{ID: id + 1, Peer: tr.Addr()})
	}
	m.Placement.Members = cluster.Founders(ids[:replicas])
	m.Groups = slices.Repeat([]cluster.Group{m.Placement}, groups)

	for i, tr := range transports {
		st, _, err := store.Open(t.TempDir(), store.Options{FS: disks[i], Logger: log})
		if err != nil {
			t.Fatal(err)
		}
		saved, err := Found(st, m, m.GroupIDs(), ids[i], kv.Heap)
		if err != nil {
			t.Fatal(err)
		}
		n := Start(Config{Self: ids[i], ElectionTimeout: time.Second, Logger: log}, m, st, saved, tr)
		nodes, stop = append(nodes, n), append(stop, func() { n.Close(); tr.Close(); st.Close() })
		t.Cleanup(stop[i])
	}
	return nodes, stop
}

func increment(t *testing.T, n *Node) int64 {
	t.Helper()
	write := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("k"), N: 1})
	req := request.Request{Kind: request.Write, Write: write}
	if err := n.Do(t.Context(), &req); err != nil || req.Outcome.Status != outcome.Committed {
		t.Fatalf("write: %+v, %v", req.Outcome, err)
	}
	return req.Outcome.Result.N
}

func get(t *testing.T, n *Node) string {
	t.Helper()
	req := request.Request{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("k"))}
	if err := n.Do(t.Context(), &req); err != nil || req.Refused {
		t.Fatalf("read: refused %v, %v", req.Refused, err)
	}
	return string(slices.Collect(req.Items.All())[0].Value)
}

func TestEveryNodeServesAcrossTheLossOfTheLeader(t *testing.T) {
	nodes, stop := startNodes(t, 4, 3)
	for _, n := range nodes {
		increment(t, n)
	}
	for _, n := range nodes[:3] {
		for !n.Replicas()[0].Trusted {
			get(t, n)
		}
	}

	leader := int(nodes[0].Replicas()[0].Leader - 1)
	stop[leader]()
	nodes = slices.Delete(nodes, leader, leader+1)
	for i, n := range nodes {
		if got := increment(t, n); got != int64(5+i) {
			t.Errorf("write %d gave %d", 5+i, got)
		}
	}
	for _, n := range nodes {
		if got := get(t, n); got != "7" {
			t.Errorf("read %q, want 7", got)
		}
	}
}

func TestALoneNodeServesUntilClosed(t *testing.T) {
	nodes, stop := startNodes(t, 1, 1)
	if increment(t, nodes[0]); get(t, nodes[0]) != "1" {
		t.Error("the write is not visible")
	}
	stop[0]()
	req := request.Request{Kind: request.Read}
	if err := nodes[0].Do(t.Context(), &req); err != nil || !req.Refused {
		t.Errorf("a closed node gave refused = %v, %v", req.Refused, err)
	}
}

// The status page's lookup asks every group, and a reader may hang up at once, again and again.
func TestAQuestionThatNobodyWaitsForIsWithdrawn(t *testing.T) {
	n := &Node{inbox: newInbox(1, func(int) {})} // whose shard does not run
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	n.Do(gone, &request.Request{Kind: request.Fate, Term: request.EndlessTerm})
	n.Do(gone, &request.Request{Kind: request.Write})
	got := n.inbox.mail[0].requests
	if len(got) != 3 || got[1].Kind != request.Withdraw || got[1].Source != got[0].Source || got[2].Source == got[0].Source {
		t.Errorf("of the %d requests submitted, none withdraws the question alone", len(got))
	}
}

func TestEveryTurnKnowsTheMachinesBootAndTheTimeSince(t *testing.T) {
	nodes, stop := startNodes(t, 1, 1)
	increment(t, nodes[0])
	before := uptime.Millis()
	increment(t, nodes[0])
	stop[0]()
	now := nodes[0].shards[0].world.Now
	if now.Boot != uptime.Boot() || now.Uptime < before || now.Uptime > uptime.Millis() {
		t.Errorf("the last turn had boot %d and uptime %d, want %d and at least %d", now.Boot, now.Uptime, uptime.Boot(), before)
	}
}
