package node

import (
	"sync"

	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/request"
)

// maxInboxBytes is how much of one lane may wait for a loop before the
// connections that deliver it must wait too.
const maxInboxBytes = 16 << 20

// An inbox is where other goroutines leave work for a loop.
type inbox struct {
	wake chan struct{} // holds one token

	mu       sync.Mutex
	room     sync.Cond
	mail     mail
	bytes    [message.Lanes]int
	requests []*request.Request
	closed   bool
}

// mail is all the work that is not paced.
type mail struct {
	messages [message.Lanes][]message.Message
	calls    []func() // run after the messages
}

func newInbox() *inbox {
	in := &inbox{wake: make(chan struct{}, 1)}
	in.room.L = &in.mu
	return in
}

func (in *inbox) signal() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

// submit takes the requests that are this loop's.
func (in *inbox) submit(reqs []*request.Request, mine func(i int) bool) {
	in.mu.Lock()
	had := len(in.requests)
	for i, r := range reqs {
		if mine(i) {
			in.requests = append(in.requests, r)
		}
	}
	first := had == 0 && len(in.requests) > 0 // the loop already knows of any others
	var late []*request.Request
	if in.closed {
		late, in.requests = in.requests[had:], in.requests[:had:had]
	}
	in.mu.Unlock()

	if turnAway(late); first {
		in.signal()
	}
}

func turnAway(reqs []*request.Request) {
	for _, r := range reqs {
		r.Outcome, r.Refused = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}, true
		r.Owner.Finished(r)
	}
}

// deliver takes messages that stand for about so many bytes, waiting for room if need be.
func (in *inbox) deliver(lane message.Lane, messages []message.Message, bytes int) {
	in.mu.Lock()
	for in.bytes[lane] > maxInboxBytes && !in.closed {
		in.room.Wait()
	}
	if !in.closed {
		in.mail.messages[lane] = append(in.mail.messages[lane], messages...)
		in.bytes[lane] += bytes
	}
	in.mu.Unlock()
	in.signal()
}

// post has the loop run f, and reports whether it will.
func (in *inbox) post(f func()) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.mail.calls = append(in.mail.calls, f)
		in.signal()
	}
	return !in.closed
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.room.Broadcast()
	in.signal()
}

// take exchanges the inbox's mail for an empty one, and says what else it holds.
func (in *inbox) take(m *mail) (requests, closed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	*m, in.mail, in.bytes = in.mail, *m, [message.Lanes]int{}
	in.room.Broadcast()
	return len(in.requests) > 0, in.closed
}

// takeRequests exchanges the inbox's requests for an empty list.
func (in *inbox) takeRequests(empty []*request.Request) []*request.Request {
	in.mu.Lock()
	defer in.mu.Unlock()
	reqs := in.requests
	in.requests = empty
	return reqs
}
