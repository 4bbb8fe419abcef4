package node

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/host"
	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/request"
	"github.com/tallyhoe/verdict/internal/world"
)

// pace is the least time between two intakes of requests. Without it a loop
// would start a round for every few requests, and use its whole core at any load.
const pace = time.Millisecond

const (
	logTail      = 4 << 20
	chunkSize    = 256 << 10
	snapshotRate = 400 << 20 // for the whole node
)

// A loop is the goroutine that runs one host.
type loop struct {
	node   *Node
	world  *world.World
	host   *host.Host
	inbox  *inbox
	outbox outbox

	started  time.Time
	intake   time.Duration // when requests were last taken in
	mail     mail
	requests []*request.Request

	checked time.Duration // when the node's health was last looked at
	trouble error
	memory  atomic.Int64 // bytes that this loop's replicas use
}

func randomSeed() uint64 { return rand.Uint64() }

func newLoop(n *Node, groups []cluster.GroupID) *loop {
	cfg := n.cfg
	l := &loop{node: n, inbox: newInbox(), started: time.Now(), intake: world.Never, checked: world.Never}
	l.outbox = outbox{peers: n.peers, frames: map[destination]*frame{}}
	l.world = &world.World{
		Settings: world.Settings{
			Self: cfg.Self, ElectionTimeout: cfg.ElectionTimeout, Grace: cfg.Grace, Retention: cfg.Retention,
			LogTail: logTail, ChunkSize: chunkSize, SnapshotRate: snapshotRate / cfg.Loops,
		},
		Disk: n.store, Memory: cfg.Memory, Log: cfg.Logger,
		Rand: rand.New(rand.NewPCG(randomSeed(), randomSeed())),
	}
	l.readClocks()
	l.host = host.New(l.world, l, groups)
	return l
}

// Transmit implements [host.Outside].
func (l *loop) Transmit(to cluster.NodeID, m message.Message) { l.outbox.add(to, &m) }

// Changed implements [host.Outside].
func (l *loop) Changed(g cluster.GroupID, view cluster.Group) { l.node.atlas.update(g, view) }

func (l *loop) diskMoved() { l.inbox.signal() }

func (l *loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		sleep, closed := l.turn()
		if closed {
			turnAway(l.inbox.takeRequests(nil))
			l.host.Close()
			return
		}
		if sleep > 0 {
			timer.Reset(sleep)
			select {
			case <-l.inbox.wake:
			case <-timer.C:
			}
		}
	}
}

// turn does all that is due, and returns how long it is until more will be.
func (l *loop) turn() (sleep time.Duration, closed bool) {
	waiting, closed := l.inbox.take(&l.mail)
	l.readClocks()
	l.checkHealth()
	l.readMail()
	if waiting && l.world.Since(l.intake) >= pace {
		l.takeRequests()
		waiting = false
	}

	more := l.host.Flush()
	l.node.store.Kick()
	l.outbox.flush()

	next := l.host.NextTick()
	if more {
		return 0, closed
	} else if waiting {
		next = min(next, l.intake+pace)
	}
	l.readClocks()
	return next - l.world.Now.Running, closed
}

// readClocks sets the world's time. A loop reads them at least once a tick, so a
// much longer gap is time in which it was not running.
func (l *loop) readClocks() {
	t, now := time.Now(), &l.world.Now
	elapsed := t.Sub(l.started)
	now.Running += min(elapsed-now.Elapsed, 2*l.world.Tick())
	now.Elapsed, now.Wall = elapsed, t.UnixMilli()
}

func (l *loop) readMail() {
	for lane, messages := range l.mail.messages {
		for i := range messages {
			l.host.Receive(&messages[i])
		}
		clear(messages)
		l.mail.messages[lane] = messages[:0]
	}
	for _, call := range l.mail.calls {
		call()
	}
	l.mail.calls = nil
}

func (l *loop) takeRequests() {
	l.intake, l.requests = l.world.Now.Running, l.inbox.takeRequests(l.requests[:0])
	for _, req := range l.requests {
		l.host.Submit(req)
	}
	clear(l.requests)
}
