package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A lostMinority is a run in which some voters are down for good. Members change, and the other processes restart one at a time.
// Every other script ends its faults before it demands progress. This one demands it after each restart.
type lostMinority struct {
	*sim
	group      *referenceLog
	lost, live []*node
}

func drawLostMinorityShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.replicas = pick(dice, 2, 3, 3, 4, 5, 5, 5, 7)
	sh.nodeCount, sh.groupCount, sh.badClocks, sh.attended = sh.replicas+2, 1, 0, false
	sh.bootClocks, sh.syncMarks, sh.noReboots = true, true, true
	return sh
}

func (s *sim) playLostMinority() {
	for _, n := range s.nodes {
		n.start()
	}
	s.calm()
	s.openSale()
	l := &lostMinority{sim: s, group: s.groups[0]}
	l.lost = s.shuffledVoters(l.group)[l.group.members.Majority():]
	l.live = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(l.lost, n) })
	for _, n := range l.lost {
		s.inject(fault{"power-cut", (*sim).powerCut}, n)
	}
	for range 10 {
		l.round()
	}
	s.calm()
	s.closeSale()
	s.conclude()
}

func (l *lostMinority) round() {
	if l.moves == 0 && l.chance(0.8) {
		l.changeMembers()
	}
	if len(l.lost) > 0 && l.chance(0.4) {
		l.flicker(pick(l.rand, l.lost...))
	}
	l.pass(pick(l.rand, l.upTo(12*l.latency), l.upTo(timeout/2)))

	n := pick(l.rand, l.live...)
	if l.moves > 0 {
		l.mark("minority.restart-in-a-change")
	}
	back := l.inject(pick(l.rand, faultsNamed("kill", "power-cut")...), n)
	l.pass(pick(l.rand, 0, l.upTo(timeout), l.upTo(4*timeout)))
	back()
	l.await("the live members to rejoin without the lost ones", l.rejoined)
	l.mustServe(l.group, n)
}

// changeMembers asks for a step of a drain, of a move, or of a change of size. The lost voters stay a minority.
func (l *lostMinority) changeMembers() {
	g, in := l.group, pick(l.rand, l.live...)
	out := l.node(pick(l.rand, g.members.VoterNodes()...))
	other := pick(l.rand, g.members.List...)
	spares := func(leavers ...cluster.NodeID) bool {
		live := g.members.Count(func(m cluster.Member) bool { return l.isLive(m) && !slices.Contains(leavers, m.Node) })
		return !g.members.Joint() && live > (g.members.Size()-len(leavers))/2
	}
	for _, n := range l.live {
		if m, ok := g.members.On(n.id); m.Learner || !ok && l.chance(0.5) {
			in = n
		}
	}
	var j *job
	switch m, ok := g.members.On(in.id); {
	case !ok:
		j = l.change(g.id, command.AddLearner, in)
	case m.Learner && other.Learner && other != m:
		j = l.pair(g.id, command.Promote, in, l.node(other.Node))
	case m.Learner && l.chance(0.7):
		j = l.swap(g.id, in, out)
	case m.Learner:
		j = l.change(g.id, command.Promote, in)
	case spares(out.id, other.Node) && g.members.Size() >= l.replicas+2:
		j = l.pair(g.id, command.Remove, out, l.node(other.Node))
	case spares(out.id):
		j = l.change(g.id, command.Remove, out)
	default:
		return
	}
	l.askForChange(g, j, 0, func() {})
}

// flicker starts a lost node for a moment, without a proof: after a reboot, or on an empty disk.
func (l *lostMinority) flicker(n *node) {
	l.note("minority.flicker", n)
	n.crash(true)
	n.reboot()
	if l.chance(0.5) && !l.othersForgetful(n) {
		n.wipe()
	}
	n.start()
	l.after(pick(l.rand, l.upTo(timeout), l.upTo(5*timeout)), l.inject(fault{"flicker", func(*sim, *node) func() {
		return func() { n.crash(true) }
	}}, n))
	l.faults = append(l.faults, n.start)
}

func (l *lostMinority) isLive(m cluster.Member) bool { return slices.Contains(l.live, l.node(m.Node)) }

func (l *lostMinority) rejoined() bool {
	for m := range l.group.members.Voters() {
		if r := l.node(m.Node).replica(l.group.id); l.isLive(m) && (r.Replica != m.Replica || !r.Trusted) {
			return false
		}
	}
	return true
}
