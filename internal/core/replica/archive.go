package replica

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// archiveLease is for how long a log keeps entries for an archiver that has fallen silent. It allows for a restart of its machine.
const archiveLease = 5 * time.Minute

// archiveHolds has how far each archive has stored the log, by [archive.Survey.Archive].
type archiveHolds map[uint64]archiveHold

type archiveHold struct {
	stored  uint64
	expires time.Duration
}

// limit returns the highest index up to most that no archive needs any longer.
func (holds archiveHolds) limit(most uint64, now time.Duration) uint64 {
	maps.DeleteFunc(holds, func(_ uint64, h archiveHold) bool { return h.expires < now })
	for _, h := range holds {
		most = min(most, h.stored)
	}
	return most
}

// Surveyed has the log keep what an archive has not stored, within its budget, and says what it has.
func (r *Replica) Surveyed(s archive.Survey) archive.Holding {
	if r.archives == nil {
		r.archives = archiveHolds{}
	}
	r.archives[s.Archive] = archiveHold{s.Stored[r.group].Index, r.w.Now.Running + archiveLease}
	h := archive.Holding{Node: r.w.Self, Group: r.group, Applied: r.sm.Applied, Leads: r.lead != nil, Follows: r.follows(s.Read[r.group])}
	if now := r.time.Clock.Estimate(); h.Leads && now != 0 && r.w.Level >= cluster.ArchiveTimeLevel {
		h.Time = now - r.sm.KV.Rules().Excess
	}
	return h
}

func (r *Replica) follows(after message.EntryID) bool {
	return after.Index != 0 && after.Index <= r.sm.Applied.Index && r.log.id(after.Index) == after
}

// AppliedAfter returns about so many bytes of the applied entries that follow after, unless the log lacks them. They never change.
func (r *Replica) AppliedAfter(after message.EntryID, bytes int) []*raftpb.Entry {
	if !r.follows(after) {
		return nil
	}
	entries, _ := r.log.Entries(after.Index+1, r.sm.Applied.Index+1, uint64(bytes)) // the log reaches that far back
	return entries
}

// BeginCut is a leader's part in the first round of an archive's cut. It pauses for at most d, and returns [Replica.LeaderTail].
func (r *Replica) BeginCut(d time.Duration) message.EntryID {
	tail := r.LeaderTail()
	r.Pause(d)
	return tail
}

// EndCut is its part in the second round. The entry that it then appends confirms the cut, also in an idle group.
func (r *Replica) EndCut() message.EntryID {
	tail := r.BeginCut(0)
	if r.lead != nil {
		r.lead.proposer.requestEntry()
	}
	return tail
}
