package node

import (
	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/transport"
)

// maxFrame is the size at which a frame is sent without waiting for the end of the turn.
const maxFrame = 1 << 20

var lanes = [message.Lanes]transport.Lane{
	message.Control: transport.Control,
	message.Data:    transport.Data,
	message.Bulk:    transport.Bulk,
}

// An outbox gathers the messages of one turn of a loop into a frame for each peer and lane.
type outbox struct {
	peers  *transport.Transport
	frames map[destination]*frame
	filled [message.Lanes][]*frame
}

type destination struct {
	node cluster.NodeID
	lane message.Lane
}

type frame struct {
	destination
	message.Encoder
}

func (o *outbox) add(to cluster.NodeID, m *message.Message) {
	dest := destination{to, m.Lane()}
	f := o.frames[dest]
	if f == nil {
		f = &frame{destination: dest}
		o.frames[dest] = f
	}
	if len(f.Frame()) == 0 {
		o.filled[dest.lane] = append(o.filled[dest.lane], f)
	}
	if f.Add(m); len(f.Frame()) >= maxFrame {
		o.send(f)
	}
}

func (o *outbox) send(f *frame) {
	if len(f.Frame()) > 0 {
		o.peers.Send(f.node, lanes[f.lane], f.Frame())
		f.Reset()
	}
}

func (o *outbox) flush() {
	for lane, frames := range o.filled {
		for _, f := range frames {
			o.send(f)
		}
		o.filled[lane] = frames[:0]
	}
}

// A receiver sorts incoming messages to the loops.
type receiver struct{ *Node }

func (r receiver) Deliver(_ cluster.NodeID, _ transport.Lane, frame []byte) error {
	messages, err := message.Decode(make([]message.Message, 0, 16), frame)
	if err != nil {
		return err
	}
	// A frame comes from one loop of the sender's, so it is usually all for one of ours.
	for total := len(messages); len(messages) > 0; {
		l, n := r.loopOf(messages[0].Group), 1
		for n < len(messages) && r.loopOf(messages[n].Group) == l {
			n++
		}
		l.inbox.deliver(messages[0].Lane(), messages[:n], len(frame)*n/total)
		messages = messages[n:]
	}
	return nil
}

func (r receiver) Down(from cluster.NodeID) {
	for _, l := range r.loops {
		l.inbox.post(func() { l.host.Down(from) })
	}
}
