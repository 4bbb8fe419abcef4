package node

import (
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

	logged   room.Shortage
	loggedAt time.Duration
}

// Room describes what the node holds, and may hold.
func (n *Node) Room() room.Report {
	if r := n.loop.gauge.report.Load(); r != nil {
		return *r
	}
	return room.Report{}
}

func (g *gauge) check(l *loop) {
	if l.now.Running < g.due {
		return
	}
	g.due = l.now.Running + roomInterval

	cfg := &l.node.cfg
	var use room.Use
	var logs int64
	for _, s := range l.shards {
		own, log := s.host.Use()
		use.Add(own)
		logs += log
	}
	limits := room.Limits{Memory: cfg.MemoryLimit, Process: cfg.Plan}
	limits.Disk, use.DiskShort = l.node.store.Room()
	var allocated int64
	if cfg.Plan > 0 {
		allocated = cfg.Allocated()
	}
	short, headroom := limits.Shortage(use), limits.Headroom(use, allocated)
	overfull := allocated > cfg.Plan.Ceiling()
	g.fitLogs(logs, cfg.Plan.Log())
	for _, s := range l.shards {
		s.world.Short, s.world.Overfull, s.world.Headroom, s.world.LogMost = short, overfull, headroom, int(g.logMost)
	}
	g.report.Store(new(limits.Report(use)))
	g.log(l, short.Refusing())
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
func (g *gauge) log(l *loop, short room.Shortage) {
	if short == g.logged || l.now.Running-g.loggedAt < time.Second {
		return
	}
	g.logged, g.loggedAt = short, l.now.Running
	r, logger := g.report.Load(), l.node.cfg.Logger
	if short == 0 {
		logger.Info("there is room again")
		return
	}
	logger.Warn("short of room; this node's groups refuse some writes", "of", short.String(),
		"keys", r.Keys, "keys_limit", r.KeysLimit, "disk_limit", r.DiskLimit, "outcomes", r.Kept, "outcomes_limit", r.KeptLimit)
}
