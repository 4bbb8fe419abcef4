package node

import (
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// A receiver is the node as its transport sees it.
type receiver struct {
	inbox   *inbox
	checks  checks
	outbox  *outbox
	shared  *sharedLanes
	peers   *transport.Transport
	sender  *reactor.Task // it drives the monitor
	started time.Time     // the node's clock
}

// messageLists holds the lists into which frames are decoded.
var messageLists = sync.Pool{New: func() any { return new([]message.Message) }}

func (r receiver) Deliver(from cluster.NodeID, lane transport.Lane, frame []byte) error {
	list := messageLists.Get().(*[]message.Message)
	messages, err := message.Decode(*list, frame)
	if err != nil {
		return err
	}
	if lane == transport.Control {
		answerPings(r.peers, messages, time.Since(r.started))
	}
	rest := r.checks.take(from, messages, r.answer)
	if lane == transport.Data && len(rest) < len(messages) && !slices.ContainsFunc(rest, forShard) {
		r.inbox.noteData(from)
	}
	r.inbox.deliver(from, message.Lane(lane), rest, len(frame))
	r.sender.Wake()
	*list = emptied(messages)
	messageLists.Put(list)
	return nil
}

// answer sends the answers to a peer's checks: at once, unless they can share the round's frame.
func (r receiver) answer(to cluster.NodeID, frame []byte) {
	if slices.Contains(r.shared.nodes(), to) {
		r.outbox.add(destination{to, message.Data}, frame)
	} else {
		r.peers.Send(to, transport.Control, frame)
	}
}

func forShard(m message.Message) bool { return !m.ForMonitor() }

func (r receiver) Down(from cluster.NodeID) { r.inbox.down(from) }
