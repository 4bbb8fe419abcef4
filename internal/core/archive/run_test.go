package archive

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The archive is given another third write than the leader had, which stands for a bug in the replay.
func TestAReplayThatDiffersFails(t *testing.T) {
	const now = 1_800_000_000_000
	leader := machine.Of(kv.New(0, kv.Heap, 1))
	var entries []*raftpb.Entry
	for index := uint64(1); index <= 5; index++ {
		setting := func(value string) *raftpb.Entry {
			e := machine.NewEntry(nil, 1)
			e.SetStamp(kv.Stamp{Time: now, Level: cluster.DigestLevel})
			w := command.NewTxn(nil, command.ReplyOK).With(command.Step{Op: command.Set, Key: []byte("seat"), Value: []byte(value), N: command.Forever})
			return &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: e.WithCheckpoint(leader.Checkpoint()).With(outcome.NewID(now, 0, index<<8), w)}
		}
		logged, archived := setting("ann"), setting(map[bool]string{false: "ann", true: "bob"}[index == 3])
		leader.Apply(logged)
		entries = append(entries, archived)
	}
	run := NewRun(0, message.EntryID{}, entries)
	for end, fails := range map[uint64]bool{2: false, 3: true, 5: true} {
		err := (&Replay{Machine: machine.Of(kv.New(0, kv.Heap, 2))}).Apply(run, end)
		if spoiled, ok := errors.AsType[*Spoiled](err); ok != fails || ok && spoiled.Sound != 2 || !ok && err != nil {
			t.Errorf("up to entry %d: got %#v", end, err)
		}
	}
}
