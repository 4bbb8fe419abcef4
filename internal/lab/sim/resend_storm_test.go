package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// The load is that of the audit's plan "storm".
const (
	stormGateways = 4
	stormPatience = 120 * time.Millisecond
	stormResends  = 5
	stormUnsent   = 1 << 20 // bytes that may wait for a node that does not read; further attempts are dropped
)

// Five real nodes on two cores have served 77,000 to 290,000 such calls a second, as their host allowed.
// Here the capacity is fixed. See journal/421-a-storm-at-a-fixed-capacity.md.
func TestAHotGroupRecoversFromAFailoverWhileItsClientsResend(t *testing.T) {
	mark.Large(t)
	collectOften(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("timing ", seed), func(t *testing.T) {
			t.Parallel()
			tellOfAStorm(t, seed, 140_000)
		})
	}
}

func TestAHotGroupOnSlowMachinesRecoversWhileItsClientsResend(t *testing.T) {
	mark.Large(t)
	collectOften(t)
	tellOfAStorm(mark.OpenBug(t, "storm-2", "half of the calls need no resend"), 0, 35_000)
}

// tellOfAStorm offers 80% of the capacity, which is in calls a second.
func tellOfAStorm(t mark.Test, seed uint64, capacity int) {
	s := &stage{sim: newSim(shape{
		nodeCount: 6, groupCount: 1, replicas: 5, level: cluster.NewestLevel,
		settings: world.Settings{ElectionTimeout: timeout, Grace: grace, Retention: 5 * time.Minute, LogTail: 4 << 20, ChunkSize: 64 << 10},
		bulkRate: 100 << 20, snapshotEvery: 1 << 30, latency: 200 * time.Microsecond, pace: time.Millisecond,
	}, rand.New(rand.NewPCG(seed, 0)), openTrace(t))}
	if failure := s.attempt(func() { s.failOverInAStorm(t, capacity) }); failure != nil {
		t.Error(failure)
	}
}

func (s *stage) failOverInAStorm(t mark.Test, capacity int) {
	s.raiseCurtain()
	others := []*node{s.a, s.b, s.c, s.d}
	storm := startResendStorm(s.sim, others, capacity)
	defer storm.stop()
	s.pass(time.Second)
	before := storm.promptShare(2 * time.Second)
	s.must(before >= 90, fmt.Sprintf("90%% of the calls are prompt before any fault, and not %d%%", before))

	for _, n := range others { // a slow failover
		s.after(time.Second, n.pause())
	}
	s.leader.crash(false)
	s.pass(time.Second)
	var shares []int
	for range 10 {
		shares = append(shares, storm.promptShare(time.Second))
	}
	after := storm.promptShare(3 * time.Second)
	t.Logf("of %d calls a second, %d%% were prompt before, %v in the seconds after the failover, and then %d%%", storm.rate, before, shares, after)
	s.must(shares[0] < 50, "the failover begins a storm")
	s.must(after >= 50, fmt.Sprintf("half of the calls need no resend 10 s after the failover, and not %d%%", after))
}

// A resendStorm is impatient gateways, with two writes for every three reads. Each sends an unanswered call to the next node.
type resendStorm struct {
	s         *sim
	conns     [stormGateways][]*stormConn
	timers    []*stormCall  // by when they are due
	busyUntil time.Duration // the one processor that all nodes share

	readCost, serveCost time.Duration // of a command
	rate, begun, prompt int           // calls
}

type stormCall struct {
	command       []byte
	began, due    time.Duration
	gateway, node int
	attempts      int
	answered      bool
}

type stormConn struct {
	*stream
	calls   []*stormCall // by tag
	unread  [][]byte
	unsent  int // bytes of those
	reading bool
}

func startResendStorm(s *sim, nodes []*node, capacity int) *resendStorm {
	// On real nodes, to read and refuse a command took a seventh of the time of a whole call.
	call := time.Second / time.Duration(capacity)
	st, all := &resendStorm{s: s, rate: capacity * 80 / 100, readCost: call / 7, serveCost: call - call/7}, &connections{s: s}
	for _, n := range nodes {
		d := &door{p: n.process, latest: new(cluster.Map)}
		d.SetUp(front.Options{Clock: d.now, After: d.after, ElectionTimeout: timeout, Orderly: true}, 0)
		d.Gate.SetUp(flow.Trust)
		d.noteViews()
		d.Attach(chargingDoor{d, st}, nil)
		for g := range st.conns {
			all.opened++
			// One command more than was sent keeps the stream from ending.
			c := &stormConn{stream: &stream{all: all, batch: &batch{commands: make([]order, 1)}, tagged: true, replies: map[int]resp.Reply{}}}
			c.port = d.accept(c.stream, all.opened)
			st.conns[g] = append(st.conns[g], c)
		}
	}
	st.tick()
	return st
}

func (st *resendStorm) stop() {
	for _, conns := range st.conns {
		for _, c := range conns {
			c.port.stop()
		}
	}
}

// promptShare lets d pass, and returns the percentage of calls that were served before a resend was due.
func (st *resendStorm) promptShare(d time.Duration) int {
	begun, prompt := st.begun, st.prompt
	st.s.pass(d)
	return 100 * (st.prompt - prompt) / (st.begun - begun)
}

// work calls done once the processor has done all earlier work, and then this.
func (st *resendStorm) work(cost time.Duration, done func()) {
	st.busyUntil = max(st.busyUntil, st.s.now) + cost
	st.s.after(st.busyUntil-st.s.now, done)
}

// A chargingDoor makes each request wait for its share of the processor.
type chargingDoor struct {
	*door
	storm *resendStorm
}

func (d chargingDoor) Submit(reqs []*request.Request) {
	reqs, commands := slices.Clone(reqs), 0
	for _, r := range reqs {
		commands += r.Commands()
	}
	d.storm.work(time.Duration(commands)*d.storm.serveCost, func() { d.door.Submit(reqs) })
}

func (st *resendStorm) tick() {
	const every = 2 * time.Millisecond
	s := st.s
	s.after(every, st.tick)
	for _, conns := range st.conns {
		for _, c := range conns {
			st.takeReplies(c)
			c.port.door.Gate.NoteWriteTime(max(c.port.door.p.world.Health.WriteTime(), time.Millisecond)) // the simulator reports no syncs
		}
	}
	for ; len(st.timers) > 0 && st.timers[0].due <= s.now; st.timers = st.timers[1:] {
		if call := st.timers[0]; !call.answered {
			st.attempt(call)
		}
	}
	for range st.rate / int(time.Second/every) {
		seat := fmt.Sprint("{storm}", s.rand.IntN(10_000))
		words := []string{"GET", seat}
		if s.rand.IntN(5) < 2 {
			words = []string{"REQ", s.newID(0).String(), "SET", seat, fmt.Sprint("buyer", s.rand.Int64())}
		}
		st.begun++
		st.attempt(&stormCall{command: resp.AppendBulks(nil, words), began: s.now, gateway: st.begun % stormGateways, node: s.rand.IntN(len(st.conns[0]))})
	}
	for _, conns := range st.conns {
		for _, c := range conns {
			st.read(c)
		}
	}
}

func (st *resendStorm) attempt(call *stormCall) {
	call.attempts++
	conns := st.conns[call.gateway]
	if c := conns[(call.node+call.attempts)%len(conns)]; c.unsent < stormUnsent {
		c.calls, c.batch.commands = append(c.calls, call), append(c.batch.commands, order{})
		c.unread, c.unsent = append(c.unread, call.command), c.unsent+len(call.command)
	}
	if call.attempts <= stormResends {
		call.due, st.timers = st.s.now+stormPatience, append(st.timers, call)
	}
}

// read charges for input shortly before the connection comes to it. What is left in the socket costs nothing.
func (st *resendStorm) read(c *stormConn) {
	const ahead = 256 << 10 // as much as a real reader takes in one round
	if c.reading || len(c.unread) == 0 || c.port.input.Len() >= ahead {
		return
	}
	var piece []byte
	commands := 0
	for ; commands < len(c.unread) && len(piece) < ahead; commands++ {
		piece = append(piece, c.unread[commands]...)
	}
	c.reading, c.unread, c.unsent = true, c.unread[commands:], c.unsent-len(piece)
	st.work(time.Duration(commands)*st.readCost, func() {
		c.reading = false
		c.port.arrive(piece)
	})
	c.port.unread = st.busyUntil - st.s.now
}

func (st *resendStorm) takeReplies(c *stormConn) {
	for tag, reply := range c.replies {
		call, first := c.calls[tag], reply.Next()
		c.calls[tag] = nil
		served := first.Kind != '-' && (first.Kind != '*' || string(reply.Next().Text) == "committed")
		if served && !call.answered {
			call.answered = true
			if st.s.now-call.began < stormPatience {
				st.prompt++
			}
		}
	}
	clear(c.replies)
	c.writes = c.writes[:0]
}
