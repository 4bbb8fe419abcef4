package node

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// checks is the part of confirming reads that takes no shard's turn.
type checks struct {
	responders *readindex.Responders
	own        *readindex.NodeChecks
	answered   func() // is called after an answer to one of its own
}

func newChecks(self cluster.NodeID, steady func() time.Duration, answered func()) checks {
	return checks{
		responders: readindex.NewResponders(new(sync.Mutex), self, rand.Uint64(), steady),
		own:        readindex.NewNodeChecks(new(sync.Mutex), rand.Uint64()),
		answered:   answered,
	}
}

var encoders = sync.Pool{New: func() any { return new(message.Encoder) }}

// take deals with the checks and answers that need no shard, and returns the other messages. It replies in one frame.
func (c checks) take(from cluster.NodeID, messages []message.Message, send func(to cluster.NodeID, frame []byte)) []message.Message {
	replies := encoders.Get().(*message.Encoder)
	defer encoders.Put(replies)
	rest := messages[:0]
	for i := range messages {
		m := &messages[i]
		if answer, ok := m.Body.(*message.NodeCheckResp); ok {
			c.own.Receive(from, answer)
			c.answered()
		} else if reply, ok := c.responders.Answer(m); ok && reply.To == from {
			replies.Add(&reply)
		} else {
			rest = append(rest, *m)
		}
	}
	clear(messages[len(rest):])
	if len(replies.Frame()) > 0 {
		send(from, replies.Frame())
		replies.Reset()
	}
	return rest
}
