package node

import (
	"cmp"
	"sync"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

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
}

func (s *sender) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return
	}
	n := s.node
	n.inbox.takeNews(&s.news)
	t, now := n.clock.read(&s.settings)
	untilSync := n.syncTimer.wait(now.Elapsed, n.pacer.pace)
	if untilSync == 0 {
		n.store.Kick()
	}

	n.checks.own.Send(s.sendCheck)
	n.outbox.post(&s.checks, worthSending)
	n.neighbours.beginTurn(now.Elapsed, &s.settings, &s.news)
	wait := n.neighbours.endTurn(n.outbox.waiting())
	n.outbox.flush()
	s.task.WakeAt(t.Add(min(wait, cmp.Or(untilSync, wait))))

	n.condition.check(n, now.Running, s.settings.Tick())
	n.gauge.check(n, now.Running)
	if n.pacer.update(now.Elapsed) {
		n.loops.SetPace(n.pacer.pace)
	}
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
