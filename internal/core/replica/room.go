package replica

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// shortage returns what the leader's node lacks, or that of any member which takes its entries.
// One full member is enough: to go on without it would give up a replica that nobody has chosen
// to give up. A member that is dead, stalled or far behind takes no entries, and so does not count.
func (r *Replica) shortage() room.Shortage {
	if r.group == cluster.PlacementGroup {
		return 0 // it is small, and getting room takes its writes
	}
	short := r.w.Short
	for _, m := range r.sm.Members.List {
		p := r.lead.peer(m.Replica)
		if p.short != 0 && p.id != r.id && r.active(p.id) && p.match >= r.lead.keptUp[0] {
			short |= p.short
		}
	}
	return short
}

// fits reports whether the node has room for this replica to catch up, as one of so many. If not, it
// stays behind until its group shrinks or the node gets room. One without which the group cannot commit tries anyway.
func (r *Replica) fits(fetches int32) bool {
	notice := &r.catchUp.notice
	growth := (notice.Bytes - r.Memory()) * int64(fetches)
	return !r.w.Overfull && (notice.Urgent || r.w.Headroom == 0 || growth <= r.w.Headroom)
}
