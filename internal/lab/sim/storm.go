package sim

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// A fault strikes a node, or everyone. It returns how to end it, if it lasts.
type fault struct {
	name  string
	begin func(s *sim, victim *node) (end func())
}

var stormFaults = []fault{
	{"kill", func(_ *sim, n *node) func() { n.crash(false); return n.start }},
	{"power-cut", (*sim).powerCut},
	{"blackout", (*sim).blackout},
	{"ambush", (*sim).faultAfterSend},
	{"pause", func(_ *sim, n *node) func() { return n.pause() }},
	{"weather", (*sim).degradeNetwork},
	{"split", (*sim).split},
	{"deaf", func(s *sim, n *node) func() { return s.sever(s.nodes, []*node{n}) }},
	{"mute", func(s *sim, n *node) func() { return s.sever([]*node{n}, s.nodes) }},
	{"hidden", (*sim).hide},
	{"frayed", (*sim).fray},
	{"false-alarm", func(s *sim, n *node) func() { s.anyNode().do(func(h *host.Host) { h.Down(n.id) }); return nil }},
	{"amnesia", (*sim).amnesia},
	{"amnesia", (*sim).amnesia},
	{"slow-disk", func(s *sim, n *node) func() { return setFor(&n.diskDelay, s.between(timeout/10, 3*timeout)) }},
	{"slow-links", (*sim).slowLinks},
	{"throttle", (*sim).throttle},
	{"stalled-disk", func(_ *sim, n *node) func() { return setFor(&n.diskStalled, true) }},
	{"unfit", func(_ *sim, n *node) func() { return setFor(&n.unfit, true) }},
	{"clock", (*sim).jumpClock},
	{"transfer", func(s *sim, _ *node) func() { s.transfer(pick(s.rand, s.groups...), s.anyNode()); return nil }},
	{"move", func(s *sim, _ *node) func() { s.move(pick(s.rand, s.groups...), 4); return nil }},
	{"move", func(s *sim, _ *node) func() { s.move(pick(s.rand, s.groups...), 8); return nil }},
	{"map", func(s *sim, _ *node) func() { s.publish(0.5); return nil }},
}

func faultsNamed(names ...string) []fault {
	return slices.DeleteFunc(slices.Clone(stormFaults), func(f fault) bool { return !slices.Contains(names, f.name) })
}

// storm lets faults overlap for a while. It draws on a few kinds only, as each
// tends to hide what the others would reach.
func (s *sim) storm() {
	kinds := shuffled(s.rand, stormFaults)[:2+s.rand.IntN(9)]
	gap := pick(s.rand, timeout/2, timeout, 3*timeout)
	s.note("spell.storm")
	for end := s.now + s.between(8*timeout, 24*timeout); s.now < end; s.pass(s.between(0, gap)) {
		s.anyNode().copyDisk()
		s.crowd(s.rand.IntN(3))
		s.pass(s.upTo(10 * s.latency))
		mend := s.inject(pick(s.rand, kinds...), s.victim())
		s.after(pick(s.rand, s.upTo(16*timeout), s.between(timeout, 4*timeout)), mend)
	}
}

// victim returns any node, but most often a leader.
func (s *sim) victim() *node {
	if leader := pick(s.rand, s.groups...).leader(); leader != nil && s.chance(0.4) {
		return leader
	}
	return s.anyNode()
}

// inject starts f. It ends at the next calm, unless mend is called before.
func (s *sim) inject(f fault, victim *node) (mend func()) {
	s.note("fault."+f.name, victim)
	end := f.begin(s, victim)
	mend = sync.OnceFunc(func() {
		if end != nil {
			s.tracef("== end of %s [%v]", f.name, victim)
			end()
		}
	})
	s.faults = append(s.faults, mend)
	return mend
}

func setFor[T any](v *T, value T) (reset func()) {
	*v = value
	return func() { *v = *new(T) }
}

func all(ends ...func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (s *sim) powerCut(n *node) func() {
	n.crash(true)
	return n.start
}

// hide keeps what clients send from n, until it all arrives at once.
func (s *sim) hide(n *node) func() {
	n.hidden = true
	return func() {
		backlog := n.backlog
		n.hidden, n.backlog = false, nil
		for _, c := range backlog {
			c.arrive()
		}
	}
}

// blackout cuts everyone's power. The nodes come back one by one.
func (s *sim) blackout(*node) func() {
	for _, n := range s.nodes {
		n.crash(true)
	}
	return func() {
		for _, n := range s.nodes {
			n.startIn(s.upTo(2 * s.settings.Grace))
		}
	}
}

// faultAfterSend injects a fault at the next node to take part in something delicate, just after it has.
func (s *sim) faultAfterSend(*node) func() {
	moment := s.rand.IntN(5)
	s.onSend = func(n *node, body message.Body) {
		var hit bool
		switch body := body.(type) {
		case *message.Raft:
			typ := body.Msg.GetType()
			hit = moment == 0 && typ == raftpb.MsgVote || moment == 1 && typ == raftpb.MsgVoteResp ||
				moment == 2 && typ == raftpb.MsgAppResp
		case *message.ChunkAck:
			hit = moment == 3
		case *message.Admit:
			hit = moment == 4
		}
		if hit {
			s.onSend = nil
			f := pick(s.rand, fault{"ambushed", (*sim).amnesia}, fault{"ambushed", (*sim).split})
			s.after(0, func() { s.after(s.upTo(2*timeout), s.inject(f, n)) })
		}
	}
	return func() { s.onSend = nil }
}

func (s *sim) degradeNetwork(*node) func() {
	return setFor(&s.net.weather, weather{
		loss: pick(s.rand, 0, 0.02, 0.3), duplication: pick(s.rand, 0, 0.2),
		reordering: pick(s.rand, 0, 0.05, 0.5), delay: pick(s.rand, 0, timeout/10, timeout),
	})
}

// sever blocks what some nodes send to others.
func (s *sim) sever(from, to []*node) (mend func()) {
	var mends []func()
	s.tracef("== cut from %v to %v", from, to)
	holds := s.chance(0.3)
	for _, a := range from {
		for _, b := range to {
			if a != b {
				mends = append(mends, s.net.cut(a, b, holds))
			}
		}
	}
	return all(mends...)
}

func (s *sim) part(a, b []*node) (mend func()) { return all(s.sever(a, b), s.sever(b, a)) }

// split parts n, and perhaps some others, from the rest.
func (s *sim) split(n *node) func() {
	with, rest := []*node{n}, []*node(nil)
	share := pick(s.rand, 0, 0.3)
	for _, other := range s.nodes {
		if other != n && s.chance(share) {
			with = append(with, other)
		} else if other != n {
			rest = append(rest, other)
		}
	}
	return s.part(with, rest)
}

// fray cuts some of n's links, each one way or both.
func (s *sim) fray(n *node) func() {
	var mends []func()
	for _, other := range shuffled(s.rand, s.nodes)[:1+s.rand.IntN(len(s.nodes))] {
		ends := shuffled(s.rand, []*node{n, other})
		mends = append(mends, s.sever(ends[:1], ends[1:]))
		if s.chance(0.5) {
			mends = append(mends, s.sever(ends[1:], ends[:1]))
		}
	}
	return all(mends...)
}
