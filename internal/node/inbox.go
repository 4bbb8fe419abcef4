package node

import (
	"sync"
	"time"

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

// An inbox is where other goroutines leave work for the loop. It takes every request:
// their senders are bounded by credit (package flow).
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
	pings              []timedPing      // and pongs
	dataFrom           []cluster.NodeID // the sender of each frame of data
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

// submit is [Node.Submit].
func (in *inbox) submit(reqs []*request.Request) {
	open := in.put(func() {
		if in.requests == 0 { // otherwise the loop knows to come back
			in.signal()
		}
		for _, r := range reqs {
			m := &in.mail[shardOf(r.Group, len(in.mail))]
			m.requests = append(m.requests, r)
			in.requests += 1 + len(r.Parts)
		}
	})
	if !open {
		turnAway(reqs)
	}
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
	in.put(func() { in.closed = true; in.room.Broadcast(); in.signal() })
}

// take exchanges the inbox's mail for the shards', which is empty. It leaves the requests unless requestsToo.
func (in *inbox) take(shards []*shard, requestsToo bool) delivery {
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
	if !requestsToo {
		in.requests, got.requests = got.requests, 0
	}
	got.heldBack = in.requests > 0
	in.room.Broadcast()
	return got
}
