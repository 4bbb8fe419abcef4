package front

import (
	"container/list"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A Call is one command, from when it is parsed until its reply is encoded.
// While it is running, its requests belong to the Cluster; all else is guarded
// by its connection's mutex.
type Call struct {
	// The handler of its command sets these.
	Slot    int // on which it must keep its turn, or noSlot
	form    Form
	Reqs    []request.Request // mostly one[:]
	Buf     []byte            // the Write or Query, or the reply if the cluster has no part in it
	Values  int               // how many the answer holds; they may not fit in what is reserved
	Reserve int               // bytes set aside for the answer
	Kept    int               // bytes that its form keeps
	Block   time.Duration     // for which it has asked to wait

	Style // the connection's, when the command came

	pipeline   *Pipeline
	command    *Label
	state      callState
	incomplete bool       // it has yet to fetch a response
	once       bool       // its write has ONCE
	first      bool       // it goes before those that wait for credit
	unleased   bool       // its write has REQ, and may follow one with ONCE
	packet     packetSlot // while it runs, if it is a read and its connection keeps a gap
	tag        int64      // its number on a tagged connection, or 0
	turn       int64      // among its connection's writes with ONCE
	one        [1]request.Request

	cost          int   // as charged to the connection
	weight        int   // in its connection's backlog
	load          int32 // in its group's, on a tagged connection
	work          int32 // as charged to its credit
	paced         int32 // as charged to a proxy's window
	overcommitted int64 // see overcommit
	fetched       int64 // bytes of responses that it has asked for, which are part of its cost
	class         int   // of the pool that it came from

	came     time.Duration // the earliest that its command can have come
	read     time.Duration // when its command was
	admitted time.Duration // when it became its connection's next
	began    time.Duration // when it was last run

	bundle *bundle // if other reads have joined it
	waiter *waiter // while it may block

	queued      bool
	nextInQueue *Call
	nextInSlot  *Call
	deferred    *list.Element // its place among the deferred calls
	lacking     *list.Element // its place in the connection's list of that name
}

// A Style is how a client has asked for its replies to be worded.
type Style struct {
	Version   resp.Version
	MinusZero bool // it reads [resp.MinusZero], if its connection is tagged
	TellsWon  bool // it reads a further field in a verdict whose result misleads

	MayLackCollections bool // it is a proxy that may not know their types, or their kinds of reply
}

// A Label is what a pipeline knows of a kind of command.
type Label struct {
	Name     string // in lower case; a subcommand's is "parent|child"
	IsScript bool
	Copies   bool // it may fill one key from others, so its size says nothing of its work
}

// NoSlot is the slot of a call that has no order to keep.
const NoSlot = request.NoSlot

type callState uint8

const (
	held      callState = iota // until the round before it on its slot is over
	running                    // with the Cluster
	truncated                  // a read whose answer did not fit; it must run again
	answered                   // but it runs again if a read before it on its slot is truncated
	ready                      // its reply is final, unless it is incomplete
	fetching                   // its responses, after it was ready
)

// Request returns the first of k's requests.
func (k *Call) Request() *request.Request { return &k.Reqs[0] }

func (k *Call) kind() request.Kind { return k.Request().Kind }

// isOrdinary reports whether k is a read or a write, and no question about a node or about another write.
func (k *Call) isOrdinary() bool {
	r := k.Request()
	return r.Kind == request.Read || r.Kind == request.Write && len(r.Write) > 0 && r.Write.Kind() != command.Void
}

// isLike reports whether the two may run in one round.
func (k *Call) isLike(other *Call) bool {
	return k.kind() == other.kind() && k.unleased == other.unleased
}

// Finished implements [request.Owner].
// Of a burst of calls, only the first wakes the driver, and the last read of a packet.
func (k *Call) Finished(r *request.Request) {
	p := k.pipeline
	if k.once && r == k.Request() && k.Slot != NoSlot && !r.Skipped {
		p.openIDs.addIfOpen(r, k.Slot, k.turn) // here, before the Cluster goes on to the next write
	}
	k.handBack()
}

func (k *Call) handBack() {
	p := k.pipeline
	switch first, endsPacket := p.finished.push(k); {
	case endsPacket:
		p.driver.WakeNow()
	case first:
		p.driver.Wake()
	}
}

// A countdown owns the requests of a call that has several.
type countdown struct {
	call *Call
	left atomic.Int32
}

func (d *countdown) Finished(r *request.Request) {
	if d.left.Add(-1) == 0 {
		d.call.Finished(r)
	}
}

// begin appends k's requests to batch, ready to be submitted.
func (k *Call) begin(batch []*request.Request) []*request.Request {
	var owner request.Owner = k
	if len(k.Reqs) > 1 {
		d := &countdown{call: k}
		d.left.Store(int32(len(k.Reqs)))
		owner = d
	}
	k.state, k.began = running, k.pipeline.Now
	if p := k.pipeline; p.toldGap > 0 && k.kind() == request.Read && k.waiter == nil {
		k.packet = p.packet.add()
	}
	for i := range k.Reqs {
		r := &k.Reqs[i]
		r.Owner, r.Items, r.Refused, r.Skipped = owner, r.Items[:0], false, false
		r.Source, r.Slot, r.Waited = k.pipeline.ID, int16(k.Slot), k.Waited()
		r.Queued = k.began - k.read
		k.pipeline.usedGroups.add(r.Group)
		batch = append(batch, r)
	}
	return batch
}

// dismiss finishes k without running it.
func (k *Call) dismiss(f Form) {
	r := k.Request()
	k.state, k.form, r.Refused, r.Skipped = running, f, true, false
	k.Finished(r)
}

func dismissedForm(dst []byte, k *Call) []byte {
	if k.pipeline.Revoked.Load() {
		return wording.AppendFailure(dst, k.worded(ErrRevoked))
	}
	return wording.AppendFailure(dst, k.worded(ErrStopping))
}

// MaxPooled bounds the buffers that a call keeps in class 0.
const MaxPooled = 2 << 10

// NewCall returns a call whose command and answer should take about size bytes.
func (p *Pipeline) NewCall(size int, f Form) *Call {
	class := min(bits.Len(uint(size>>10)), len(p.env.pools.calls)-1)
	k := p.env.pools.calls[class].get(p.env.Orderly)
	if class == 0 && len(p.batch) >= upcomingFrom {
		k = p.exchange(k)
	} else if class > 0 && !p.Account.budget.Within(ForSpeed) {
		k.Buf, k.one[0].Items = nil, nil
	}
	k.pipeline, k.class, k.form, k.Slot, k.Reqs = p, class, f, NoSlot, k.one[:]
	k.came, k.read = p.came, p.readAt
	return k
}

// upcoming is the small calls that a connection will use next. One from the pool
// has left the cache, so it is taken early and prefetched.
type upcoming [2]*Call

// A batch uses them from so many requests on. Those of a connection with fewer would have left the cache again by its next visit.
const upcomingFrom = 4

// upcomingCost is the most that they hold. It is charged to the server's budget,
// not the connection's account, which must be empty when no reply is owed.
const upcomingCost = 2 * (CallCost + MaxPooled)

// exchange returns the first of them, and puts k last.
func (p *Pipeline) exchange(k *Call) *Call {
	u := &p.upcoming
	if u[0] == nil {
		*u = upcoming{p.env.pools.calls[0].get(p.env.Orderly), p.env.pools.calls[0].get(p.env.Orderly)}
		p.Account.Aside += upcomingCost
	}
	first := u[0]
	u[0], u[1] = u[1], k
	prefetch.Object(k)
	prefetch.Room(u[0].Buf[:0:min(cap(u[0].Buf), 64)])
	return first
}

// ExpectWrite prefetches all of the next call's buffer, where a read needs only its start.
func (p *Pipeline) ExpectWrite() {
	if next := p.upcoming[0]; next != nil && len(p.batch) >= upcomingFrom {
		prefetch.Room(next.Buf)
	}
}

// DropUpcoming is for a connection that will start no calls for a while.
func (p *Pipeline) DropUpcoming() {
	if p.upcoming[0] != nil {
		p.upcoming = upcoming{}
		p.Account.Aside -= upcomingCost
	}
}

// Recycle gives k to the pool, from which any connection may take it.
func (k *Call) Recycle() {
	if k.queued || k.lacking != nil {
		panic("front: a call that is still queued was recycled")
	}
	if k.bundle != nil {
		k.endBundle()
	}
	buf, items, class, env := k.Buf[:0], k.one[0].Items[:0], k.class, k.pipeline.env
	if cap(buf)+cap(items) > MaxPooled<<class {
		buf, items = nil, nil
	}
	*k = Call{Buf: buf}
	k.one[0].Items = items
	env.pools.calls[class].put(k, env.Orderly)
}

// A callQueue is a FIFO of calls.
type callQueue struct {
	head, tail *Call

	passed  *Call // if not nil, no call up to this one has a fetch to start
	fetched int64 // by all its calls
}

func (q *callQueue) nextToFetch() *Call {
	if q.passed == nil {
		return q.head
	}
	return q.passed.nextInQueue
}

// push puts k last. A call that is in the queue already keeps its place.
func (q *callQueue) push(k *Call) {
	if k.queued {
		return
	}
	k.queued = true
	if q.head == nil {
		q.head = k
	} else {
		q.tail.nextInQueue = k
	}
	q.tail = k
}

func (q *callQueue) pop() *Call {
	k := q.head
	q.head = k.nextInQueue
	if q.head == nil {
		q.tail = nil
	}
	if q.passed == k {
		q.passed = nil
	}
	q.fetched -= k.fetched
	k.queued, k.nextInQueue = false, nil
	return k
}

// A finishedList carries calls from the Cluster's goroutines to a connection's.
type finishedList struct {
	mu      sync.Mutex
	calls   []*Call
	packets openPackets
}

// await counts the reads of a packet that are about to be submitted.
func (l *finishedList) await(slot packetSlot, reads int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.packets.begin(slot, reads)
}

// push adds k, and reports whether it is the first in the list, and whether the last read of its packet.
func (l *finishedList) push(k *Call) (first, endsPacket bool) {
	l.mu.Lock()
	if k.packet != 0 {
		endsPacket, k.packet = l.packets.finish(k.packet), 0
	}
	l.calls = append(l.calls, k)
	first = len(l.calls) == 1
	l.mu.Unlock()
	return first, endsPacket
}

// swap empties the list, which takes over the memory of an earlier result.
func (l *finishedList) swap(used []*Call) ([]*Call, packetNews) {
	clear(used)
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.calls
	l.calls = used[:0]
	return calls, l.packets.takeNews()
}
