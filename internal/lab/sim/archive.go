package sim

import (
	"bytes"
	"reflect"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An archive keeps old messages, delivered or not, to deliver them again much
// later. It keeps the latest of each topic, so that one vote is not lost among a
// thousand heartbeats.
type archive struct {
	byTopic    map[topic]*archived
	byReceiver [maxNodes + 1][]*archived
}

// A topic is one kind of message, from one start of a node to another node.
type topic struct {
	sender   *process
	receiver cluster.NodeID
	group    cluster.GroupID
	kind     reflect.Type
	raftType raftpb.MessageType
	term     uint64
	stale    bool // the sender was
}

type archived struct {
	topic
	frame message.Encoder
}

// fromStale reports whether the sender was stale at the time, or has stood still since it became so.
func (old *archived) fromStale() bool { return old.stale || old.sender.paused && old.sender.n.stale }

func (a *archive) record(from, to *node, m *message.Message) {
	t := topic{sender: from.process, receiver: to.id, group: m.Group, kind: reflect.TypeOf(m.Body), stale: from.stale}
	if raft, ok := m.Body.(*message.Raft); ok {
		t.raftType, t.term = raft.Msg.GetType(), raft.Msg.GetTerm()
	}
	old := a.byTopic[t]
	if old == nil {
		old = &archived{topic: t}
		a.byTopic[t] = old
		a.byReceiver[to.id] = append(a.byReceiver[to.id], old)
	}
	old.frame.Reset()
	old.frame.Add(m)
}

// replay delivers some of what was ever sent to n, but no news if n is stale.
// Between stale nodes a message has one chance, and otherwise the other.
func (a *archive) replay(n *node, f *newsFilter, amongStale, otherwise float64) {
	s := n.s
	for _, old := range a.byReceiver[n.id] {
		chance := otherwise
		if n.stale && old.fromStale() {
			chance = amongStale
		}
		if !s.chance(chance) {
			continue
		}
		messages, _ := message.Decode(nil, bytes.Clone(old.frame.Frame()))
		if n.stale && f.isNews(n, &messages[0], old.fromStale()) {
			continue
		}
		s.mark("message.replayed")
		s.net.carry(n, s.net.latency(), old.frame.Frame())
	}
}
