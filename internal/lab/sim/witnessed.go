package sim

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file works out how much time a new leader must count towards expiry. It looks at which entries
// each disk takes, which machines restart and which messages arrive, and at no reading of a stopwatch.

// A holding says that some machine is known to have held an entry for a length of time.
type holding struct {
	entry  message.EntryID
	length time.Duration
}

// A tenure is a holding that goes on: it began when some clock read since.
type tenure struct {
	entry message.EntryID
	since time.Duration
	boot  uint64 // on a disk: since is a time since this boot
}

// rounding is what whole milliseconds may lose whenever a time passes from one clock to another.
const rounding = 2 * time.Millisecond

// elapsed and uptime stand still with the machine, which then witnesses nothing.
func (p *process) elapsed() time.Duration { return p.n.s.now - p.started }
func (n *node) uptime() time.Duration     { return n.s.now - n.booted }

func (p *process) holding(g cluster.GroupID) holding {
	return holding{p.tenures[g].entry, p.elapsed() - p.tenures[g].since}
}

func (p *process) learnHolding(g cluster.GroupID, h holding) {
	if t := &p.tenures[g]; t.entry == h.entry {
		t.since = min(t.since, p.elapsed()-h.length+rounding)
	}
}

// lastStamp names the last entry that has a stamp, or else the snapshot.
func (sh groupImage) lastStamp() message.EntryID {
	if sh.entry(sh.snapshot.Index).GetTerm() != sh.snapshot.Term {
		sh.reconcile()
	}
	for _, e := range slices.Backward(sh.entries) {
		if len(machine.Contents(e)) > 0 {
			return message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		}
	}
	return message.EntryID{Term: sh.snapshot.Term, Index: sh.snapshot.Index}
}

// noteLog follows a change of g's log, which has just taken entries, or a snapshot if there are none.
func (p *process) noteLog(g cluster.GroupID, entries []*raftpb.Entry) {
	t, last := &p.tenures[g], p.drive.written[g].lastStamp()
	heldAlready := len(entries) > 0 && last.Index < min(entries[0].GetIndex(), t.entry.Index)
	if last != t.entry && !heldAlready {
		t.since = p.elapsed()
	}
	t.entry = last
}

// tenureForDisk returns what a record that is written now can tell the next process.
func (p *process) tenureForDisk(g cluster.GroupID) tenure {
	h := p.holding(g)
	return tenure{h.entry, p.n.uptime() - h.length + rounding, p.n.boot}
}

// resumeTenures begins a new process's tenures. They go on from the disk's if the machine has stayed up.
func (p *process) resumeTenures() {
	for i, sh := range p.n.image {
		g := cluster.GroupID(i)
		p.noteLog(g, nil)
		if t := sh.tenure; t.boot != 0 && t.boot == p.n.boot {
			p.learnHolding(g, holding{t.entry, p.n.uptime() - t.since})
		}
	}
}

// tellsHolding returns a name for m, if it is of a kind that must pass on its sender's holding.
func (p *process) tellsHolding(m *message.Message) (name uint64, tells bool) {
	switch body := m.Body.(type) {
	case *message.Standing:
		tells = true
	case *message.Raft:
		tells = body.Msg.GetType() == raftpb.MsgHeartbeat || body.Msg.GetType() == raftpb.MsgVoteResp
	}
	if !tells {
		return 0, false
	}
	e := &p.scratch
	e.Reset()
	e.Add(&message.Message{From: m.From, Group: m.Group, Body: m.Body})
	return xxh3.Hash(e.Frame()), true
}

func (p *process) sendHolding(m *message.Message) {
	name, tells := p.tellsHolding(m)
	if _, sent := p.n.s.holdings[name]; tells && !sent && m.From == p.n.id {
		p.n.s.holdings[name] = p.holding(m.Group)
	}
}

// receive gives m to the host. A record that the host writes meanwhile need not have what m tells.
func (p *process) receive(m *message.Message) {
	name, tells := p.tellsHolding(m)
	h := p.n.s.holdings[name]
	applies := tells && h.entry == p.tenures[m.Group].entry
	p.host.Receive(m)
	if applies {
		p.learnHolding(m.Group, h)
	}
}
