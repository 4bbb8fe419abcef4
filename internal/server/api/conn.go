package api

import (
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// A conn is one client's connection. Its three parts cannot see each other:
//
//   - the [session] is who the client is, and what it has asked for;
//   - the [pipeline] is its calls, their order and their replies;
//   - the [wire] is its socket, and the means by which goroutines wait.
//
// Only a conn's own methods, and the commands' handlers, may touch several. The reader starts
// calls and the writer sends their replies; whichever of them is awake moves the pipeline along.
// A command that must wait does so in [conn.await].
//
// Invariants:
//  1. The connection ends only when no call is left.
//  2. The wire's mutex guards the session and the pipeline, so requests reach the Backend in the order they were run.
//  3. Whatever the reader waits for holds once no call is left. While it waits with a full
//     lookahead, no call waits for the client, unless the unsent replies alone fill the account.
//     So a client may write a whole pipeline before it reads.
type conn struct {
	server *Server
	session
	pipeline
	wire
}

func newConn(s *Server, sock net.Conn) *conn {
	c := &conn{
		server:  s,
		session: session{version: resp.V2, client: newClientRecord(sock, s.uptime())},
		pipeline: pipeline{
			env: &s.pipelineEnv, id: s.lastID.Add(1), slots: newSlotOrder(), guess: minGuess,
			account: account{budget: &s.budget}, intake: intake{gate: &s.gate},
		},
		wire: wire{sock: socket.Wrap(sock), mu: workMutex{cores: &s.cores}, wakeReader: make(signal, 1), inputOver: make(chan struct{}), unblock: make(chan struct{})},
	}
	c.encoder, c.peer = &c.mu, &c.session

	var loops *reactor.Pool
	if tcp, ok := c.sock.(*socket.Conn); ok {
		loops, c.polled = reactor.Shared(), tcp
		tcp.Attach(loops)
	}
	r := &reader{conn: c, parser: resp.Parser{MaxArgs: maxArgs}}
	c.reading, c.writing = loops.NewTask(reactor.Intake, r.run), loops.NewTask(reactor.Reply, c.runWriter)
	c.finished.writer, c.finished.reader = c.writing, c.wakeReader
	if c.polled != nil {
		c.polled.SetWriter(c.writing)
	}
	return c
}

// admit makes k the connection's next call.
func (c *conn) admit(k *call) {
	k.version, k.minusZero, k.tellsWon = c.version, c.tagged && c.minusZero, c.tellsWon
	k.command = c.client.command
	c.add(k)
}

// start admits a call that has requests, and runs it when its slot allows.
func (c *conn) start(k *call) {
	c.sampleCall(k)
	if !c.awaitCredit(k) {
		c.shed(k)
		return
	}
	if l := &k.request().Lease; l.Held() && l.Client != (unseen{}) && c.leftDuringWait() {
		l.Sent = lease.Past
	}
	if c.tagged {
		k.slot = noSlot
	}
	if k.values > 0 {
		k.request().Query.SetLimit(k.reserve)
		if c.account.held == 0 {
			c.overcommit(k)
		}
	}
	c.admit(k)
	if c.tagged {
		c.noteStart(k)
	}
	if k.slot == noSlot || c.slots.enter(k) {
		c.run(round{head: k, n: 1})
	} else if !c.slots.hasRoom() {
		c.await(c.slots.hasRoom)
	}
}

// answer admits a call whose reply is already in its buffer.
func (c *conn) answer(k *call) {
	c.admit(k)
	k.state = answered
	c.settle(k)
}

// advance does what can be done without waiting, and sees to it that the rest follows.
func (c *conn) advance() {
	if !c.withdrawn && c.givenUp.Load() {
		c.withdraw()
	}
	if c.step(c.server.uptime()) {
		c.finished.wake()
	}
	if c.wantsRecheck {
		c.wantsRecheck = false
		c.wakeSoon()
	}
	if c.calls == 0 && (c.readDone || c.mostCalls*tableCost > idleInput && !c.account.budget.within(forKeeping)) {
		c.dropTables()
	}
	c.post()
}

// post charges what the connection holds and does not use, and posts the account.
func (c *conn) post() {
	spare := c.out.spare() + (c.mostCalls-c.calls)*tableCost + len(c.loads)*groupLoadCost + len(c.open.byGroup)*openReadCost
	if c.tx != nil {
		spare += cap(c.tx.queue) - len(c.tx.queue)
	}
	c.account.spare = int64(spare)
	c.account.post()
}

// await makes the reader wait, with the mutex released, until done holds.
func (c *conn) await(done func() bool) {
	c.readerWaits, c.inputWaits = true, c.lookahead.full()
	defer func() { c.readerWaits, c.inputWaits = false, false }()
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	long, lasting := false, false
	wait := func() {
		select {
		case <-c.wakeReader:
		case <-recheck.C:
			long = true
		}
	}
	for c.flush(); !done(); c.flush() {
		needsInput := !c.inputWaits && c.headIsTruncated() && !c.headMayGrow()
		if needsInput && !c.account.fits(lookaheadCost-c.lookahead.size(), forInput) {
			c.inputWaits = true // for all that we can know
			continue
		}
		needsInput = needsInput || lasting && c.watchesByReading()
		if needsInput {
			c.account.lookahead = lookaheadCost
		}
		c.mu.Unlock()
		c.reading.Leave()
		if needsInput {
			c.makeReadsWait(true)
			c.traffic.Add(c.lookahead.fillDuring(wait, c.source(), c.wakeReader))
			c.makeReadsWait(false)
		} else {
			wait()
		}
		c.mu.lockFor(c.reading)
		c.account.lookahead = int64(c.lookahead.size())
		c.inputWaits = c.lookahead.full()
		if long {
			long, lasting = false, true
			c.arrivals.Look()
			c.noteHangUp()
		}
	}
}

// flush is an advance that leaves the sending to the writer's next run.
func (c *conn) flush() {
	c.advance()
	if c.out.waiting() {
		c.writing.Wake()
	}
}

// barrier waits for every call so far. Around a command that has no one slot,
// it keeps an ordinary connection's order.
func (c *conn) barrier() {
	if !c.tagged && c.calls > 0 {
		c.await(func() bool { return c.calls == 0 })
	}
}
