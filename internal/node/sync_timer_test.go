package node

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

func TestOnlyAPacedNodesEntriesWaitForASync(t *testing.T) {
	const ms = time.Millisecond
	entries := []*raftpb.Entry{{}}
	own := &disk.Record{State: disk.State{Replica: 1, Vote: 1}, Entries: entries}
	peers := &disk.Record{State: disk.State{Replica: 1, Vote: 2}, Entries: entries}
	vote := &disk.Record{State: own.State}

	var timer syncTimer
	for _, step := range []struct {
		what              string
		record            *disk.Record
		now, intake, want time.Duration
	}{
		{"an entry without a pace", own, 10 * ms, 0, 0},
		{"a peer's entry without a pace", peers, 11 * ms, 0, 0},
		{"a first entry", own, 20 * ms, 3 * ms, ms},
		{"a second entry", own, 20*ms + ms/2, 3 * ms, ms / 2},
		{"an entry when the wait is over", own, 21 * ms, 3 * ms, 0},
		{"an entry of the next batch", own, 30 * ms, 3 * ms, ms},
		{"a peer's entry", peers, 30 * ms, 3 * ms, peersWait},
		{"another peer's", peers, 30*ms + peersWait/2, 3 * ms, peersWait / 2},
		{"a third, when the wait is over", peers, 30*ms + peersWait, 3 * ms, 0},
		{"an entry before a vote", own, 40 * ms, 3 * ms, ms},
		{"a vote", vote, 40 * ms, 3 * ms, 0},
	} {
		timer.note(step.record)
		if wait := timer.wait(step.now, reactor.Pace{Intake: step.intake}); wait != step.want {
			t.Errorf("%s waits for %v, want %v", step.what, wait, step.want)
		}
	}
}
