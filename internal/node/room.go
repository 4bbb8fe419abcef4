package node

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/room"
)

// roomInterval is how often a node measures what it holds. It may pass a limit by what it takes in that time.
const roomInterval = 10 * time.Millisecond

// leastLog is what a group may keep of its log, however many groups there are.
const leastLog = 16 << 10

// A gauge tells the core what the node is short of.
type gauge struct {
	due     time.Duration
	logMost int64
	report  atomic.Pointer[room.Report]
	limits  atomic.Pointer[worldLimits]

	logged   room.Shortage
	loggedAt time.Duration
}

// worldLimits are the fields of [world.World] that a gauge sets.
type worldLimits struct {
	short    room.Shortage
	overfull bool
	headroom int64
	logMost  int
}

// Room describes what the node holds, and may hold.
func (n *Node) Room() room.Report {
	if r := n.gauge.report.Load(); r != nil {
		return *r
	}
	return room.Report{}
}

// FeedBytes returns the memory that the feeds of its replicas take.
func (n *Node) FeedBytes() int64 { return n.feeds.Used.Load() }

func (g *gauge) check(n *Node, now time.Duration) {
	if now < g.due {
		return
	}
	g.due = now + roomInterval

	cfg := &n.cfg
	var use room.Use
	var logs int64
	for _, s := range n.shards {
		own := s.holdings.Load()
		use.Add(own.use)
		logs += own.log
	}
	data, plan := cfg.Limits()
	limits := room.Limits{Memory: data, Process: plan}
	limits.Disk, use.DiskShort = n.store.Room()
	var allocated int64
	if plan > 0 {
		allocated = cfg.Allocated()
	}
	short, headroom := limits.Shortage(use), limits.Headroom(use, allocated)
	overfull := allocated > plan.Ceiling()
	g.fitLogs(logs, plan.Log())
	g.limits.Store(&worldLimits{short, overfull, headroom, int(g.logMost)})
	g.report.Store(new(limits.Report(use)))
	g.log(cfg.Logger, now, short.Refusing())
}

// fitLogs lowers the limit on each group's log while all together are over budget, and else raises it.
func (g *gauge) fitLogs(bytes, budget int64) {
	if bytes > budget {
		g.logMost -= g.logMost / 8
	} else {
		g.logMost += (budget-bytes)/64 + leastLog
	}
	g.logMost = min(max(g.logMost, leastLog), budget)
}

// log tells of a change, at most once a second, since a node at its limit may have many.
func (g *gauge) log(logger *slog.Logger, now time.Duration, short room.Shortage) {
	if short == g.logged || now-g.loggedAt < time.Second {
		return
	}
	g.logged, g.loggedAt = short, now
	r := g.report.Load()
	if short == 0 {
		logger.Info("there is room again")
		return
	}
	logger.Warn("short of room; this node's groups refuse some writes", "of", short.String(),
		"keys", r.Keys, "keys_limit", r.KeysLimit, "disk_limit", r.DiskLimit, "outcomes", r.Kept, "outcomes_limit", r.KeptLimit)
}
