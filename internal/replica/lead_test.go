package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/world"
)

func TestAFloodOfHeartbeatRepliesSendsOneProbe(t *testing.T) {
	after := func(index uint64, entries int) *raftpb.Message {
		return &raftpb.Message{Index: &index, Entries: make([]*raftpb.Entry, entries)}
	}
	var p peer
	for _, step := range []struct {
		story     string
		heartbeat bool
		append    *raftpb.Message
		sent      bool
	}{
		{"a probe", false, after(10, 50), true},
		{"the same, for another reply", false, after(10, 50), false},
		{"the same, with what has come since", false, after(10, 51), false},
		{"the same, a heartbeat later", true, after(10, 51), true},
		{"a probe further back", false, after(5, 56), true},
		{"news of a commit", false, after(61, 0), false},
		{"a check for loss, a heartbeat later", true, after(61, 0), true},
		{"the next entry", false, after(61, 1), true},
	} {
		if p.probe = step.heartbeat; p.needs(step.append, 0) != step.sent {
			t.Errorf("%s: sent = %v", step.story, !step.sent)
		}
	}
}

func TestAReceiverThatStartsOverDoesNotKeepATransferAlive(t *testing.T) {
	sending := &transfer{next: message.Chunk{Transfer: 1, Seq: 6}, unacked: []message.Chunk{{Seq: 4}, {Seq: 5}}}
	r := &Replica{w: &world.World{Now: world.Now{Running: 1}}, lead: &leadership{transfers: []*transfer{sending}}}
	if r.receiveChunkAck(&message.ChunkAck{Transfer: 1, Next: 1}); sending.heard != 0 {
		t.Error("a wish for a chunk that is gone counted as a sign of life")
	}
	if r.receiveChunkAck(&message.ChunkAck{Transfer: 1, Next: 4}); sending.heard == 0 {
		t.Error("a receiver that is only slow was not heard")
	}
}
