package replica

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/grouptime"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/rejoin"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A view is what a part of a replica may read of the whole. Only the replica changes any of it.
type view struct {
	w     *world.World
	group cluster.GroupID
	id    cluster.ReplicaID
	state *disk.State
	log   *log
	sm    *machine.Machine
	self  *rejoin.Self
}

func (r *Replica) view() view { return view{r.w, r.group, r.id, &r.state, &r.log, &r.sm, &r.self} }

// guessed reports whether the state must not be used; see [world.World.Guessed].
func (v view) guessed() bool { return slices.Contains(v.w.Guessed, v.group) }

// progress returns what the replica sees of its group's service under leader, which is 0 if there is none.
func (v view) progress(leader cluster.ReplicaID) grouptime.Progress {
	led := leader != 0 && v.sm.Applied.Term == v.state.Term && v.self.Trusted()
	return grouptime.Progress{Commit: v.state.Commit, Last: v.log.last().Index, Led: led}
}
