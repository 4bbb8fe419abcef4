package node

import (
	"sync"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/request"
)

// maxInboxBytes is how much of one lane may wait for the loop before the
// connections that deliver it must wait too. It also bounds a turn.
const maxInboxBytes = 16 << 20

// maxIntake is how many requests a shard takes in one turn. A turn that took a
// whole backlog would be too long between heartbeats.
const maxIntake = 8192

// An inbox is where other goroutines leave work for the loop.
type inbox struct {
	wake chan struct{} // holds one token

	mu    sync.Mutex
	room  sync.Cond
	mail  []mail // by shard
	bytes [message.Lanes]int
	delivery
}

// A delivery is what the loop gets from its inbox besides the shards' mail.
type delivery struct {
	messages, requests int
	heldBack           bool // there are requests, and they were left
	downs              []cluster.NodeID
	calls              []func()
	closed             bool
}

func newInbox(shards int) *inbox {
	in := &inbox{wake: make(chan struct{}, 1), mail: make([]mail, shards)}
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

func (in *inbox) submit(reqs []*request.Request) {
	open := in.put(func() {
		if in.requests == 0 { // otherwise the loop knows to come back
			in.signal()
		}
		for _, r := range reqs {
			m := &in.mail[shardOf(r.Group, len(in.mail))]
			m.requests = append(m.requests, r)
		}
		in.requests += len(reqs)
	})
	for i := 0; !open && i < len(reqs); i++ {
		r := reqs[i]
		r.Outcome, r.Refused = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}, true
		r.Owner.Finished(r)
	}
}

// deliver takes the messages of a frame, waiting for room if need be.
func (in *inbox) deliver(lane message.Lane, messages []message.Message, bytes int) {
	in.put(func() {
		for in.bytes[lane] > maxInboxBytes && !in.closed {
			in.room.Wait()
		}
		for _, m := range messages {
			list := &in.mail[shardOf(m.Group, len(in.mail))].messages[lane]
			*list = append(*list, m)
		}
		in.bytes[lane] += bytes
		in.messages += len(messages)
		in.signal()
	})
}

func (in *inbox) down(node cluster.NodeID) {
	in.put(func() { in.downs = append(in.downs, node); in.signal() })
}

// post has the loop run f while no shard is at work, and reports whether it will.
func (in *inbox) post(f func()) bool {
	return in.put(func() { in.calls = append(in.calls, f); in.signal() })
}

func (in *inbox) close() {
	in.put(func() { in.closed = true; in.room.Broadcast(); in.signal() })
}

// take exchanges the inbox's mail for the shards', which is empty.
func (in *inbox) take(shards []*shard, requestsToo bool) delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	select {
	case <-in.wake: // for something that this turn deals with
	default:
	}

	got, requestsToo := in.delivery, requestsToo || in.closed
	in.delivery, in.bytes = delivery{closed: in.closed}, [message.Lanes]int{}
	if !requestsToo {
		in.requests, got.requests, got.heldBack = got.requests, 0, got.requests > 0
	}
	for i, s := range shards {
		m := &in.mail[i]
		switch m.messages, s.mail.messages = s.mail.messages, m.messages; {
		case !requestsToo:
		case len(m.requests) <= maxIntake || in.closed:
			m.requests, s.mail.requests = s.mail.requests, m.requests
		default:
			s.mail.requests, m.requests = append(s.mail.requests, m.requests[:maxIntake]...), m.requests[maxIntake:]
			in.requests, got.heldBack = in.requests+len(m.requests), true
		}
	}
	in.room.Broadcast()
	return got
}
