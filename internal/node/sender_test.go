package node

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
)

func TestABusyNodesHeartbeatsWaitForOtherTurnsAndItsVotesDoNot(t *testing.T) {
	for typ, want := range map[raftpb.MessageType]bool{
		raftpb.MsgApp: true, raftpb.MsgHeartbeat: true, raftpb.MsgHeartbeatResp: true,
		raftpb.MsgPreVote: false, raftpb.MsgVote: false, raftpb.MsgVoteResp: false, raftpb.MsgTimeoutNow: false, raftpb.MsgAppResp: false,
	} {
		n := &Node{outbox: outbox{lanes: map[destination]*outLane{}}}
		n.sender.node, n.pacer.pace = n, busyPace
		n.turning.Add(1)
		var fs frames
		m := message.Message{Body: &message.Raft{Msg: &raftpb.Message{Type: typ.Enum()}}}
		fs.add(destination{2, m.Lane()}, &m)
		n.outbox.post(&fs, 0)
		if waits := n.sender.awaitsTurns(time.Second); waits != want {
			t.Errorf("%v waits: %v, want %v", typ, waits, want)
		}
		if n.sender.awaitsTurns(time.Second + turnsWait) {
			t.Errorf("%v waits for over %v", typ, turnsWait)
		}
	}
}
