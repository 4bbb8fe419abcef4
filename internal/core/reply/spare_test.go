package reply

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

type sizeOfReplies struct {
	world.Network
	bytes int
}

func (n *sizeOfReplies) Send(m message.Message) { n.bytes += len(m.Body.(*message.ReadReply).Items) }

func TestAReplicaKeepsNoMemoryOfItsLastReply(t *testing.T) {
	const now = 1_700_000_000_000
	state, key := kv.New(0, kv.Heap, 1), []byte("k")
	state.Begin(1, 1, kv.Stamp{Time: now, Level: cluster.NewestLevel})
	set := command.NewTxn(nil, command.ReplyOK).With(command.Step{Op: command.Set, Key: key, Value: []byte(strings.Repeat("x", 500_000))})
	machine.Of(state).Write(outcome.NewID(now, 0, 4), set, 0)

	network := new(sizeOfReplies)
	w := &world.World{Network: network}
	w.Self = 1
	s := NewServer(w, 0)
	queries := message.Pack(nil).With(func(b []byte) []byte { return append(b, command.NewQuery(nil, command.Values).With(key)...) })
	s.Answer(Source{KV: state}, message.Direct(1), &message.Read{Queries: queries})
	if network.bytes < 500_000 || cap(s.reply.Items) > 0 {
		t.Errorf("it has sent %d bytes, and keeps %d", network.bytes, cap(s.reply.Items))
	}
}
