package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// turnsWait is the longest that frames wait for the turns that are under way.
const turnsWait = 500 * time.Microsecond

// A sender is the task that follows the shards' turns, and does what they share. It starts one
// batch for the disk and sends one frame in each lane, with what the shards have finished by then.
type sender struct {
	node *Node
	task *reactor.Task

	mu       sync.Mutex // held while it runs
	settings world.Settings
	news     news
	checks   frames
	stopped  bool

	waitingSince time.Duration // for turns to end, or 0
}

func (s *sender) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return
	}
	n := s.node
	t, now := n.clock.read(&s.settings)
	untilSync := n.syncTimer.wait(now.Elapsed, n.pacer.pace)
	if untilSync == 0 {
		n.store.Kick()
	}
	if s.awaitsTurns(now.Elapsed) {
		s.task.WakeAt(t.Add(min(turnsWait, cmp.Or(untilSync, turnsWait))))
		return
	}

	n.inbox.takeNews(&s.news)
	n.checks.own.Send(s.sendCheck)
	n.outbox.post(&s.checks, worthSending)
	n.neighbours.beginTurn(now.Elapsed, &s.settings, &s.news)
	used := n.outbox.waiting()
	n.sharedLanes.review(now.Elapsed, n.pacer.busy(), used)
	wait := n.neighbours.endTurn(used)
	n.outbox.flush()
	s.task.WakeAt(t.Add(min(wait, cmp.Or(untilSync, wait))))

	n.condition.check(n, now.Running, s.settings.Tick())
	n.gauge.check(n, now.Running)
	if n.pacer.update(now.Elapsed) {
		n.loops.SetPace(n.pacer.pace)
	}
}

// awaitsTurns reports whether to send nothing yet, because shards that are in a turn will add to the frames.
// Only a busy node waits, and not with a message for a control lane, unless that is a heartbeat. See journal 527.
func (s *sender) awaitsTurns(now time.Duration) bool {
	n := s.node
	s.waitingSince = cmp.Or(s.waitingSince, now)
	waits := n.pacer.busy() && n.turning.Load() > 0 && now-s.waitingSince < turnsWait && !n.outbox.urgent.Load()
	if !waits {
		s.waitingSince = 0
	}
	return waits
}

func (s *sender) sendCheck(to cluster.NodeID, body message.Body) {
	m := message.Message{From: s.node.cfg.Self, Route: message.Direct(to), Body: body}
	s.checks.to(destination{to, m.Lane()}).Add(&m)
}

// between runs f between two runs.
func (s *sender) between(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// stop sends what is left.
func (s *sender) stop() {
	s.run()
	s.between(func() { s.stopped = true })
	s.node.loops.SetPace(reactor.Pace{})
}
