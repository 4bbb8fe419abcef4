package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Stories in which the larger quorum needs a replica that is slow to catch up.

// starve keeps entries and snapshots from n. It hears all else, but cannot run.
func (s *stage) starve(n *node) {
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		_, chunk := m.Body.(*message.Chunk)
		return to == n.id && (chunk || isRaft(m, raftpb.MsgApp)) || from == n.id && isRaft(m, raftpb.MsgPreVote)
	}
}

func isRaft(m *message.Message, typ raftpb.MessageType) bool {
	raft, ok := m.Body.(*message.Raft)
	return ok && raft.Msg.GetType() == typ
}

func TestAfterAPowerCutVerdictsDoNotWaitForALostDisk(t *testing.T) {
	old := func(n *node) { n.rollBack(n.copies[0]) }
	for name, c := range map[string]struct {
		replicas, back int
		spoil          func(*node)
	}{
		"old, of five":           {5, 5, old},
		"old, of four in five":   {5, 4, old},
		"old, of three":          {3, 3, old},
		"empty, of five":         {5, 5, (*node).wipe},
		"empty, of four in five": {5, 4, (*node).wipe},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, c.replicas, func(s *stage) {
				s.a.copyDisk()
				before := s.once(s.b, s.incr(0))
				s.expect(before, outcome.Committed)
				s.blackout(nil)
				c.spoil(s.a)
				s.starve(s.a)
				s.start([]*node{s.outsider, s.leader, s.a, s.b, s.c, s.d}[:1+c.back]...)

				var held []*call
				for _, n := range []*node{s.a, s.b, s.outsider} {
					held = append(held, s.req(n, s.incr(0)), s.fate(n, before))
				}
				if c.back < c.replicas && strings.HasPrefix(name, "empty") { // it counts towards no election
					s.pass(grace)
					s.vouchFor(s.leader, s.b, s.c)
				}
				s.successor()
				elected := s.group.elections[len(s.group.elections)-1]
				for _, c := range held {
					s.expect(c, outcome.Committed)
				}
				s.must(s.now <= elected+2*timeout, "all are answered within two timeouts of the election")
				s.expectValue(s.a, "count", "4")
				s.must(!s.a.replica(0).Trusted, "the one that is behind is still in doubt")
			})
		})
	}
}

// forgottenVote leaves d paused as a candidate two terms ahead, with the vote of a,
// which has since come back from an old disk. The leader has restarted too. It
// returns how to wake d, in touch with b alone, and to let b have d's request.
func (s *stage) forgottenVote() (wake func()) {
	s.a.copyDisk()
	var request message.Encoder
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		if from == s.d.id && to == s.b.id && isRaft(m, raftpb.MsgVote) {
			request.Reset()
			request.Add(m)
		}
		_, standing := m.Body.(*message.Standing)
		if from == s.d.id || from == s.a.id {
			return to != s.d.id && to != s.a.id && (standing || isRaft(m, raftpb.MsgVote)) || from == s.a.id && isRaft(m, raftpb.MsgPreVote)
		}
		return isRaft(m, raftpb.MsgPreVote)
	}
	s.leader.crash(false)
	s.within(20*timeout, "a votes twice", func() bool { return s.a.replica(0).Term >= s.group.term+2 })
	s.pass(timeout / 4)
	resume := s.d.pause()
	for _, n := range except(s.nodes, s.b, s.d) {
		s.unlink(s.d, n)
	}
	s.a.restartFromCopy()
	s.leader.start()

	return func() {
		for _, n := range except(s.nodes, s.b, s.d) {
			s.unlink(s.b, n)
		}
		s.pass(2 * timeout) // for b to let go of its leader
		s.net.carry(s.b, 0, request.Frame())
		s.pass(timeout / 4)
		s.must(s.b.replica(0).Term == s.d.replica(0).Term, "b has had the request")
		resume()
	}
}

func TestAWitnessDoesNotHelpAForgottenVoteToWin(t *testing.T) {
	tell(t, 5, func(s *stage) {
		wake := s.forgottenVote()
		s.b.crash(false)
		s.b.start()
		s.starve(s.b)
		s.successor()
		s.commit(s.a)

		wake()
		s.noSuccessor()
	})
}

func TestATrustedVoterIsNoWitness(t *testing.T) {
	tell(t, 5, func(s *stage) {
		wake := s.forgottenVote()
		s.starve(s.b)
		s.successor()
		write := s.req(s.a, s.incr(0))
		s.pass(2 * timeout)
		s.must(!write.answered(), "the write waits, for b could still elect d")

		wake()
		s.must(s.successor() == s.d, "it does")
	})
}

// The two disks are lost one after the other, and the first is mended before the second goes.
func TestAForgottenVoteDoesNotWaitForTheNextLostDisk(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		s.c.copyDisk()
		requests := map[cluster.NodeID]*message.Encoder{s.b.id: {}, s.c.id: {}}
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if request := requests[to]; request != nil && from == s.d.id && isRaft(m, raftpb.MsgVote) {
				request.Reset()
				request.Add(m)
			}
			_, standing := m.Body.(*message.Standing)
			muted := (from == s.d.id || from == s.a.id) && requests[to] != nil && (standing || isRaft(m, raftpb.MsgVote))
			return muted || from != s.d.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.leader.crash(false)
		s.pass(2 * grace) // so that d waits for nobody
		term := s.a.replica(0).Term
		s.within(20*timeout, "a votes again", func() bool { return s.a.replica(0).Term > term })
		s.pass(timeout / 4)
		resume, reconnect := s.d.pause(), s.isolate(s.d)

		// a forgets its vote, and rejoins with b as a witness.
		s.a.restartFromCopy()
		s.leader.start()
		s.b.crash(false)
		s.b.start()
		s.starve(s.b)
		s.successor()
		s.commit(s.a)
		s.must(s.a.replica(0).Trusted, "a has rejoined")

		// c forgets the write. With its vote and b's, d would have four. Only the recount reaches a.
		s.isolate(s.leader, s.outsider)
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.Recount, *message.Reaffirm:
				return false
			}
			return from == s.a.id || to == s.a.id
		}
		reconnect()
		s.c.restartFromCopy()
		s.pass(2 * timeout)
		s.net.carry(s.b, 0, requests[s.b.id].Frame())
		s.net.carry(s.c, 0, requests[s.c.id].Frame())
		s.pass(timeout / 4)
		s.must(s.b.replica(0).Term == s.d.replica(0).Term && s.c.replica(0).Term == s.d.replica(0).Term, "both have had the request")
		resume()
		s.noSuccessor()
	})
}

// The leader and d run in one term, and the leader wins by a and b. Each of those in turn
// forgets that and votes for d. The first is mended before the second disk goes.
func TestAVoterThatHasSinceFollowedALeaderDoesNotReaffirm(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		s.b.copyDisk()
		var runner *node
		requests := map[cluster.NodeID]*message.Encoder{s.a.id: {}, s.b.id: {}}
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if request := requests[to]; request != nil && from == s.d.id && isRaft(m, raftpb.MsgVote) {
				request.Add(m)
			}
			apart := runner == s.d && (from == s.c.id || from == s.d.id) && to != s.c.id && to != s.d.id
			return apart && !isRaft(m, raftpb.MsgPreVote) || isRaft(m, raftpb.MsgPreVote) && s.node(from) != runner ||
				isRaft(m, raftpb.MsgApp) || isRaft(m, raftpb.MsgHeartbeat)
		}
		s.pass(3 * grace) // so that d waits for nobody
		term := s.c.replica(0).Term + 1
		runner = s.d
		s.within(5*timeout, "c votes for d", func() bool { return s.c.replica(0).Term == term })
		s.moment()
		resume, rejoin := s.d.pause(), s.isolate(s.c)

		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			return to == s.d.id && !isRaft(m, raftpb.MsgVoteResp) || isRaft(m, raftpb.MsgPreVote) && from != s.leader.id
		}
		s.must(s.successor() == s.leader && s.group.term == term, "the leader wins that very term")
		rejoin()
		s.commit(s.leader)

		for _, n := range []*node{s.a, s.b} {
			relink := s.unlink(s.leader, n)
			s.moment()
			n.restartFromCopy()
			s.net.carry(n, 0, requests[n.id].Frame())
			s.moment()
			relink()
			s.within(5*timeout, "it is mended", func() bool { return n.replica(0).Trusted })
		}
		s.leader.crash(true)
		s.moment()
		s.net.dropIf = nil
		resume()
		s.pass(timeout / 2)
		s.expectValue(s.d, "count", "1")
	})
}

// The leader has been deposed, and is paused. Those who deposed it each in turn forget
// that, back its barrier, and are mended by its successor before the next disk goes.
func TestADeposedLeaderDoesNotGatherBackersFromOneLostDiskAfterAnother(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term, deposers := s.group.term, []*node{s.b, s.c, s.d}
		heartbeats := map[cluster.NodeID]*message.Encoder{}
		for _, n := range deposers {
			n.copyDisk()
			heartbeats[n.id] = new(message.Encoder)
		}
		past := []*node{s.leader, s.a} // they hear only one another, and the leader hears of no later term
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if kept := heartbeats[to]; kept != nil && from == s.leader.id && isRaft(m, raftpb.MsgHeartbeat) {
				kept.Reset()
				kept.Add(m)
			}
			raft, ok := m.Body.(*message.Raft)
			return slices.Contains(past, s.node(from)) != slices.Contains(past, s.node(to)) ||
				to == s.leader.id && !(ok && raft.Msg.GetTerm() == term)
		}
		resume := all(s.leader.pause(), s.a.pause())
		next := s.successor()
		s.commit(next)
		deposers = append(except(deposers, next), next)

		// The first gets a barrier, and holds it with the leader and a. So they do a write.
		first := deposers[0]
		past = append(past, first)
		s.moment()
		first.restartFromCopy()
		resume()
		write := s.req(s.leader, s.incr(0))
		s.pass(timeout / 2)
		resume = s.leader.pause()

		// The other two witness it.
		for i, n := range deposers[1:] {
			past = past[:1]
			s.within(10*timeout, "the last one is mended", func() bool { return deposers[i].replica(0).Trusted })
			past = append(past, n)
			s.moment()
			n.restartFromCopy()
			s.net.carry(n, 0, heartbeats[n.id].Frame())
			s.moment()
		}
		resume()
		s.pass(timeout / 2)
		s.must(!write.answered(), "the deposed leader commits nothing")
	})
}

func TestAWitnessIsNotTrustedOnALateAdmission(t *testing.T) {
	tell(t, 5, func(s *stage) {
		deliver := intercept[*message.Admit](s, s.leader, s.a)
		s.a.crash(false)
		s.a.start()
		s.pass(timeout)

		s.starve(s.a)
		lose := s.net.dropIf
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			_, admit := m.Body.(*message.Admit)
			return admit || lose(from, to, m)
		}
		s.b.crash(false)
		s.b.start()
		s.pass(timeout)
		deliver()
		s.moment()
		s.must(!s.a.replica(0).Trusted, "a stays in doubt until it holds b's barrier too")
	})
}

// The seeds' trials strike a running cluster. This one times the verdicts of a
// cold start, in clusters of every shape, with one disk lost and slow snapshots.
func TestColdStarts(t *testing.T) {
	t.Parallel()
	trace := openTrace(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		dice := rand.New(rand.NewPCG(seed, 1))
		sh := drawShape(dice)
		sh.settings.ChunkSize, sh.bulkRate = 512, 8<<10
		s := newSim(sh, dice, trace)
		if failure := s.attempt(s.coldTrial); failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}

func (s *sim) coldTrial() {
	for _, n := range s.nodes {
		n.start()
	}
	victim := s.anyNode()
	s.openSale()
	s.stillness()
	victim.copyDisk()
	s.pass(s.upTo(20 * timeout))

	s.blackout(nil)
	if s.replicas > 2 { // of two, every majority has to wait for it
		s.damageDisk(victim)
	}
	for _, n := range s.nodes {
		n.startIn(s.upTo(2 * s.settings.Grace))
	}
	first, injected := len(s.calls), s.now
	s.pass(2*s.settings.Grace + 5*timeout)
	s.closeSale()
	s.conclude()
	for _, c := range s.calls[first:] {
		if c.answered() && c.Kind != request.Read {
			s.timeProposal(c, s.groups[c.Group], injected, c.finished)
		}
	}
}
