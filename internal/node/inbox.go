package node

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/admission"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// maxInboxBytes is how much of one lane may wait for the loop before the
// connections that deliver it must wait too. It also bounds a turn, so each write
// that is forwarded or asked about counts for more than its size.
const maxInboxBytes = 16 << 20

// A submission that costs up to smallSubmission may pass those of other sources, until a turn has passingQuota of such.
const (
	smallSubmission = 256
	passingQuota    = 1024
)

// An inbox is where other goroutines leave work for the loop.
//
// It takes only a quota of requests for each turn, counted by [admission.Cost], and connections
// that have more wait in line. A source that sends little need not wait for those that send
// much: small submissions have a second quota.
//
// Invariants:
//  1. There is a backlog only while the mail holds its quota of requests.
//  2. The requests of one source enter the mail in the order of their submission.
type inbox struct {
	wake chan struct{} // holds one token

	mu    sync.Mutex
	room  sync.Cond
	mail  []mail // by shard
	bytes [message.Lanes]int
	delivery

	quota   int
	passed  int           // the cost in the mail that has passed the backlog
	backlog []submission  // oldest first
	waiting map[int64]int // how many of those each source has
}

// A submission is requests that wait for a place in the mail.
type submission struct {
	requests []*request.Request
	placed   chan struct{}
}

// A delivery is what the loop gets from its inbox besides the shards' mail.
type delivery struct {
	messages, requests int
	cost               int  // of the requests
	heldBack           bool // there are requests, and they were left
	downs              []cluster.NodeID
	pings              []timedPing      // and pongs
	dataFrom           []cluster.NodeID // the sender of each frame of data
	calls              []func()
	closed             bool
}

func newInbox(shards int) *inbox {
	in := &inbox{wake: make(chan struct{}, 1), mail: make([]mail, shards), quota: leastQuota, waiting: map[int64]int{}}
	in.room.L = &in.mu
	return in
}

func (in *inbox) signal() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

// put runs add under the lock, unless the inbox is closed, and reports whether it did.
func (in *inbox) put(add func()) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		add()
	}
	return !in.closed
}

// submit is [Node.Submit].
func (in *inbox) submit(reqs []*request.Request) (placed chan struct{}) {
	open := in.put(func() {
		if in.requests == 0 { // otherwise the loop knows to come back
			in.signal()
		}
		if in.cost < in.quota || in.pass(reqs) {
			in.place(reqs)
		} else {
			in.waiting[reqs[0].Source]++
			placed = make(chan struct{})
			in.backlog = append(in.backlog, submission{slices.Clone(reqs), placed})
		}
	})
	if !open {
		turnAway(reqs)
	}
	return placed
}

// pass reports whether reqs may enter the mail before the backlog, and if so counts them.
func (in *inbox) pass(reqs []*request.Request) bool {
	cost := 0
	for _, r := range reqs {
		if cost += admission.Cost(r); cost > smallSubmission {
			return false
		}
	}
	if len(reqs) > 0 && (in.passed >= passingQuota || in.waiting[reqs[0].Source] > 0) {
		return false
	}
	in.passed += cost
	return true
}

func turnAway(reqs []*request.Request) {
	for _, r := range reqs {
		if r.Parts != nil {
			turnAway(r.Parts)
			continue
		}
		r.Outcome, r.Refused = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}, true
		r.Owner.Finished(r)
	}
}

func (in *inbox) place(reqs []*request.Request) {
	for _, r := range reqs {
		m := &in.mail[shardOf(r.Group, len(in.mail))]
		m.requests = append(m.requests, r)
		in.requests += 1 + len(r.Parts)
		in.cost += admission.Cost(r)
	}
}

// refill moves the backlog into the mail, as far as a new quota allows.
func (in *inbox) refill(quota int) {
	for in.quota = quota; len(in.backlog) > 0 && in.cost < quota; in.backlog = in.backlog[1:] {
		source := in.backlog[0].requests[0].Source
		if in.waiting[source]--; in.waiting[source] == 0 {
			delete(in.waiting, source)
		}
		in.place(in.backlog[0].requests)
		close(in.backlog[0].placed)
		in.backlog[0] = submission{}
	}
}

// deliver takes the messages of a frame, waiting for room if need be.
func (in *inbox) deliver(from cluster.NodeID, lane message.Lane, messages []message.Message, bytes int) {
	in.put(func() {
		for in.bytes[lane] > maxInboxBytes && !in.closed {
			in.room.Wait()
		}
		before := in.messages
		for _, m := range messages {
			if m.ForMonitor() {
				in.pings = append(in.pings, timedPing{m, time.Now()})
				continue
			}
			list := &in.mail[shardOf(m.Group, len(in.mail))].messages[lane]
			*list = append(*list, m)
			in.messages++
			bytes += world.BytesPerWrite * writesIn(m.Body)
		}
		if lane == message.Data && in.messages > before {
			in.dataFrom = append(in.dataFrom, from)
		}
		in.bytes[lane] += bytes
		in.signal()
	})
}

func writesIn(body message.Body) int {
	switch body := body.(type) {
	case *message.Forward:
		return len(body.Proposals)
	case *message.Question:
		return len(body.Subjects)
	}
	return 0
}

func (in *inbox) down(node cluster.NodeID) {
	in.put(func() { in.downs = append(in.downs, node); in.signal() })
}

// post has the loop run f while no shard is at work, and reports whether it will.
func (in *inbox) post(f func()) bool {
	return in.put(func() { in.calls = append(in.calls, f); in.signal() })
}

func (in *inbox) close() {
	in.put(func() { in.closed = true; in.refill(math.MaxInt); in.room.Broadcast(); in.signal() })
}

// take exchanges the inbox's mail for the shards', which is empty. If it
// takes the requests too, the next take's are limited to about quota.
func (in *inbox) take(shards []*shard, requestsToo bool, quota int) delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	select {
	case <-in.wake: // for something that this turn deals with
	default:
	}

	got, requestsToo := in.delivery, requestsToo || in.closed
	in.delivery, in.bytes = delivery{closed: in.closed}, [message.Lanes]int{}
	for i, s := range shards {
		m := &in.mail[i]
		if m.messages, s.mail.messages = s.mail.messages, m.messages; requestsToo {
			m.requests, s.mail.requests = s.mail.requests, m.requests
		}
	}
	if requestsToo {
		in.passed = 0
		in.refill(quota)
	} else {
		in.requests, got.requests = got.requests, 0
		in.cost, got.cost = got.cost, 0
	}
	got.heldBack = in.requests > 0
	in.room.Broadcast()
	return got
}
