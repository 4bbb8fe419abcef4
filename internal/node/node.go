// Package node runs the core on real clocks, disks and sockets.
//
// A node divides the groups among shards, each a [host.Host] that one goroutine
// works on at a time, so the core needs no locks. Each shard is a task of the process's
// [reactor.Pool], and takes its turns without waiting for the others:
//
//	peers   ─▶ receiver ─┐          ┌─▶ outbox ─▶ sender ─▶ peers, and the disk
//	clients ─▶ Submit ───┴▶ inbox ─▶ shard ─▶ each request's owner
package node

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/quota"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// Defaults for the Config fields of the same names.
const (
	DefaultElectionTimeout = 200 * time.Millisecond
	DefaultGrace           = 5 * time.Second
	DefaultRetention       = 5 * time.Minute
)

const (
	// So many shards for each further processor still divide evenly, though their loads differ.
	shardsPerProcessor = 4
	maxShards          = 13

	logTail = 4 << 20

	// DefaultFeedSize holds about 800,000 changes of seats.
	DefaultFeedSize = 64 << 20
)

// Config configures a Node. All but Self have defaults. The three durations count
// only while the map has no settings.
type Config struct {
	Self            cluster.NodeID
	Incarnation     uint64 // of the data folder
	ElectionTimeout time.Duration
	Grace           time.Duration // how long a cold start waits for every voter
	VouchAfter      time.Duration // see [world.Settings]
	Retention       time.Duration // how long outcomes are remembered
	FeedSize        int64         // bytes of changes that all replicas together keep
	SlowScripts     bool          // pace long scripts as the simulator does
	Memory          kv.Memory
	Logger          *slog.Logger
	Watch           *arrival.Watch // of the process's pauses and cuts

	MinElectionTimeout time.Duration // lengthens the timeout of the map's settings

	// Limits returns the limit of [room.Limits] and the plan of the process's memory, each 0 for none. They may change.
	Limits    func() (data int64, plan room.Plan)
	Allocated func() int64 // the bytes that Memory has lent; needed with a plan

	Frozen  []cluster.GroupID // see [Node.Freeze]
	Stopped []cluster.GroupID // see [host.Host.SetAside]
	Guessed []cluster.GroupID // see [world.World.Guessed]

	Canvass func() (ended func() bool) // see [world.World.Canvass]

	NoteWriteTime func(time.Duration) // if set, is often told [health.Monitor.WriteTime]; it must be quick
}

// A Node is safe for use by several goroutines.
type Node struct {
	cfg      Config
	store    *store.Store
	peers    *transport.Transport
	loops    *reactor.Pool
	mapCache mapCache
	peerSet  peerSet

	shards      []*shard
	inbox       *inbox
	outbox      outbox
	sharedLanes sharedLanes
	checks      checks
	clock       clock
	sender      sender
	neighbours  *neighbours // the sender drives these five
	condition   condition
	gauge       gauge
	pacer       pacer
	syncTimer   syncTimer

	// What one shard finds out holds for all.
	wasReplaced, staleDisk atomic.Bool

	replaced chan struct{}
	timeout  atomic.Int64 // see electionTimeout
	retiring atomic.Bool
	turning  atomic.Int32 // shards that are in a turn
	fetches  atomic.Int32 // see [world.World.Fetches]
	large    atomic.Int32 // see [world.World.LargeWrites]
	restEnds atomic.Int64
	scripts  atomic.Int32 // see [world.ScriptLimits]
	heavy    *quota.Pool
	feeds    feed.Budget
	open     sync.WaitGroup // shards
	running  sync.WaitGroup // tasks beside them

	questions atomic.Int64 // asked through Do
}

func (n *Node) scriptLimits() world.ScriptLimits {
	limits := world.ScriptLimits{RestEnds: &n.restEnds, LongScripts: &n.scripts}
	if !n.cfg.SlowScripts {
		limits.Processors, limits.Stopwatch = runtime.GOMAXPROCS(0), arrival.Elapsed
	}
	return limits
}

// Start runs the replicas that st holds, and any others that m gives this node.
func Start(cfg Config, m *cluster.Map, st *store.Store, saved []store.Replica, tr *transport.Transport) *Node {
	cfg.ElectionTimeout = cmp.Or(cfg.ElectionTimeout, DefaultElectionTimeout)
	cfg.Grace = cmp.Or(cfg.Grace, DefaultGrace)
	cfg.Retention = cmp.Or(cfg.Retention, DefaultRetention)
	cfg.Memory = cmp.Or(cfg.Memory, kv.Heap)
	cfg.Watch = cmp.Or(cfg.Watch, arrival.NewWatch())
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	if cfg.Limits == nil {
		cfg.Limits = func() (int64, room.Plan) { return 0, 0 }
	}
	_, plan := cfg.Limits()

	n := &Node{cfg: cfg, store: st, peers: tr, loops: reactor.Shared(), replaced: make(chan struct{})}
	n.heavy = quota.NewPool(new(sync.Mutex))
	n.feeds = feed.Budget{Size: cmp.Or(cfg.FeedSize, DefaultFeedSize), Feeds: len(m.Groups), Used: new(atomic.Int64)}
	n.mapCache.set(m)
	groups := make([][]cluster.GroupID, min(shardsPerProcessor*(runtime.GOMAXPROCS(0)-1)+1, maxShards, len(m.Groups)))
	for _, g := range m.GroupIDs() {
		i := shardOf(g, len(groups))
		groups[i] = append(groups[i], g)
	}
	settings := world.Settings{
		Self: cfg.Self, Incarnation: cfg.Incarnation, ElectionTimeout: cfg.ElectionTimeout, Grace: cfg.Grace, Retention: cfg.Retention,
		MinElectionTimeout: cfg.MinElectionTimeout, VouchAfter: cfg.VouchAfter, LogTail: logTail, ChunkSize: kv.ChunkSize,
	}
	settings.Adopt(m.Settings)
	n.timeout.Store(int64(settings.ElectionTimeout))

	n.clock.started, n.clock.boot = time.Now(), uptime.Boot()
	n.pacer.stretcher.budget = entryBudget(len(m.Groups))
	n.inbox = newInbox(len(groups), func(i int) { n.shards[i].task.Wake() })
	n.checks = newChecks(cfg.Self, n.clock.steady, n.wakeForCheck)
	n.outbox = outbox{peers: tr, lanes: map[destination]*outLane{}}
	n.sharedLanes.undelivered = tr.Undelivered
	n.sender = sender{node: n, settings: settings, task: n.loops.NewTask(reactor.Send, n.sender.run)}
	n.neighbours = newNeighbours(n)
	n.gauge.limits.Store(new(worldLimits))
	for i, ids := range groups {
		n.shards = append(n.shards, newShard(n, i, settings, ids))
	}
	for _, r := range saved {
		n.shardFor(r.Group).host.Start(r.Saved, r.KV)
	}
	for _, g := range cfg.Stopped {
		n.shardFor(g).host.SetAside(g)
	}
	for _, g := range cfg.Frozen {
		n.shardFor(g).host.Freeze(g)
	}
	for _, s := range n.shards {
		s.keep = int(cmp.Or(plan.Frames(), math.MaxInt32)) / len(n.shards)
		s.host.SetMap(m)
		s.host.FinishCarts(s.submitStep)
		s.measure()
	}

	n.setPeers(m)
	n.open.Add(len(n.shards))
	st.Notify(n.wakeForDisk)
	n.sender.run() // so that the first turns know of the node's room and its disk
	n.wakeShards()
	tr.Join(m.Cluster, cfg.Self, cfg.Incarnation, receiver{n.inbox, n.checks, &n.outbox, &n.sharedLanes, tr, n.sender.task, n.clock.started})
	return n
}

// electionTimeout returns the present one. Any goroutine may call it.
func (n *Node) electionTimeout() time.Duration { return time.Duration(n.timeout.Load()) }

func shardOf(g cluster.GroupID, shards int) int { return int(g) % shards }

func (n *Node) shardFor(g cluster.GroupID) *shard { return n.shards[shardOf(g, len(n.shards))] }

func (n *Node) wakeShards() {
	for _, s := range n.shards {
		s.task.Wake()
	}
}

func (n *Node) wakeForDisk() {
	for _, s := range n.shards {
		if s.awaitsDisk.Load() {
			s.task.Wake()
		}
	}
}

func (n *Node) wakeForCheck() {
	for _, s := range n.shards {
		if s.awaitsCheck.Load() {
			s.task.Wake()
		}
	}
}

// Submit hands over requests of one source, and never blocks. The caller must bound how many it has outstanding.
func (n *Node) Submit(reqs []*request.Request) { n.inbox.submit(reqs) }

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
	n.inbox.close()
	n.open.Wait()
	n.sender.stop()
	n.running.Wait()
}
