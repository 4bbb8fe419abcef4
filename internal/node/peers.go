package node

import (
	"slices"

	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// maxFrame is the size beyond which a turn's messages go in several frames.
const maxFrame = 1 << 20

type destination struct {
	node cluster.NodeID
	lane message.Lane
}

// frames holds the messages that a shard has sent in one turn, encoded.
type frames struct {
	filled []*frame
	open   map[destination]*frame
	spare  []*frame
}

type frame struct {
	destination
	message.Encoder
}

// to returns the frame for the next message to dest.
func (fs *frames) to(dest destination) *frame {
	f := fs.open[dest]
	if f != nil && len(f.Frame()) < maxFrame {
		return f
	}
	if n := len(fs.spare); n > 0 {
		f = fs.spare[n-1]
		fs.spare = slices.Delete(fs.spare, n-1, n)
	} else {
		f = new(frame)
	}
	if fs.open == nil {
		fs.open = map[destination]*frame{}
	}
	f.destination, fs.open[dest], fs.filled = dest, f, append(fs.filled, f)
	return f
}

// size returns the bytes of the messages for dest.
func (fs *frames) size(dest destination) (bytes int) {
	for _, f := range fs.filled {
		if f.destination == dest {
			bytes += len(f.Frame())
		}
	}
	return bytes
}

// reset keeps some frames to be used again, of up to keep bytes in all.
func (fs *frames) reset(keep int) {
	for _, f := range fs.spare {
		keep -= cap(f.Frame())
	}
	for _, f := range fs.filled {
		f.Reset()
		if size := cap(f.Frame()); len(fs.spare) < 16 && size <= keep {
			keep -= size
			fs.spare = append(fs.spare, f)
		}
	}
	fs.filled = emptied(fs.filled)
	clear(fs.open)
}

// An outbox joins the shards' frames for each peer and lane, and sends them.
type outbox struct {
	peers *transport.Transport
	parts map[destination][][]byte
	used  []destination // those that have parts
	pings frames        // and pongs
	keep  int           // bytes of frames between turns
}

// gather takes the shards' frames, and returns where they go.
func (o *outbox) gather(shards []*shard) []destination {
	for _, s := range shards {
		o.add(&s.frames)
	}
	return o.used
}

// flush sends what gather has taken, and the pings.
func (o *outbox) flush(shards []*shard) {
	o.add(&o.pings) // last, so that a ping on the data lane waits behind the data
	for lane := range message.Lanes {
		for _, dest := range o.used {
			if dest.lane == lane {
				parts := o.parts[dest]
				o.send(dest, parts)
				o.parts[dest] = emptied(parts)
			}
		}
	}
	for _, s := range shards {
		s.frames.reset(o.keep / len(shards))
	}
	o.pings.reset(o.keep)
	o.used = o.used[:0]
	if len(o.parts) > maxDestinations {
		clear(o.parts)
	}
}

// maxDestinations is more than the largest cluster has, so the rest are nodes that have been removed.
const maxDestinations = 4096

func (o *outbox) add(fs *frames) {
	for _, f := range fs.filled {
		parts := o.parts[f.destination]
		if len(parts) == 0 {
			o.used = append(o.used, f.destination)
		}
		o.parts[f.destination] = append(parts, f.Frame())
	}
}

func (o *outbox) send(dest destination, parts [][]byte) {
	first, size := 0, 0
	for i, part := range parts {
		if size += len(part); size >= maxFrame || i == len(parts)-1 {
			o.peers.Send(dest.node, transport.Lane(dest.lane), parts[first:i+1]...)
			first, size = i+1, 0
		}
	}
}

// A receiver is the node as its transport sees it.
type receiver struct {
	inbox   *inbox
	peers   *transport.Transport
	started time.Time // the loop
}

func (r receiver) Deliver(from cluster.NodeID, lane transport.Lane, frame []byte) error {
	messages, err := message.Decode(make([]message.Message, 0, 64), frame)
	if err == nil && lane == transport.Control {
		answerPings(r.peers, messages, time.Since(r.started))
	}
	if err == nil {
		r.inbox.deliver(from, message.Lane(lane), messages, len(frame))
	}
	return err
}

func (r receiver) Down(from cluster.NodeID) { r.inbox.down(from) }
