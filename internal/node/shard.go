package node

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/sys/heap"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

const (
	// slice is how long a shard goes on with work that can wait, such as a snapshot, before it ends its turn.
	slice = 200 * time.Microsecond

	// recheck is how soon a shard looks again at what gives no notice, such as room in a lane.
	recheck = time.Millisecond

	// failoverTime is how long an election and its backlog should take at most.
	failoverTime = 100 * time.Millisecond

	// saturatedFailoverTime is the same in a surge. See journal/311-verdicts-in-a-surge.md.
	saturatedFailoverTime = 400 * time.Millisecond
)

// A shard is a host, and the task that takes it through its turns. It waits for no other shard.
type shard struct {
	node  *Node
	index int
	task  *reactor.Task
	world *world.World
	host  *host.Host

	mail     mail
	gatherer gatherer
	frames   frames
	keep     int // bytes of frames between turns
	disk     shardDisk
	health   healthCopy
	alarm    time.Duration // the elapsed time for which the task's alarm is set
	closed   bool

	hurryUntil time.Duration // no forward waits until then, since a leader has changed
	measuredAt time.Duration
	rejoining  []cluster.GroupID

	// For other goroutines:
	awaitsDisk  atomic.Bool
	awaitsCheck atomic.Bool
	rejoined    atomic.Bool // it has caught up with every group since the start
	holdings    atomic.Pointer[holdings]
}

// holdings are what [host.Host.Use] has last returned.
type holdings struct {
	use room.Use
	log int64
}

// A shardDisk notes what one shard appends.
type shardDisk struct {
	disk.Disk
	timer *syncTimer
	last  disk.Ticket
	wrote groupBits // the groups that have had entries in this turn
	count int64     // of the records with those
}

func (d *shardDisk) Append(r disk.Record) disk.Ticket {
	if len(r.Entries) > 0 {
		d.wrote.add(r.Group)
		d.count++
	}
	d.last = d.Disk.Append(r)
	d.timer.note(&r)
	return d.last
}

func newShard(n *Node, index int, settings world.Settings, groups []cluster.GroupID) *shard {
	s := &shard{node: n, index: index, disk: shardDisk{Disk: n.store, timer: &n.syncTimer}}
	s.task = n.loops.NewTask(reactor.Work, s.turn)
	s.task.KeepThreadWhileBusy()
	s.world = &world.World{
		Settings: settings, Now: world.Now{Boot: n.clock.boot}, Canvass: n.cfg.Canvass, Guessed: n.cfg.Guessed,
		Health: new(health.Monitor), Disk: &s.disk, Memory: n.cfg.Memory, Log: n.cfg.Logger, Fetches: &n.fetches, LargeWrites: &n.large, Feeds: &n.feeds, Heavy: n.heavy,
		ScriptLimits: n.scriptLimits(),
		Go:           func(work func()) world.Task { return n.startTask(s.task, work) }, Buffer: heap.Buffer,
		NodeChecks: n.checks.own, Responders: n.checks.responders, Lanes: s.backlog, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	s.health.monitor = s.world.Health
	s.look()
	s.host = host.New(s.world, s, groups)
	s.gatherer.leads = s.host.Leads
	return s
}

// Transmit implements [host.Outside].
func (s *shard) Transmit(to cluster.NodeID, m message.Message) {
	s.frames.add(destination{to, s.node.sharedLanes.lane(to, &m)}, &m)
}

// Changed implements [host.Outside].
func (s *shard) Changed(g cluster.GroupID, view cluster.Group) {
	if view.Leader == 0 {
		s.node.loops.ExpectBurst(failoverTime)
		s.node.loops.ShortenRounds(saturatedFailoverTime)
	}
	s.hurryUntil = s.world.Now.Elapsed + failoverTime
	s.node.mapCache.update(g, view)
}

// backlog is [world.Lanes]. It does not know what other shards are about to send.
func (s *shard) backlog(to cluster.NodeID, lane message.Lane) world.Backlog {
	dest := destination{to, lane}
	return s.node.outbox.backlog(dest, s.frames.size(dest))
}

// turn hands the host its mail, and passes on what comes of that.
func (s *shard) turn() {
	if s.closed {
		return
	}
	n := s.node
	n.turning.Add(1)
	s.closed = n.inbox.take(s.index, &s.mail)
	began, durable := s.look(), n.store.Durable() // nothing that was taken may have come after the turn's time

	answers := n.checks.own.Heard()

	s.deliver()
	more := s.host.Flush()
	for more && time.Since(began) < slice {
		more = s.host.Flush()
	}
	s.host.AlignTimers()
	for _, call := range s.mail.calls {
		call()
		more = true
	}
	s.mail.calls = emptied(s.mail.calls)

	n.outbox.post(&s.frames, s.keep)
	s.report()
	n.turning.Add(-1)
	n.sender.task.Wake()
	if s.closed {
		s.host.Close()
		n.open.Done()
		return
	}
	awaitsCheck := s.host.AwaitsNodes()
	s.awaitsCheck.Store(awaitsCheck)
	s.planNextTurn(more || awaitsCheck && n.checks.own.Heard() != answers, durable)
}

// look brings the world up to date, and returns the time.
func (s *shard) look() time.Time {
	n, w := s.node, s.world
	t, now := n.clock.read(&w.Settings)
	arrival.At(t) // notices a suspension
	n.neighbours.copyTo(&s.health)
	now.Boot = w.Now.Boot
	now.Process = arrival.Elapsed() + w.Health.Missed() // the two must agree on what the clock has missed
	now.Contact = n.cfg.Watch.Contact(now.Process)
	w.Now = now

	limits := n.gauge.limits.Load()
	w.Short, w.Overfull, w.Headroom, w.LogMost = limits.short, limits.overfull, limits.headroom, limits.logMost
	w.Unfit = n.condition.troubled.Load() || n.retiring.Load()
	w.Replaced, w.StaleDisk = w.Replaced || n.wasReplaced.Load(), w.StaleDisk || n.staleDisk.Load()
	return t
}

func (s *shard) deliver() {
	s.gather()
	forwarded := 0
	for lane, messages := range s.mail.messages {
		for i := range messages {
			if f, ok := messages[i].Body.(*message.Forward); ok {
				forwarded += len(f.Proposals)
			}
			s.host.Receive(&messages[i])
		}
		s.mail.messages[lane] = emptied(messages)
	}
	s.node.pacer.noteForwarded(forwarded)
	for _, node := range s.mail.downs {
		s.host.Down(node)
	}
	s.mail.downs = nil
	commands, writes := 0, 0
	for i, req := range s.mail.requests {
		last := len(s.mail.requests) - 1
		request.Expect(s.mail.requests[min(i+4, last)], s.mail.requests[min(i+8, last)])
		commands += req.Commands()
		if req.Kind == request.Write {
			writes++
		}
		s.host.Submit(req)
	}
	s.node.pacer.noteCommands(s.index, commands, writes)
	s.mail.requests = emptied(s.mail.requests)
}

// gather leaves in the mail the requests and forwards that are due.
func (s *shard) gather() {
	period := s.node.pacer.writePeriod()
	if s.closed {
		period = 0
	}
	if period == 0 && !s.gatherer.holds() {
		return
	}
	s.gatherer.shift = s.shift(period)
	s.gatherer.begin(s.node.loops.RoundBegan(), period)
	s.mail.requests = s.gatherer.pass(s.mail.requests)
	data := &s.mail.messages[message.Data]
	*data = s.gatherer.passMessages(*data, s.world.Now.Elapsed < s.hurryUntil)
}

// shift spreads the shards' writes over the intakes of a long period, or reads would wait behind all of them at once.
func (s *shard) shift(period time.Duration) time.Duration {
	const step = shortestStretch
	return time.Duration(s.index) * step % max(period, step)
}

// report tells the rest of the node what the turn has shown.
func (s *shard) report() {
	n, w := s.node, s.world
	n.neighbours.wish(&w.Wishes)
	n.pacer.note(s.disk.wrote)
	n.pacer.stretcher.entries.Add(s.disk.count)
	s.disk.wrote, s.disk.count = 0, 0
	if w.Replaced && !n.wasReplaced.Swap(true) {
		n.wakeShards()
		close(n.replaced)
	}
	if w.StaleDisk && !n.staleDisk.Swap(true) {
		n.wakeShards()
	}
	if !s.rejoined.Load() {
		s.rejoining = s.host.Rejoining(s.rejoining[:0])
		s.rejoined.Store(len(s.rejoining) == 0)
	}
	if w.Since(s.measuredAt) >= roomInterval/2 {
		s.measure()
	}
}

func (s *shard) measure() {
	use, log := s.host.Use()
	s.holdings.Store(&holdings{use, log})
	s.measuredAt = s.world.Now.Running
}

// planNextTurn is given how far the disk had come when the turn began.
func (s *shard) planNextTurn(more bool, durable disk.Ticket) {
	now, waits := s.world.Now, s.host.Due()
	wait := s.host.NextTick() - now.Running
	if waits {
		wait = min(wait, recheck)
	}
	if s.gatherer.holds() {
		wait = min(wait, max(time.Until(s.gatherer.next()), 0))
	}
	if alarm := now.Elapsed + wait; alarm != s.alarm {
		s.alarm = alarm
		s.task.WakeAt(s.node.clock.started.Add(alarm))
	}
	unsynced := s.disk.last > durable
	s.awaitsDisk.Store(unsynced || waits)
	if more || unsynced && s.node.store.Durable() > durable {
		s.task.Wake()
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
