// Package node runs the core on real clocks, disks and sockets.
//
// A node divides the groups among shards, each a [host.Host] that one goroutine
// works on at a time, so the core needs no locks. One loop takes all the shards
// through their turns together, and calls in more threads as the load rises.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// Defaults for the Config fields of the same names.
const (
	DefaultElectionTimeout = 200 * time.Millisecond
	DefaultGrace           = 5 * time.Second
	DefaultRetention       = 5 * time.Minute
)

const (
	maxHands      = 4 // threads at work on the shards
	shardsPerHand = 4 // so that uneven shards still divide evenly

	logTail = 4 << 20
)

// Config configures a Node. All but Self have defaults. The three durations count
// only while the map has no settings.
type Config struct {
	Self            cluster.NodeID
	Incarnation     uint64 // of the data folder
	ElectionTimeout time.Duration
	Grace           time.Duration // how long a cold start waits for every voter
	Retention       time.Duration // how long outcomes are remembered
	MemoryLimit     int64         // see [room.Limits]; 0 for no limit
	Memory          kv.Memory
	Logger          *slog.Logger
	Watch           *arrival.Watch // of the process's pauses and cuts

	MinElectionTimeout time.Duration // lengthens the timeout of the map's settings

	Plan      room.Plan    // of the process's memory; 0 for none
	Allocated func() int64 // the bytes that Memory has lent; needed with a Plan

	Frozen []cluster.GroupID // see [Node.Freeze]
}

// A Node is safe for use by several goroutines.
type Node struct {
	cfg      Config
	store    *store.Store
	peers    *transport.Transport
	loop     loop
	settings world.Settings
	atlas    atlas
	roster   roster

	replaced chan struct{}
	timeout  atomic.Int64 // see electionTimeout
	retiring atomic.Bool
	fetches  atomic.Int32 // see [world.World.Fetches]
	running  sync.WaitGroup

	questions atomic.Int64 // asked through Do
}

// Found plants self's replicas of new, empty groups. Only a founding may: a node
// that finds its disk empty later must not take that for a group's beginning.
func Found(st *store.Store, m *cluster.Map, groups []cluster.GroupID, self cluster.NodeID, mem kv.Memory) (replicas []store.Replica, err error) {
	for _, g := range groups {
		members := m.Group(g).Members
		member, ok := members.On(self)
		if !ok {
			continue
		}
		meta := disk.SnapshotMeta{Group: g, Replica: member.Replica, Term: cluster.FoundingTerm, Index: members.Epoch, Members: members}
		r, err := st.Plant(meta, kv.New(g, mem, rand.Uint64()))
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
	cfg.Watch = cmp.Or(cfg.Watch, arrival.NewWatch())
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())

	n := &Node{cfg: cfg, store: st, peers: tr, replaced: make(chan struct{})}
	n.atlas.set(m)
	cores := min(runtime.GOMAXPROCS(0), maxHands)
	hands := min(cores, len(m.Groups))
	groups := make([][]cluster.GroupID, min(shardsPerHand*(hands-1)+1, len(m.Groups)))
	for _, g := range m.GroupIDs() {
		i := shardOf(g, len(groups))
		groups[i] = append(groups[i], g)
	}
	n.settings = world.Settings{
		Self: cfg.Self, Incarnation: cfg.Incarnation, ElectionTimeout: cfg.ElectionTimeout, Grace: cfg.Grace, Retention: cfg.Retention,
		MinElectionTimeout: cfg.MinElectionTimeout, LogTail: logTail, ChunkSize: kv.ChunkSize,
	}

	n.settings.Adopt(m.Settings)
	n.timeout.Store(int64(n.settings.ElectionTimeout))

	l := &n.loop
	*l = loop{node: n, inbox: newInbox(len(groups)), outbox: outbox{peers: tr, parts: map[destination][][]byte{}}, started: time.Now()}
	l.outbox.keep = int(cmp.Or(cfg.Plan.Frames(), math.MaxInt32))
	l.neighbours, l.poller = newNeighbours(n), sleep.NewPoller()
	l.now.Boot, l.now.Uptime = uptime.Boot(), uptime.Millis()
	l.readClocks()
	for _, ids := range groups {
		l.shards = append(l.shards, newShard(n, l.now, ids))
	}
	for _, r := range saved {
		n.hostOf(r.Group).Start(r.Saved, r.KV)
	}
	n.freeze(cfg.Frozen)
	for _, s := range l.shards {
		s.host.SetMap(m)
	}
	l.crew = newCrew(l.shards, hands)

	n.setPeers(m)
	st.Notify(l.inbox.signal)
	n.running.Go(l.run)
	tr.Join(m.Cluster, cfg.Self, cfg.Incarnation, receiver{l.inbox, tr, l.started})
	return n
}

// electionTimeout returns the one in n.settings, which only the loop may read.
func (n *Node) electionTimeout() time.Duration { return time.Duration(n.timeout.Load()) }

func shardOf(g cluster.GroupID, shards int) int { return int(g) % shards }

func (n *Node) hostOf(g cluster.GroupID) *host.Host {
	return n.loop.shards[shardOf(g, len(n.loop.shards))].host
}

// Submit hands over requests of one source, and never blocks. The caller must bound how many it has outstanding.
func (n *Node) Submit(reqs []*request.Request) { n.loop.inbox.submit(reqs) }

// Do submits one request and waits for its answer. If ctx ends first, the
// request may still take effect. A question is then withdrawn, or a group that waits would gather them.
func (n *Node) Do(ctx context.Context, r *request.Request) error {
	own, done := *r, make(waiter)
	own.Owner, own.Items = done, nil
	if r.Kind == request.Fate {
		own.Source = -n.questions.Add(1) // connections have positive ones
	}
	n.Submit([]*request.Request{&own})
	select {
	case <-done:
		own.Owner = r.Owner
		*r = own
		return nil
	case <-ctx.Done():
		if r.Kind == request.Fate {
			n.Submit([]*request.Request{request.Withdrawal(r.Group, own.Source)})
		}
		return ctx.Err()
	}
}

type waiter chan struct{}

func (w waiter) Finished(*request.Request) { close(w) }

// Close stops the node. Requests that it still holds are answered unknown, so a
// graceful stop lets them finish first.
func (n *Node) Close() {
	n.loop.inbox.close()
	n.running.Wait()
}
