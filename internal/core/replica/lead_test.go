package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAFloodOfHeartbeatRepliesSendsOneProbe(t *testing.T) {
	after := func(index uint64, entries int) *raftpb.Message {
		return &raftpb.Message{Index: &index, Entries: make([]*raftpb.Entry, entries)}
	}
	const dropped = -1
	var p peer
	for _, step := range []struct {
		story               string
		heartbeat, answered bool
		append              *raftpb.Message
		entries             int
	}{
		{"a probe", false, false, after(10, 50), 50},
		{"the same, for another reply", false, false, after(10, 50), dropped},
		{"the same, with what has come since", false, false, after(10, 51), dropped},
		{"the same, a heartbeat later", true, false, after(10, 51), 0},
		{"the same, for the reply after that", false, false, after(10, 51), dropped},
		{"the entries, which prove to have been lost", false, true, after(10, 51), 51},
		{"a probe further back", false, false, after(5, 56), 56},
		{"news of a commit", false, false, after(61, 0), dropped},
		{"a check for loss, a heartbeat later", true, false, after(61, 0), 0},
		{"the next entry", false, false, after(61, 1), 1},
	} {
		p.probe, p.answered = step.heartbeat, step.answered
		entries := dropped
		if p.thin(step.append, 0) {
			entries = len(step.append.Entries)
		}
		if entries != step.entries {
			t.Errorf("%s: sent %d entries, not %d", step.story, entries, step.entries)
		}
	}
}
