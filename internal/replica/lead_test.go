package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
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
		if p.probe = step.heartbeat; p.needs(step.append) != step.sent {
			t.Errorf("%s: sent = %v", step.story, !step.sent)
		}
	}
}
