package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// A cut is the state at one entry, kept for a backup that has all groups at the same instant.
type cut struct {
	at     message.EntryID // zero if none is wanted
	source *kv.Snapshot    // nil until that entry is applied
	slack  int64           // the state's memory beyond its contents, at that time
}

// LeaderTail returns the last entry of the log, or zero unless the replica leads.
func (r *Replica) LeaderTail() message.EntryID {
	r.drain()
	if r.lead == nil {
		return message.EntryID{}
	}
	return r.log.last()
}

// Pause keeps a leader from proposing for d, from now on. It ends an earlier pause, and does not outlast the term.
// While verdicts are due after its election, all its pauses together take only half of the time that a backlog leaves spare.
func (r *Replica) Pause(d time.Duration) {
	if r.lead == nil {
		return
	}
	p, now := &r.lead.proposer, r.w.Now.Running
	p.pauses -= max(p.resumes-now, 0)
	if r.w.Since(p.began) < 2*r.w.ElectionTimeout {
		d = min(d, r.w.ElectionTimeout/8-p.pauses)
	}
	p.resumes, p.pauses = now+d, p.pauses+d
}

func (r *Replica) paused() bool { return r.w.Now.Running < r.lead.proposer.resumes }

// KeepCut has the replica keep its state as of the entry at, and no other. It keeps none if it is already past that entry.
func (r *Replica) KeepCut(at message.EntryID) {
	if r.cut.at == at {
		return
	}
	if r.cut.source != nil {
		r.cut.source.Close()
	}
	r.cut = cut{at: at}
	r.reachCut()
}

func (r *Replica) reachCut() {
	if r.sm.Applied == r.cut.at && r.cut.at.Index != 0 && r.cut.source == nil {
		r.cut.source, r.cut.slack = r.sm.KV.Snapshot(), r.slack()
	}
}

func (r *Replica) slack() int64 {
	stats := r.sm.KV.Stats()
	return stats.Reserved - stats.Bytes
}

// CutBytes estimates the memory that the cut keeps from being freed.
func (r *Replica) CutBytes() int64 {
	if r.cut.source == nil || r.cut.source.Closed() {
		return 0
	}
	return max(r.slack()-r.cut.slack, 0)
}

// TakeCut hands over the state that was kept as of at. If there is none, it reports whether one may yet come.
func (r *Replica) TakeCut(at message.EntryID) (source *kv.Snapshot, later bool) {
	if r.cut.at != at {
		return nil, false
	}
	if r.cut.source == nil {
		return nil, r.sm.Applied.Index < at.Index
	}
	source, r.cut = r.cut.source, cut{}
	return source, false
}
