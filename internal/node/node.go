// Package node runs the core on real clocks, disks and sockets.
//
// A node divides the groups among a few loops. Each loop is one goroutine with
// a [host.Host] of its own, so the core needs no locks. All loops share the
// node's log and its connections.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/disk"
	"github.com/tallyhoe/verdict/internal/kv"
	"github.com/tallyhoe/verdict/internal/request"
	"github.com/tallyhoe/verdict/internal/store"
	"github.com/tallyhoe/verdict/internal/transport"
)

// Defaults for the Config fields of the same names.
const (
	DefaultElectionTimeout = 200 * time.Millisecond
	DefaultGrace           = 5 * time.Second
	DefaultRetention       = 5 * time.Minute
)

// Config configures a Node. All but Self have defaults.
type Config struct {
	Self            cluster.NodeID
	ElectionTimeout time.Duration
	Grace           time.Duration // how long a cold start waits for every voter
	Retention       time.Duration // how long outcomes are remembered
	MemoryLimit     int64         // bytes of keys, values and outcomes; 0 for no limit
	Memory          kv.Memory
	Loops           int // at most 64
	Logger          *slog.Logger
}

// A Node is safe for use by several goroutines.
type Node struct {
	cfg   Config
	store *store.Store
	peers *transport.Transport
	loops []*loop
	atlas atlas

	retiring atomic.Bool
	running  sync.WaitGroup
}

// Found plants self's replicas of a new cluster. Only a founding may: a node
// that finds its disk empty later must not take that for a group's beginning.
func Found(st *store.Store, m *cluster.Map, self cluster.NodeID, mem kv.Memory) (replicas []store.Replica, err error) {
	for _, g := range m.GroupIDs() {
		members := m.Group(g).Members
		member, ok := members.On(self)
		if !ok {
			continue
		}
		meta := disk.SnapshotMeta{Group: g, Replica: member.Replica, Term: 1, Index: members.Epoch, Members: members}
		r, err := st.Plant(meta, kv.New(g, mem, randomSeed()))
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, r)
	}
	return replicas, nil
}

// Start runs the replicas that st holds, and any others that m gives this node.
func Start(cfg Config, m *cluster.Map, st *store.Store, saved []store.Replica, tr *transport.Transport) *Node {
	cfg.ElectionTimeout = cmp.Or(cfg.ElectionTimeout, DefaultElectionTimeout)
	cfg.Grace = cmp.Or(cfg.Grace, DefaultGrace)
	cfg.Retention = cmp.Or(cfg.Retention, DefaultRetention)
	cfg.Memory = cmp.Or(cfg.Memory, kv.Heap)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.Loops = cmp.Or(cfg.Loops, min(max(runtime.GOMAXPROCS(0)/2, 1), 4, len(m.Groups)))

	n := &Node{cfg: cfg, store: st, peers: tr, loops: make([]*loop, cfg.Loops)}
	n.atlas.set(m)
	groups := make([][]cluster.GroupID, cfg.Loops)
	for _, g := range m.GroupIDs() {
		groups[n.shard(g)] = append(groups[n.shard(g)], g)
	}
	for i := range n.loops {
		n.loops[i] = newLoop(n, groups[i])
	}
	for _, r := range saved {
		n.loopOf(r.Group).host.Start(r.Saved, r.KV)
	}

	tr.SetPeers(peerAddrs(m))
	st.Notify(n.diskMoved)
	for _, l := range n.loops {
		l.host.SetMap(m)
		n.running.Go(l.run)
	}
	tr.Join(m.Cluster, cfg.Self, receiver{n})
	return n
}

func (n *Node) shard(g cluster.GroupID) int    { return int(g) % len(n.loops) }
func (n *Node) loopOf(g cluster.GroupID) *loop { return n.loops[n.shard(g)] }

func (n *Node) diskMoved() {
	for _, l := range n.loops {
		l.diskMoved()
	}
}

// Submit hands over requests. Its callers must bound how many they have outstanding.
func (n *Node) Submit(reqs []*request.Request) {
	// Once a loop has a request it may finish it, so look at them all first.
	shards, used := make([]uint8, 0, 256), uint64(0)
	for _, r := range reqs {
		shard := n.shard(r.Group)
		shards, used = append(shards, uint8(shard)), used|1<<shard
	}
	for shard, l := range n.loops {
		if used&(1<<shard) != 0 {
			l.inbox.submit(reqs, func(i int) bool { return int(shards[i]) == shard })
		}
	}
}

// Do submits one request and waits for its answer. If ctx ends first, the
// request may still take effect.
func (n *Node) Do(ctx context.Context, r *request.Request) error {
	own, done := *r, make(waiter)
	own.Owner, own.Items = done, nil
	n.Submit([]*request.Request{&own})
	select {
	case <-done:
		own.Owner = r.Owner
		*r = own
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type waiter chan struct{}

func (w waiter) Finished(*request.Request) { close(w) }

// Close stops the node. Requests that it still holds are answered unknown, so a
// graceful stop lets them finish first.
func (n *Node) Close() {
	for _, l := range n.loops {
		l.inbox.close()
	}
	n.running.Wait()
}
