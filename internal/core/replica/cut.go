package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// A Cut is the state at one entry, kept for a backup that has all groups at the same instant.
type Cut struct {
	sm *machine.Machine

	at     message.EntryID // zero if none is wanted
	source *kv.Snapshot    // nil until that entry is applied
	slack  int64           // the state's memory beyond its contents, at that time
}

// Cut returns the replica's only cut.
func (r *Replica) Cut() *Cut { return &r.cut }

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

func (p *proposer) paused() bool { return p.w.Now.Running < p.resumes }

// Keep keeps the state as of the entry at, and no other. It keeps none if the replica is already past that entry.
func (c *Cut) Keep(at message.EntryID) {
	if c.at == at {
		return
	}
	if c.source != nil {
		c.source.Close()
	}
	*c = Cut{sm: c.sm, at: at}
	c.reach()
}

func (c *Cut) reach() {
	if c.sm.Applied == c.at && c.at.Index != 0 && c.source == nil {
		c.source, c.slack = c.sm.KV.Snapshot(), c.slackNow()
	}
}

func (c *Cut) slackNow() int64 {
	stats := c.sm.KV.Stats()
	return stats.Reserved - stats.Bytes
}

// Bytes estimates the memory that the cut keeps from being freed.
func (c *Cut) Bytes() int64 {
	if c.source == nil || c.source.Closed() {
		return 0
	}
	return max(c.slackNow()-c.slack, 0)
}

// Take hands over the state that was kept as of at. If there is none, it reports whether one may yet come.
func (c *Cut) Take(at message.EntryID) (source *kv.Snapshot, later bool) {
	if c.at != at {
		return nil, false
	}
	if c.source == nil {
		return nil, c.sm.Applied.Index < at.Index
	}
	source, *c = c.source, Cut{sm: c.sm}
	return source, false
}
