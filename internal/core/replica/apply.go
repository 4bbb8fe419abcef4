package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// applyCommitted executes the entries that Raft has handed over, until there are none or enough says so.
func (r *Replica) applyCommitted(enough func() bool) {
	for len(r.unapplied) > 0 {
		if enough() {
			r.w.Mark("apply.put-off")
			return
		}
		m := r.unapplied[0]
		for _, e := range m.Entries { // all of them, since the log may be trimmed only as far as Raft knows it to be applied
			r.apply(e)
		}
		r.unapplied = slices.Delete(r.unapplied, 0, 1)
		r.step(m.Responses[0])
	}
}

// applyAll executes every entry that is known to be committed, however long that takes.
func (r *Replica) applyAll() {
	for r.stirred || len(r.unapplied) > 0 {
		r.applyCommitted(func() bool { return false })
		r.drain()
	}
}

// transcriptTimeouts is for how many election timeouts a transcript is held. An origin asks
// again after one at most, and may first have to find a new leader, or another way to it.
const transcriptTimeouts = 5

// apply executes a committed entry.
func (r *Replica) apply(e *raftpb.Entry) {
	r.applied = message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
	entry := Contents(e)
	if len(entry) == 0 {
		return // Raft's own: the first of a term, or a blanked change
	}
	if entry.Term() != r.applied.Term {
		// Someone may have been told not-applied. Better to stop than to make that a lie.
		panic(fmt.Sprintf("group %d: entry %+v holds writes fenced to term %d", r.group, r.applied, entry.Term()))
	}

	r.kv.HoldTranscripts(transcriptTimeouts * r.w.ElectionTimeout)
	r.kv.Begin(r.applied.Term, r.applied.Index, entry.Stamp())
	entry.LeaveTraces(r.kv)
	for _, write := range entry.Writes() {
		r.kv.ExpectWrite(write)
	}
	r.outcomes = r.outcomes[:0]
	version := r.kv.Version()
	var offset uint16
	for id, write := range entry.Writes() {
		var o outcome.Outcome
		if write.Kind() == command.Change {
			o = r.applyChange(id, write)
		} else {
			o, _ = r.kv.Apply(id, write, offset)
		}
		r.outcomes, offset = append(r.outcomes, o), offset+write.Width()
	}
	r.traffic.Writes += uint64(offset)
	r.w.Applied += int(offset) + len(entry)/world.BytesPerWrite
	if r.lead != nil {
		r.lead.ledger.Applied(r.applied.Term, r.applied.Index, r.outcomes, r.kv)
		if taken := r.kv.Version() - version; taken > 0 {
			r.lead.pace.versions = taken
		}
	}
}

// Contents returns the writes in e, which a membership change keeps in its context.
func Contents(e *raftpb.Entry) fate.Entry {
	if e.GetType() == raftpb.EntryNormal {
		return e.Data
	}
	var change raftpb.ConfChange
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		panic(err)
	}
	return change.Context
}
