package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// flowsFor is how long a data lane counts as flowing after some of its bytes have arrived.
const flowsFor = 10 * time.Millisecond

// sharedLanes lets a busy node put its [message.Message.Routine] messages in the data lane, so that a round costs one
// packet for each peer and not two. It does so only while that lane flows and has no queue. If the lane stops, the
// messages of the last [flowsFor] stop with it, and the next ones make up for them in the control lane. See journal 318.
type sharedLanes struct {
	undelivered func(cluster.NodeID) (taken uint64, waiting int)

	flowing atomic.Pointer[[]cluster.NodeID] // never changed in place
	flows   map[cluster.NodeID]flow          // for the sender alone
}

type flow struct {
	delivered int64         // bytes
	until     time.Duration // it counts as flowing
}

// lane returns the lane for a message to the given node. Any goroutine may call it.
func (s *sharedLanes) lane(to cluster.NodeID, m *message.Message) message.Lane {
	lane := m.Lane()
	if lane == message.Control && slices.Contains(s.nodes(), to) && m.Routine() {
		return message.Data
	}
	return lane
}

func (s *sharedLanes) nodes() []cluster.NodeID {
	if nodes := s.flowing.Load(); nodes != nil {
		return *nodes
	}
	return nil
}

// review looks at the lanes that are about to be sent on.
func (s *sharedLanes) review(now time.Duration, busy bool, used []destination) {
	if !busy {
		if s.flows != nil {
			s.flows = nil
			s.flowing.Store(nil)
		}
		return
	}
	if s.flows == nil {
		s.flows = map[cluster.NodeID]flow{}
	}
	for _, to := range used {
		if to.lane == message.Data {
			s.set(to.node, s.isFlowing(to.node, now))
		}
	}
}

func (s *sharedLanes) isFlowing(node cluster.NodeID, now time.Duration) bool {
	taken, waiting := s.undelivered(node)
	f, delivered := s.flows[node], int64(taken)-int64(waiting)
	if delivered > f.delivered {
		f.until = now + flowsFor
	}
	f.delivered = delivered
	s.flows[node] = f
	return now < f.until && waiting < worthSending
}

func (s *sharedLanes) set(node cluster.NodeID, flowing bool) {
	nodes := s.nodes()
	switch i := slices.Index(nodes, node); {
	case flowing && i < 0:
		s.flowing.Store(new(append(slices.Clip(nodes), node)))
	case !flowing && i >= 0:
		s.flowing.Store(new(slices.Concat(nodes[:i], nodes[i+1:])))
	}
}
