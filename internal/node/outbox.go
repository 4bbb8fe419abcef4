package node

import (
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// worthSending is so many bytes for one lane that gathering more saves nothing.
const worthSending = 64 << 10

// maxDestinations is more than the largest cluster has, so the rest are nodes that have been removed.
const maxDestinations = 4096

// An outbox joins the shards' messages for each peer and lane. Those of one shard leave in their order.
type outbox struct {
	peers  *transport.Transport
	urgent atomic.Bool // urgent frames have been posted since the last flush

	mu    sync.Mutex
	lanes map[destination]*outLane
	used  []*outLane // since the last flush

	flushing []*outLane // these two are for the sender
	listed   []destination
}

type outLane struct {
	destination
	used     bool   // guarded by the outbox's mutex,
	gathered []byte // as is this

	sending sync.Mutex // is taken first
	spare   []byte
}

// post takes fs's messages, and empties it. Once a lane has enough, the caller sends that itself.
func (o *outbox) post(fs *frames, keep int) {
	for _, f := range fs.filled {
		o.add(f.destination, f.Frame())
	}
	if fs.urgent {
		o.urgent.Store(true)
	}
	fs.reset(keep)
}

// add is post for one frame.
func (o *outbox) add(to destination, frame []byte) {
	if lane, taken := o.gather(to, frame); !taken {
		o.send(lane, frame)
	}
}

func (o *outbox) gather(to destination, frame []byte) (lane *outLane, taken bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	lane = o.lanes[to]
	if lane == nil {
		lane = &outLane{destination: to}
		o.lanes[to] = lane
	}
	if !lane.used {
		lane.used, o.used = true, append(o.used, lane)
	}
	if len(lane.gathered)+len(frame) >= worthSending {
		return lane, false
	}
	lane.gathered = append(lane.gathered, frame...)
	return lane, true
}

// send sends what lane has gathered, and then more, as one frame.
func (o *outbox) send(lane *outLane, more []byte) {
	lane.sending.Lock()
	defer lane.sending.Unlock()
	o.mu.Lock()
	lane.gathered, lane.spare = lane.spare[:0], lane.gathered
	o.mu.Unlock()
	if len(lane.spare)+len(more) > 0 {
		o.peers.Send(lane.node, transport.Lane(lane.lane), lane.spare, more)
	}
}

// waiting lists the lanes that have been used since the last flush. The list is good until the next call.
func (o *outbox) waiting() []destination {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.listed = o.listed[:0]
	for _, lane := range o.used {
		o.listed = append(o.listed, lane.destination)
	}
	return o.listed
}

// flush sends all that has gathered, the control lanes first.
func (o *outbox) flush() {
	o.urgent.Store(false)
	o.mu.Lock()
	o.flushing, o.used = o.used, emptied(o.flushing)
	for _, lane := range o.flushing {
		lane.used = false
	}
	if len(o.lanes) > maxDestinations {
		clear(o.lanes)
	}
	o.mu.Unlock()

	for kind := range message.Lanes {
		for _, lane := range o.flushing {
			if lane.lane == kind {
				o.send(lane, nil)
			}
		}
	}
}

// backlog describes a lane, as it will be once the caller has posted so many more bytes.
func (o *outbox) backlog(dest destination, unposted int) world.Backlog {
	o.mu.Lock()
	lane := o.lanes[dest]
	o.mu.Unlock()
	unsent := unposted
	if lane != nil {
		lane.sending.Lock() // so that no bytes are between here and the transport
		defer lane.sending.Unlock()
		o.mu.Lock()
		unsent += len(lane.gathered)
		o.mu.Unlock()
	}
	taken, waiting := o.peers.Backlog(dest.node, transport.Lane(dest.lane))
	if waiting == 0 && unsent < worthSending { // so little leaves with this round
		unsent = 0
	}
	lost, silent := o.peers.Faults(dest.node, transport.Lane(dest.lane))
	return world.Backlog{Taken: taken + uint64(unsent), Waiting: waiting + unsent, Lost: lost, Silent: silent}
}
