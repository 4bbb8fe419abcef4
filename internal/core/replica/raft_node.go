package replica

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxAppend is the size at which an append takes no more entries.
const maxAppend = 1 << 20

// A raftNode is the library's node. [Replica.drain] takes its output.
type raftNode struct {
	id         cluster.ReplicaID
	node       *raft.RawNode // change it through use()
	mayBeReady bool          // node may have output

	log   *log // only its untold is changed
	acked bool // node's next acknowledgement is of appends that have had their own
}

// use returns the library's node, and notes that it may have something to say
// afterwards. Asking it costs too much to do for every group on every turn.
func (n *raftNode) use() *raft.RawNode {
	n.tell()
	n.mayBeReady = true
	return n.node
}

// step hands m to Raft. Its errors only say that m was of no use.
func (n *raftNode) step(m *raftpb.Message) { _ = n.use().Step(m) }

// stepAs hands Raft a message of our own making, as if from a peer.
func (n *raftNode) stepAs(from cluster.ReplicaID, term uint64, typ raftpb.MessageType, m *raftpb.Message) {
	m.Type, m.From, m.To, m.Term = &typ, new(uint64(from)), new(uint64(n.id)), &term
	n.step(m)
}

// proposeRaw is Propose for an entry of any type. It reports whether Raft put
// an empty entry in its place, as it silently does with a second membership change.
func (n *raftNode) proposeRaw(e *raftpb.Entry) (blanked bool, err error) {
	m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(n.id)), Entries: []*raftpb.Entry{e}}
	err = n.use().Step(m)
	return m.Entries[0] != e, err
}

func newRaftNode(v view) raftNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:      uint64(v.id),
		Storage: storage{v.log, v.state, v.sm},
		Applied: v.sm.Applied.Index,
		Logger:  raftLogger{v.w.Log, v.group},

		// Only a leader is ticked. When to campaign is for package election to say.
		ElectionTick:  int(v.w.ElectionTimeout / v.w.Tick()),
		HeartbeatTick: heartbeatTicks,

		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		AsyncStorageWrites:        true,

		MaxSizePerMsg:            maxAppend,
		MaxCommittedSizePerReady: 256 << 10, // a few milliseconds of applying

		// These exceed what a ledger lets into the log uncommitted, so that a
		// barrier can reach a replica whose acknowledgements are held back. That is
		// 2 MiB and then one more entry, which may hold the largest command. They
		// are no larger because a peer that stalls finds all of it in its sockets.
		MaxInflightMsgs:  512,
		MaxInflightBytes: 8 << 20,
	})
	if err != nil {
		panic(err)
	}
	return raftNode{id: v.id, node: node, mayBeReady: true, log: v.log}
}

// storage completes a log to a raft.Storage.
type storage struct {
	*log
	state *disk.State
	sm    *machine.Machine
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	st := *s.state
	return &raftpb.HardState{Term: &st.Term, Vote: new(uint64(st.Vote)), Commit: &st.Commit}, confState(s.sm.Members), nil
}

// Snapshot returns only a description. The state itself is streamed from memory.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return describeSnapshot(s.sm.Applied, s.sm.Members), nil
}

func describeSnapshot(at message.EntryID, members cluster.Members) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: confState(members)}}
}

// raftLogger keeps the library's alarms and drops its chatter.
type raftLogger struct {
	log   *slog.Logger
	group cluster.GroupID
}

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(v ...any)            { l.log.Error(fmt.Sprint(v...), "group", l.group) }
func (l raftLogger) Errorf(f string, v ...any) { l.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)            { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any) { l.Panicf(f, v...) }
func (l raftLogger) Panicf(f string, v ...any) { l.Panic(fmt.Sprintf(f, v...)) }
func (l raftLogger) Panic(v ...any) {
	panic(machine.Misfit("Raft cannot go on: " + fmt.Sprint(v...)))
}
