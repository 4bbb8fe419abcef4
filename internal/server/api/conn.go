package api

import (
	"container/list"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A conn is one client's connection. Its reader starts calls and its writer
// sends their replies; whichever of them is awake moves the calls along.
//
// Invariants:
//  1. Every call gets one reply, and the connection ends only when none is left.
//  2. The account holds the cost of every call, every unsent byte and every buffer.
//  3. A read's answer or a response fits what was reserved for it, or lent.
//  4. Requests reach the Backend under the mutex, so in the order they were run.
//  5. Whatever the reader waits for holds once no call is left. While it waits with a full
//     lookahead, no call waits for the client, unless the unsent replies alone fill the account.
//     So a client may write a whole pipeline before it reads.
type conn struct {
	server   *Server
	sock     net.Conn
	rawSock  net.Conn      // without TLS, so that closing it never blocks
	arrivals *arrival.Conn // rawSock, for reading
	id       int64

	finished   finishedList
	wakeReader signal
	wakeWriter signal
	revoked    atomic.Bool // see Server.EndRevoked
	wantsNews  atomic.Bool
	hasNews    atomic.Bool
	traffic    atomic.Int64 // rises whenever the socket gives or takes bytes
	lookahead  lookahead

	mu workMutex

	// Who the client is. Only the reader changes these.
	role        auth.Role
	credential  auth.Credential // that gave it the role
	guestErrors uint8
	guestInput  int // bytes
	leaveLobby  func()
	admitted    bool // it has been given a place

	place place

	// What the client has asked for.
	version resp.Version
	name    string
	tagged  bool
	lastTag int64
	told    *cluster.Map // as of the last push
	maySum  bool         // it has introduced itself as libraries do, or asked for the slots; see dbSize
	tx      *transaction // nil unless there has been a WATCH or a MULTI

	proxy     *proxyClock // nil unless the client is a proxy, whose results are encoded
	minusZero bool        // the client reads [resp.MinusZero]
	knownMap  uint64      // the version that the client has, or 0 if it has not said

	// The client has asked for another database or cluster. It may not wait for the
	// error, so commands that use data are refused until it asks for the right one.
	wrongDatabase, mayBeWrongCluster bool
	cluster                          string // as the client named it

	calls     int
	mostCalls int // since its tables were new
	upcoming  upcoming
	collected []*call   // the last that were taken from finished
	queue     callQueue // calls whose replies go in order: all, or if tagged only the cramped, and the incomplete until they fetch
	lacking   list.List // the incomplete calls that have yet to start their fetches
	slots     slotOrder
	batch     []*request.Request // run, but not yet submitted
	loads     []groupLoad        // if tagged
	overfull  bool               // the command that is being executed found the account full
	exemption exemption
	intake    intake
	now       time.Duration // the server's uptime, as of the latest batch
	account   account
	guess     guess
	out       output

	headAt        int64 // the replies before the head of the queue are sent when out.sent has come to this
	fetchingAside int64 // bytes that tagged calls are fetching, which have left the queue
	readerWaits   bool  // in await
	inputWaits    bool  // in await with a full lookahead, so the client may be blocked in a write
	awaitsInput   bool  // the reader has executed all that it can

	shortage    shortage
	willRecheck bool

	patience time.Time // how long the commands just read may wait for Attach
	quit     bool      // execute nothing more
	readDone bool
	broken   bool // replies can no longer be sent

	// See ended.go.
	givenUp    atomic.Bool
	withdrawn  bool
	usedGroups groupSet
	moved      int64 // its movement, as last seen at movedAt
	movedAt    time.Time
}

func newConn(s *Server, sock net.Conn) *conn {
	return &conn{
		server: s, sock: socket.Wrap(sock), id: s.lastID.Add(1), mu: workMutex{cores: &s.cores},
		wakeReader: make(signal, 1), wakeWriter: make(signal, 1),
		version: resp.V2, slots: newSlotOrder(), guess: minGuess,
		account: account{budget: &s.budget}, intake: intake{gate: &s.gate},
	}
}

// A signal wakes a goroutine, now or when it next waits.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// admit makes k the connection's next call.
func (c *conn) admit(k *call) {
	k.version, k.minusZero = c.version, c.tagged && c.minusZero
	c.recount(k)
	c.account.claimed = 0
	c.calls++
	c.mostCalls = max(c.mostCalls, c.calls)
	if c.tagged {
		c.lastTag++
		k.tag = c.lastTag
	} else {
		c.queue.push(k)
	}
}

// start admits a call that has requests, and runs it when its slot allows.
func (c *conn) start(k *call) {
	if !c.awaitCredit(k) {
		c.shed(k)
		return
	}
	if c.tagged {
		k.slot = noSlot
	}
	if k.values > 0 {
		k.request().Query.SetLimit(k.reserve)
		if c.account.held == 0 {
			c.lend(k)
		}
	}
	c.admit(k)
	if c.tagged {
		c.noteStart(k)
	}
	if k.slot == noSlot || c.slots.enter(k) {
		c.run(leg{head: k, n: 1})
	} else if !c.slots.hasRoom() {
		c.await(c.slots.hasRoom)
		c.quit = c.quit || c.server.stopping.Load() // the rest is as good as unread
	}
}

// run adds a leg to the next batch.
func (c *conn) run(l leg) {
	switch {
	case c.server.hurrying.Load() || c.withdrawn:
		for k := range l.calls {
			k.dismiss()
		}
	case l.sequence:
		parts := make([]*request.Request, 0, l.n)
		for k := range l.calls {
			if parts = k.begin(parts); k.kind() != request.Write {
				k.request().Query.SetLimit(k.reserve)
			}
		}
		c.batch = append(c.batch, request.Sequence(parts))
	default:
		for k := range l.calls {
			c.batch = k.begin(c.batch)
		}
	}
}

// answer admits a call whose reply is already in its buffer.
func (c *conn) answer(k *call) {
	c.admit(k)
	k.state = answered
	c.settle(k)
}

// advance does all that can be done without waiting.
func (c *conn) advance() {
	if !c.withdrawn && c.givenUp.Load() {
		c.withdraw()
	}
	c.collected = c.finished.swap(c.collected)
	c.now = c.server.uptime()
	if len(c.collected) > 0 {
		c.pushGrant()
	}
	for i, k := range c.collected {
		last := len(c.collected) - 1
		prefetch.Object(c.collected[min(i+6, last)])
		prefetch.Bytes(c.collected[min(i+3, last)].request().Items)
		c.collect(k)
	}
	c.advanceQueue()
	// A fetch waits for as long as its group does, and no tagged reply need wait for it.
	for c.tagged && c.queue.head != nil && c.queue.head.state == fetching {
		c.fetchingAside += c.queue.pop().fetched
		c.advanceQueue()
	}
	if len(c.batch) > 0 {
		c.server.backend.Submit(c.batch)
		clear(c.batch)
		c.batch = c.batch[:0]
	}
	if c.calls == 0 && (c.readDone || c.mostCalls*tableCost > idleInput && !c.account.budget.within(forKeeping)) {
		c.dropTables()
	}
	c.post()
}

// advanceQueue ends the calls at the head of the queue, and starts what the others need.
func (c *conn) advanceQueue() {
	for c.queue.head != nil && c.queue.head.state == ready && !c.queue.head.incomplete {
		c.emit(c.queue.pop())
		c.headAt = c.out.appended
	}
	if k := c.queue.head; k != nil && c.headMayGrow() {
		switch k.state {
		case cramped:
			c.repeat(k)
		case ready, fetching:
			c.fetchResponses(true)
		}
	}
	c.fetchResponses(false)
	c.fetchAhead()
}

// post charges what the connection holds and does not use, and posts the account.
func (c *conn) post() {
	spare := c.out.spare() + (c.mostCalls-c.calls)*tableCost + len(c.loads)*groupLoadCost
	if c.tx != nil {
		spare += cap(c.tx.queue) - len(c.tx.queue)
	}
	c.account.spare = int64(spare)
	c.account.post()
	c.intake.post(c.now)
}

// dropTables gives back what has grown with the number of calls. There must be none.
func (c *conn) dropTables() {
	c.finished.swap(nil)
	c.batch, c.collected, c.loads, c.slots, c.mostCalls = nil, nil, nil, newSlotOrder(), 0
}

// headMayGrow reports whether the head of the queue may take all the room it needs.
// It waits until the replies before it are sent, so that a slow client costs little memory.
// But a client that is blocked in a write takes no reply. If it may be, the head needs only
// room among the unsent replies. The calls behind it do not count against that room, because
// they cannot end before it does. A response expires, so its fetch does not wait for the lookahead.
func (c *conn) headMayGrow() bool {
	urgent := c.inputWaits || c.readerWaits && !c.headIsCramped()
	return c.out.sent >= c.headAt || urgent && c.account.allows(c.out.unsent())
}

func (c *conn) headIsCramped() bool { return c.queue.head != nil && c.queue.head.state == cramped }

// collect takes k back from the Backend.
func (c *conn) collect(k *call) {
	if k.state == fetching {
		k.state, k.incomplete = ready, false
		if !k.queued {
			c.fetchingAside -= k.fetched
			c.emit(k)
			c.headAt = c.out.appended
		}
		return
	}
	if k.work > 0 && !k.request().Skipped {
		c.repayCredit(k)
	}
	if k.load > 0 {
		c.noteAnswer(k)
	}
	c.recount(k)
	if k.loan > 0 {
		c.repay(k)
	}
	k.state, k.incomplete = answered, k.canComplete()
	if k.incomplete && k.lacking == nil {
		k.lacking = c.lacking.PushBack(k)
	}
	if r := k.request(); r.Skipped {
		k.state = held
	} else if k.values > 0 && !r.Refused {
		if len(r.Items) > 0 {
			c.guess.learn(len(r.Items) / k.values)
		} else if r.Query.Limit() < command.MaxReply && !c.broken {
			k.state = cramped
		}
	}
	c.settle(k)
}

// settle sends a call that has stopped running on its way.
func (c *conn) settle(k *call) {
	switch {
	case k.slot != noSlot:
		c.run(c.slots.leave(k))
	case k.state == cramped:
		c.queue.push(k)
	case k.queued:
		k.state = ready
	case k.incomplete:
		k.state = ready
		c.queue.push(k)
	default:
		c.emit(k)
	}
}

// repeat runs the cramped head of the queue again, with more room.
// That is safe because a read has no effect, and takes place at any instant
// before its reply.
func (c *conn) repeat(k *call) {
	if k.slot != noSlot && !c.slots.isStill(k.slot) {
		return
	}
	if !c.broken && !c.widen(k) {
		return
	}
	l := leg{head: k, n: 1}
	if k.slot != noSlot {
		l = c.slots.repeat(k)
	}
	c.run(l)
}

// emit encodes k's reply, and ends k.
func (c *conn) emit(k *call) {
	dst := c.out.buffer(&c.account)
	size := len(k.request().Items) + k.values*argHeader
	if len(k.reqs) > 1 || k.request().Response != nil {
		size = c.roomToShow(k)
	}
	if len(k.request().Query)+len(k.request().Write) == 0 {
		size += len(k.buf) // which is the reply
	}
	c.mu.work(size)
	if size > smallRoom || len(dst) > copyStep {
		dst = grow(dst, size+len(k.reqs)*verdictRoom) // at once, since growing by steps would leave a quarter unused
	}
	c.out.large = c.out.large || c.mu.hasCore
	if k.tag != 0 {
		dst = resp.AppendInt(resp.AppendArray(dst, 2), k.tag)
	}
	c.account.add(c.out.extend(k.form(dst, k)) - k.cost)
	prefetch.Room(c.out.buffer(&c.account))
	c.calls--
	k.recycle()
}

// await makes the reader wait, with the mutex released, until done holds.
func (c *conn) await(done func() bool) {
	c.readerWaits, c.inputWaits = true, c.lookahead.full()
	defer func() { c.readerWaits, c.inputWaits = false, false }()
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	long := false
	wait := func() {
		select {
		case <-c.wakeReader:
		case <-recheck.C:
			long = true
		}
	}
	for c.flush(); !done(); c.flush() {
		needsInput := !c.inputWaits && c.headIsCramped() && !c.headMayGrow()
		if needsInput && !c.account.fits(lookaheadCost-c.lookahead.size(), forInput) {
			c.inputWaits = true // for all that we can know
			continue
		}
		if needsInput {
			c.account.lookahead = lookaheadCost
		}
		c.mu.Unlock()
		if needsInput {
			c.traffic.Add(c.lookahead.fillDuring(wait, c.source(), c.wakeReader))
		} else {
			wait()
		}
		c.mu.Lock()
		c.account.lookahead = int64(c.lookahead.size())
		c.inputWaits = c.lookahead.full()
		if long {
			long = false
			c.noteHangUp()
		}
	}
}

// flush is the reader's advance, which leaves the sending to the writer.
func (c *conn) flush() {
	c.advance()
	if c.out.waiting() {
		c.wakeWriter.raise()
	}
}

// barrier waits for every call so far. Around a command that has no one slot,
// it keeps an ordinary connection's order.
func (c *conn) barrier() {
	if !c.tagged && c.calls > 0 {
		c.await(func() bool { return c.calls == 0 })
	}
}
