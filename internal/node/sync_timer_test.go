package node

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

func TestOnlyAPacedLeadersOwnEntriesWaitForASync(t *testing.T) {
	const ms = time.Millisecond
	entries := []*raftpb.Entry{{}}
	own := &disk.Record{State: disk.State{Replica: 1, Vote: 1}, Entries: entries}
	peers := &disk.Record{State: disk.State{Replica: 1, Vote: 2}, Entries: entries}
	vote := &disk.Record{State: own.State}

	var timer syncTimer
	for _, step := range []struct {
		what             string
		record           *disk.Record
		now, round, want time.Duration
	}{
		{"an entry without a pace", own, 10 * ms, 0, 0},
		{"a first entry", own, 20 * ms, ms, 2 * ms},
		{"a second entry", own, 21 * ms, ms, ms},
		{"an entry when the wait is over", own, 22 * ms, ms, 0},
		{"an entry of the next batch", own, 30 * ms, ms, 2 * ms},
		{"a peer's entry", peers, 30 * ms, ms, 0},
		{"a vote", vote, 40 * ms, ms, 0},
	} {
		timer.note(step.record)
		if wait := timer.wait(step.now, step.round); wait != step.want {
			t.Errorf("%s waits for %v, want %v", step.what, wait, step.want)
		}
	}
}
