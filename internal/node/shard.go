package node

import (
	"math/rand/v2"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/heap"
)

// slice is how long a shard goes on with work that can wait, such as a
// snapshot, before it lets the turn end.
const slice = 200 * time.Microsecond

// A shard is a host and its mail. Only one goroutine at a time works on it.
type shard struct {
	world *world.World
	host  *host.Host
	atlas *atlas
	peers *transport.Transport

	mail   mail
	downs  []cluster.NodeID
	frames frames
	more   bool   // it has work left
	wrote  uint64 // a bit for each group that its last turn took writes for, as far as 64 tell them apart
}

// mail is what has come for a shard.
type mail struct {
	messages [message.Lanes][]message.Message
	requests []*request.Request
}

func newShard(n *Node, now world.Now, groups []cluster.GroupID) *shard {
	s := &shard{atlas: &n.atlas, peers: n.peers}
	s.world = &world.World{
		Settings: n.settings, Now: now,
		Health: n.loop.neighbours.monitor, Disk: n.store, Memory: n.cfg.Memory, Log: n.cfg.Logger, Fetches: &n.fetches, Go: n.startTask,
		Buffer: heap.Buffer,
		Lanes:  s.backlog, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	s.host = host.New(s.world, s, groups)
	return s
}

// Transmit implements [host.Outside].
func (s *shard) Transmit(to cluster.NodeID, m message.Message) {
	s.frames.to(destination{to, m.Lane()}).Add(&m)
}

// backlog is [world.Lanes]. It does not know what the other shards have sent in this turn.
func (s *shard) backlog(to cluster.NodeID, lane message.Lane) world.Backlog {
	taken, waiting := s.peers.Backlog(to, transport.Lane(lane))
	unsent := s.frames.size(destination{to, lane})
	if waiting == 0 && unsent < 64<<10 { // so little leaves with this turn
		unsent = 0
	}
	return world.Backlog{Taken: taken + uint64(unsent), Waiting: waiting + unsent}
}

// Changed implements [host.Outside].
func (s *shard) Changed(g cluster.GroupID, view cluster.Group) { s.atlas.update(g, view) }

// turn hands the host its mail, and returns how long all that took.
func (s *shard) turn() time.Duration {
	start := time.Now()
	for lane, messages := range s.mail.messages {
		for i := range messages {
			s.host.Receive(&messages[i])
		}
		s.mail.messages[lane] = emptied(messages)
	}
	for _, node := range s.downs {
		s.host.Down(node)
	}
	s.wrote = 0
	for i, req := range s.mail.requests {
		last := len(s.mail.requests) - 1
		request.Expect(s.mail.requests[min(i+4, last)], s.mail.requests[min(i+8, last)])
		if req.Kind == request.Write {
			s.wrote |= 1 << (req.Group % 64)
		}
		s.host.Submit(req)
	}
	s.mail.requests = emptied(s.mail.requests)

	for {
		s.more = s.host.Flush()
		if took := time.Since(start); !s.more || took >= slice {
			return took
		}
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
