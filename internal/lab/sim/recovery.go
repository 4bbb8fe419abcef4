package sim

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file stands in for package server/recovery. The group's reference log is its placement group.

// A recovery is one attempt to start a new history of a group.
type recovery struct {
	s       *sim
	g       *referenceLog
	source  *node
	members []*node
	seed    replica.Seed
	origin  snapshot      // once it is bootstrapped
	made    time.Duration // when that was
	skew    int64         // of the agreed clock from the true one, in milliseconds
}

// beginRecovery commits an unfinished generation. now is the agreed time, in Unix milliseconds.
func (s *sim) beginRecovery(g *referenceLog, source *node, now int64, members ...*node) *recovery {
	s.note("operator.recover", source)
	record, seen := &g.record, source.replica(g.id)
	next := replica.NextGeneration(max(seen.Last, uint64(record.Generation)), now)
	if !record.Generation.Unfinished() {
		record.Recovery.Began, g.survived = next, seen.Applied > 0
	}
	record.Generation, record.Term, record.Recovery.Time = next, max(record.Term, seen.Term), max(record.Recovery.Time, seen.LatestTime)
	r := &recovery{s: s, g: g, source: source, members: members, skew: now - s.wall().UnixMilli()}
	r.seed = replica.Seed{Generation: next, Term: record.Term, Latest: record.Recovery.Time}
	for _, n := range members {
		r.seed.Nodes = append(r.seed.Nodes, n.id)
	}
	return r
}

// prepare has the source and the members retire, and the members bootstrap. It fails if one of them restarts first.
func (r *recovery) prepare() bool {
	var starts []*process
	for _, n := range append(slices.Clone(r.members), r.source) {
		starts = append(starts, n.process)
		if n.process == nil || !r.vacate(n.process) {
			return false
		}
	}
	state, term := r.bestCopy()
	r.seed.Term, r.seed.Wall = max(r.seed.Term, term), r.s.wall().UnixMilli()+r.skew
	at := r.seed.Reopen(state)
	r.made = r.s.now
	origin := takeSnapshot(disk.SnapshotMeta{Group: r.g.id, Term: at.Term, Index: at.Index, Members: r.seed.Members()}, state)
	for i, member := range origin.Members.List {
		origin.Replica = member.Replica
		if !r.bootstrap(starts[i], origin) {
			return false
		}
	}
	r.origin = origin
	return true
}

func (r *recovery) bestCopy() (state *kv.State, term uint64) {
	var best placement.Copy
	var from snapshot
	for _, snap := range r.source.image[r.g.id].retired {
		c := placement.Copy{Replica: snap.Replica, Index: snap.Index}
		if placement.BetterCopy(&r.g.record, best, c) != best {
			best, from = c, snap
		}
	}
	if best.Index == 0 && !r.g.survived {
		return kv.New(r.g.id, kv.Heap, 0), 0 // as a salvage starts such a group
	} else if best.Index == 0 {
		r.s.fail("retired", "%v has lost its copy of group %d in a recovery", r.source, r.g.id)
	}
	return from.load(kv.Heap, 0), from.Term
}

// publish commits the new generation. Only its members are told; the other nodes learn of it as they can.
func (r *recovery) publish() {
	g := r.g
	g.record.Generation++
	g.record.Term = r.origin.Term
	g.begin(r.origin, r.made)
	for _, n := range r.members {
		m := n.clusterMap.Clone()
		*m.Group(g.id) = cluster.Group{Members: g.members, Term: g.record.Term, Generation: g.record.Generation}
		n.setMap(m)
	}
}

func (r *recovery) vacate(p *process) bool {
	id, generation := r.g.id, r.seed.Generation
	return p.call(func(h *host.Host) { h.Learn(id, generation) }) &&
		p.await(func() bool { return p.host.CheckVacant(id, generation) == nil }) && p.sync()
}

func (r *recovery) bootstrap(p *process, origin snapshot) bool {
	file := p.drive.BeginSnapshot(origin.SnapshotMeta).(*draft)
	write := func(h *host.Host) {
		if err := h.Reserve(origin.Group, r.seed.Generation, origin.Replica); err != nil {
			r.s.fail("liveness", "%v cannot bootstrap group %d: %v", p.n, origin.Group, err)
		}
		file.chunks = origin.chunks
		file.Commit()
	}
	if !p.call(write) || !p.await(func() bool { return file.done }) {
		return false
	}
	saved := disk.Saved{Group: origin.Group, State: disk.State{Replica: origin.Replica, Term: origin.Term, Commit: origin.Index}, Snapshot: origin.SnapshotMeta}
	if file.err != nil {
		p.call(func(h *host.Host) { h.Bootstrap(saved, nil) })
		return false
	}
	p.vouched = true
	return p.call(func(*host.Host) { p.drive.Append(disk.Record{Group: saved.Group, State: saved.State}) }) && p.sync() &&
		p.call(func(h *host.Host) { h.Bootstrap(saved, origin.load(&p.memory, r.s.rand.Uint64())) })
}

// await waits until something has happened, and reports whether the process has lasted so long.
func (p *process) await(happened func() bool) bool {
	p.n.s.await("a step of the recovery", func() bool { return p.n.process != p || happened() })
	return p.n.process == p
}

// call has f called in a turn of the process, as await waits.
func (p *process) call(f func(*host.Host)) bool {
	done := false
	p.hostCalls = append(p.hostCalls, f, func(*host.Host) { done = true })
	p.wake()
	return p.await(func() bool { return done })
}

func (p *process) sync() bool {
	last := p.drive.durable + disk.Ticket(len(p.drive.pending))
	return p.await(func() bool { return p.drive.durable >= last })
}

// retireReplicas saves each replica that has been halted, and then lets the host destroy it.
func (p *process) retireReplicas() {
	groups := p.host.Retiring(nil)
	if len(groups) == 0 || p.retiring {
		return
	}
	p.retiring = true
	halted := p.host.CopyHalted(groups[0])
	var kept []snapshot
	if halted.State != nil {
		kept = append(kept, copyOut(halted.Meta, halted.State))
		halted.State.Close()
	}
	p.drive.work(func() {
		sh := &p.n.image[groups[0]]
		sh.retired = slices.Concat(sh.retired, kept)
		p.n.do(func(h *host.Host) {
			h.Release(groups[0])
			p.retiring = false
		})
	})
}
