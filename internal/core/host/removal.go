package host

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A removal is what a node has heard of its replica's removal. A leader stays live while all disks hang, so
// only a later commit shows that a power cut cannot undo the news: each entry is stored with the commit index that came with it.
type removal struct {
	heard  int64 // the group time by which it had committed, or 0
	stored bool  // an entry from after that has committed too
}

func (r *removal) hear(s *message.Status, id cluster.ReplicaID, margin time.Duration) {
	if !s.Members.Dropped(id) {
		return
	}
	if r.heard == 0 {
		r.heard = max(s.Time, s.AppliedTime)
	}
	r.stored = r.stored || s.AppliedTime > r.heard+margin.Milliseconds()
}
