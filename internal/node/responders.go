package node

import (
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// responders has each group's latest [readindex.Responder]. Its shard stores that, and any receiver loads it.
type responders map[cluster.GroupID]*atomic.Pointer[readindex.Responder]

func newResponders(groups []cluster.GroupID) responders {
	rs := responders{}
	for _, g := range groups {
		rs[g] = new(atomic.Pointer[readindex.Responder])
		rs[g].Store(new(readindex.Responder))
	}
	return rs
}

var encoders = sync.Pool{New: func() any { return new(message.Encoder) }}

// answer replies in one frame to the checks that need no shard, and returns the other messages.
func (rs responders) answer(peers *transport.Transport, from cluster.NodeID, messages []message.Message) []message.Message {
	replies := encoders.Get().(*message.Encoder)
	defer encoders.Put(replies)
	rest := messages[:0]
	for i := range messages {
		if reply, ok := rs.replyTo(&messages[i]); ok && reply.To == from {
			replies.Add(&reply)
		} else {
			rest = append(rest, messages[i])
		}
	}
	if len(rest) < len(messages) {
		peers.Send(from, transport.Control, replies.Frame())
		replies.Reset()
		clear(messages[len(rest):])
	}
	return rest
}

func (rs responders) replyTo(m *message.Message) (reply message.Message, ok bool) {
	if _, isCheck := m.Body.(*message.LeaderCheck); !isCheck || rs[m.Group] == nil {
		return reply, false
	}
	return rs[m.Group].Load().Answer(m)
}
