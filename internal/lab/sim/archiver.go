package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	archiving "github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func drawArchiveShape(dice *rand.Rand) shape {
	sh := pick(dice, drawPoolShape, drawCollectionShape)(dice)
	sh.groupCount, sh.level = pick(dice, 1, 2, 3, 3), cluster.NewestLevel
	return sh
}

// playArchive keeps an archive through storms, and perhaps a lossy recovery. It must then find another cut.
func (s *sim) playArchive() {
	a := &archiver{s: s, recorder: archiving.NewRecorder(len(s.groups), archiving.Head{}), bases: map[string]*simulatedBase{}, patches: map[string]*machine.Machine{}}
	a.tryCut()
	a.tick()
	s.playSpells(s.storm, s.storm, s.interruptedSwap, s.targetedDiskLoss)
	now := s.now.Milliseconds()
	s.await("a cut in the archive", func() bool { return a.head.Cut.Asked > now })
}

// An archiver drives the production recorder, as package archiver does. Its calls reach every running node,
// also a deposed leader, but some are slow or lost. It replays every cut that it stores.
type archiver struct {
	s        *sim
	recorder *archiving.Recorder
	head     archiving.Head // of the last segment
	segments [][]archiving.Run
	bases    map[string]*simulatedBase
	patches  map[string]*machine.Machine
	copying  bool
}

// A simulatedBase is replayed further with each of its cuts.
type simulatedBase struct {
	groups []*machine.Machine
	next   uint64 // the first segment that may have entries which some group lacks
}

// callAll runs f on each replica of nodes, and then done, once all have answered or are given up.
func (a *archiver) callAll(nodes []*node, f func(cluster.GroupID, *replica.Replica), done func()) {
	s, left, over := a.s, len(nodes), false
	end := func() {
		if !over {
			over = true
			done()
		}
	}
	s.after(timeout, end)
	for _, n := range nodes {
		s.after(pick(s.rand, s.upTo(timeout/8), s.upTo(timeout/8), s.between(0, timeout/2)), func() {
			if !n.running() {
				return
			}
			n.process.hostCalls = append(n.process.hostCalls, func(h *host.Host) {
				if over {
					return
				}
				h.EachDataReplica(f)
				left--
				if left == 0 {
					s.after(s.upTo(timeout/8), end)
				}
			})
			n.process.wake()
		})
	}
}

func (a *archiver) tryCut() {
	s, recorder, mark, asked := a.s, a.recorder, a.recorder.Mark(), a.s.now.Milliseconds()
	again := func() { s.after(s.upTo(2*timeout)+timeout/2, a.tryCut) }
	var holdings []archiving.Holding
	survey := archiving.Survey{Stored: a.head.Tails, Read: mark.Tails}
	a.callAll(s.nodes, func(_ cluster.GroupID, r *replica.Replica) {
		if len(s.faults) == 0 || s.chance(0.8) {
			holdings = append(holdings, r.Surveyed(survey))
		}
	}, func() {
		recorder.Patching = true
		if len(recorder.Route(mark, holdings)) > 0 {
			s.mark("archive.gap")
		}
		ids, all := archiving.Leaders(len(s.groups), holdings)
		if !all {
			again()
			return
		}
		var leaders []*node
		for _, id := range ids {
			leaders = append(leaders, s.node(id))
		}
		var first, second []archiving.Tails
		pause := pick(s.rand, 0, timeout/2, timeout/2) // a pause may end early, and safety must not need it
		a.callAll(leaders, func(g cluster.GroupID, r *replica.Replica) {
			first = append(first, archiving.Tails{g: r.BeginCut(pause)})
		}, func() {
			a.callAll(leaders, func(g cluster.GroupID, r *replica.Replica) {
				second = append(second, archiving.Tails{g: r.EndCut()})
			}, func() {
				recorder.Offer(mark, archiving.Unmoved(len(s.groups), first, second), archiving.Cut{Asked: asked, Found: s.now.Milliseconds() + 1})
				again()
			})
		})
	})
}

func (a *archiver) tick() {
	s := a.s
	s.after(timeout/4, a.tick)
	recorder := a.recorder
	for _, n := range s.nodes {
		var runs []archiving.Run
		if wanted := recorder.Wanted(n.id); len(wanted) > 0 {
			bytes := pick(s.rand, 100, 1<<20, 1<<20)
			a.callAll([]*node{n}, func(g cluster.GroupID, r *replica.Replica) {
				runs = append(runs, archiving.NewRun(g, wanted[g], r.AppliedAfter(wanted[g], bytes)))
			}, func() { recorder.Add(runs) })
		}
	}
	switch mark, stale := recorder.Mark(), recorder.NeedsPatches(); {
	case a.copying:
	case len(stale) > 0:
		a.copying = true
		a.copyGroup(stale[0], func(m *machine.Machine) {
			name := fmt.Sprint(len(a.patches))
			a.patches[name], a.copying = m, false
			recorder.SetPatch(mark, stale[0], archiving.Patch{Name: name})
			s.mark("archive.patch")
		})
	case recorder.Unbroken(mark) && (mark.Base.Name == "" || s.chance(0.01)):
		a.copying = true
		a.copyGroups(recorder, recorder.BeginBase(), &simulatedBase{next: mark.Number})
	}
	switch {
	case len(s.faults) > 0 && s.chance(0.02):
		s.note("archive.restart")
		a.recorder = archiving.NewRecorder(len(s.groups), a.head)
	case recorder.HasCut() || s.chance(0.3):
		a.store()
	}
}

// copyGroups copies one group after another.
func (a *archiver) copyGroups(recorder *archiving.Recorder, mark archiving.Mark, base *simulatedBase) {
	if len(base.groups) == len(a.s.groups) {
		name := fmt.Sprint(len(a.bases))
		a.bases[name], a.copying = base, false
		recorder.SetBase(mark, archiving.Base{Name: name})
		return
	}
	a.copyGroup(cluster.GroupID(len(base.groups)), func(m *machine.Machine) {
		base.groups = append(base.groups, m)
		a.copyGroups(recorder, mark, base)
	})
}

// copyGroup copies a group from a replica that has all that is committed, however long it takes to find one.
func (a *archiver) copyGroup(id cluster.GroupID, done func(*machine.Machine)) {
	var m *machine.Machine
	current := a.s.groups[id].last
	a.callAll(a.s.nodes, func(g cluster.GroupID, r *replica.Replica) {
		if g != id || m != nil || r.Applied() < current {
			return
		}
		m = &machine.Machine{Members: r.Report().Members}
		source, at := r.Snapshot(current)
		m.Applied, m.KV = at, r.State()
		m.KV = copyOut(m.SnapshotMeta(0), source).load(kv.Heap, 0)
	}, func() {
		if m == nil {
			a.copyGroup(id, done)
		} else {
			done(m)
		}
	})
}

func (a *archiver) store() {
	var runs []archiving.Run
	a.head, runs = a.recorder.Seal()
	a.segments = append(a.segments, runs)
	if cut := a.head.Cut; cut.To == a.head.Number {
		a.checkState(cut)
		a.checkInstant(cut)
		a.s.mark("checked.archive")
	}
}

func (a *archiver) checkState(cut archiving.Cut) {
	base := a.bases[cut.Base.Name]
	groups := slices.Clone(base.groups)
	for g, patch := range cut.Base.Patches {
		groups[g] = a.patches[patch.Name]
	}
	for n := max(base.next, cut.Base.From); n <= cut.To; n++ {
		spent := n == base.next
		for _, run := range a.segments[n-1] {
			if err := (&archiving.Replay{Machine: groups[run.Group]}).Apply(run, cut.Tails[run.Group].Index); err != nil {
				a.s.fail("archive-replay", "segment %d: %v", n, err)
			}
			spent = spent && run.Last.Index <= cut.Tails[run.Group].Index
		}
		if spent {
			base.next++
		}
	}
	for _, truth := range a.s.groups {
		m, at := groups[truth.id], cut.Tails[truth.id]
		want := truth.committed[at.Index]
		if m.Applied != at || want.term != at.Term || m.Members.Epoch != want.epoch || truth.fingerprintOf(m.KV) != want.state {
			a.s.fail("archive-replay", "group %d is replayed to %+v, and is not the state at the cut's %+v", truth.id, m.Applied, at)
		}
	}
}

// checkInstant checks that, at some time between the cut's two dates, all of its entries were proposed and no later one was committed.
func (a *archiver) checkInstant(cut archiving.Cut) {
	from, to := time.Duration(cut.Asked)*time.Millisecond, time.Duration(cut.Found)*time.Millisecond
	for _, g := range slices.Sorted(maps.Keys(cut.Tails)) {
		truth, at := a.s.groups[g], cut.Tails[g]
		from, to = max(from, truth.proposed[at].at), min(to, truth.committed[at.Index+1].at)
	}
	if from > to {
		a.s.fail("archive-instant", "the cut %+v has an entry from %v, and lacks one from %v", cut, from, to)
	}
}
