package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A longPause is a run in which one node is paused in the middle of something,
// and kept stale, while the others go through round after round of faults. The
// cluster is not healed between rounds, so harm can add up.
//
// In a round, anything may happen, and then the next node loses its disk. The
// nodes that restart may be stale for a moment too: they get old messages, and
// meet the paused node if it wakes. Only one lost disk at a time is promised to
// be safe, so the next is lost once the last node says that it has rejoined.
type longPause struct {
	*sim
	filter  newsFilter
	archive archive

	paused *node
	resume func()
	queue  []*node // all other nodes, from the one that has kept its disk longest
}

// playLongPause is the script of a seed's second run.
func (s *sim) playLongPause() {
	l := &longPause{sim: s, archive: archive{byTopic: map[topic]*archived{}}}
	if s.chance(0.25) {
		s.vouchAfter = timeout / 2
	}
	s.net.filter = func(from, to *node, m *message.Message) bool {
		l.archive.record(from, to, m)
		return l.filter.drops(from, to, m)
	}
	for _, n := range s.nodes {
		n.start()
	}
	s.crowd(3)
	s.calm()
	for _, n := range s.nodes {
		n.copyDisk()
	}

	l.pauseOne()
	l.queue = shuffled(s.rand, s.currentNodes())
	for left := s.replicas - 1 + s.rand.IntN(4); left > 0; left-- {
		l.round(left == 1)
	}
	l.end()
	s.conclude()
}

func (l *longPause) round(last bool) {
	l.awaitProgress()
	l.disturb()
	if victim := l.nextVictim(last); victim != nil {
		l.loseDisk(victim)
	}
	l.drawLinks(l.odds.heard)
	l.replay()
	if last {
		l.wake(timeout)
	} else if l.chance(l.odds.wake) {
		l.wake(l.between(timeout/20, timeout/4))
	}
	for _, n := range l.queue {
		n.stale = n.stale && l.chance(l.odds.staysStale)
	}
}

// pauseOne provokes some activity, and pauses a node just as it sends a message of a chosen type.
func (l *longPause) pauseOne() {
	typ := pick(l.rand, pausePoints...)
	pause := func(n *node) {
		l.note("fault.long-pause", n)
		l.paused, l.resume, n.stale, l.onSend = n, n.pause(), true, nil
		l.filter.known = l.knowledgeOf(n)
		l.drawLinks(pick(l.rand, 0, 0, 0.3))
	}
	for range 5 {
		l.crowd(2)
		l.inject(pick(l.rand, provocations...), l.victim())()
		l.onSend = func(n *node, body message.Body) {
			if raft, ok := body.(*message.Raft); ok && raft.Msg.GetType() == typ {
				pause(n)
			}
		}
		if l.passUntil(timeout, func() bool { return l.paused != nil }) {
			return
		}
	}
	l.onSend = nil // or calm could wait for a node that it has paused
	l.calm()
	pause(l.victim())
}

var (
	provocations = faultsNamed("kill", "transfer", "move")

	// Candidates and leaders come most often, because others act on their word.
	pausePoints = []raftpb.MessageType{
		raftpb.MsgVote, raftpb.MsgVote, raftpb.MsgVote, raftpb.MsgHeartbeat, raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgVoteResp,
	}
)

// drawLinks chooses anew which current nodes hear which stale ones.
func (l *longPause) drawLinks(heard float64) {
	for _, from := range l.nodes {
		for _, to := range l.nodes {
			l.filter.heard[from.id][to.id] = l.chance(heard)
		}
	}
}

// awaitProgress gives the current nodes time to make up for the last lost disk,
// and to commit. They may be too few for that.
func (l *longPause) awaitProgress() {
	l.publish(l.odds.publish)
	unanswered := len(l.groups)
	for _, g := range l.groups {
		l.send(l.anyCurrentNode(), newCall(l.incr(g.id), history.Resendable, 0), func(*call) { unanswered-- })
	}
	l.poll(l.settings.Grace+8*timeout, func() bool { return unanswered == 0 && !l.othersForgetful(nil) })
}

// nextVictim returns the node that has kept its disk longest, of those that are not
// spared, or nil. Before the last round it mostly spares those that the groups
// cannot do without, so that there can be a next loss.
func (l *longPause) nextVictim(last bool) *node {
	spareNeeded := !last && l.chance(0.9)
	spareLeader := !last && l.chance(l.odds.spareLeader)
	spareUnknown := last || l.chance(0.7)
	i := slices.IndexFunc(l.queue, func(n *node) bool {
		spared := spareNeeded && !l.dispensable(n) || spareLeader && n == l.groups[0].leader() || spareUnknown && !l.knownToPaused(n)
		return !spared
	})
	if i < 0 {
		return nil
	}
	n := l.queue[i]
	l.queue = append(slices.Delete(l.queue, i, i+1), n)
	return n
}

// knownToPaused reports whether the paused node takes n for a member of the first group.
func (l *longPause) knownToPaused(n *node) bool {
	_, member := l.paused.replica(0).Members.On(n.id)
	return member
}

// dispensable reports whether each group has a majority without n and the paused node.
func (l *longPause) dispensable(n *node) bool {
	remains := func(m cluster.Member) bool { return l.node(m.Node) != n && l.node(m.Node) != l.paused }
	return !slices.ContainsFunc(l.groups, func(g *referenceLog) bool { return g.members.Count(remains) < g.members.Majority() })
}

// loseDisk restarts victim, and perhaps others. The
// victim loses its disk, unless another node has yet to make up for one.
func (l *longPause) loseDisk(victim *node) {
	_, member := l.groups[0].members.On(victim.id)
	victim.crash(l.chance(0.5))
	switch {
	case l.othersForgetful(victim):
		l.mark("long-pause.disk-spared")
	case !member && l.chance(0.5):
		victim.wipe() // an old copy would still hold its replica, or the tombstone
	case l.chance(l.odds.oldDisk):
		victim.rollBack(pick(l.rand, victim.copies...))
	default:
		pick(l.rand, victim.wipe, victim.wipe, victim.damage)()
	}
	for _, n := range l.queue {
		if n == victim || l.chance(l.odds.restart) {
			n.crash(true)
			n.stale = len(l.currentNodes()) > 1 && l.chance(l.odds.stale)
			n.start()
			n.repeatVouches()
		}
	}
}

// replay delivers old messages to every node, and lets it act on them.
func (l *longPause) replay() {
	for _, n := range append(slices.Clip(l.queue), l.paused) {
		l.archive.replay(n, &l.filter, l.odds.replayStale, l.odds.replayOther)
	}
	l.pass(4*l.latency + 4*l.pace + 2*time.Millisecond)
}

// wake lets the paused node run for d, with a write and a read for each group.
func (l *longPause) wake(d time.Duration) {
	l.note("long-pause.wake", l.paused)
	l.resume()
	for _, g := range l.groups {
		l.send(l.paused, newCall(l.incr(g.id), history.Resendable, 0), nil)
		l.send(l.paused, newCall(readAll(g.id), history.Plain, 0), nil)
	}
	l.pass(d)
	l.resume = l.paused.pause()
}

// end lets all news through, and waits for the cluster to become whole.
func (l *longPause) end() {
	l.net.filter = nil
	for _, n := range append(l.queue, l.paused) {
		n.stale = false
	}
	l.resume()
	l.calm()
	if l.replaced() {
		l.paused.crash(false)
	}
}

func (l *longPause) replaced() bool { return l.node(l.paused.id) != l.paused }
