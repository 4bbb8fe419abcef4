package node

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxFrame is the size beyond which a turn's messages go in several frames.
const maxFrame = 1 << 20

type destination struct {
	node cluster.NodeID
	lane message.Lane
}

// key is quicker to look up than d, which has padding.
func (d destination) key() uint64 { return uint64(d.node)<<8 | uint64(d.lane) }

// frames holds the messages that a shard has sent in one turn, encoded.
type frames struct {
	filled []*frame
	open   map[uint64]*frame // by destination.key
	spare  []*frame
	urgent bool // one is for a control lane, and is no heartbeat
}

type frame struct {
	destination
	message.Encoder
}

// add appends m, and keeps nothing of it.
func (fs *frames) add(dest destination, m *message.Message) {
	fs.to(dest).Add(m)
	fs.urgent = fs.urgent || dest.lane == message.Control && !m.Heartbeat()
}

// to returns the frame for the next message to dest.
func (fs *frames) to(dest destination) *frame {
	f := fs.open[dest.key()]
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
		fs.open = map[uint64]*frame{}
	}
	f.destination, fs.open[dest.key()], fs.filled = dest, f, append(fs.filled, f)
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
	fs.filled, fs.urgent = emptied(fs.filled), false
	clear(fs.open)
}
