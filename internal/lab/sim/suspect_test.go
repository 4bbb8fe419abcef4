package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"

	"go.etcd.io/raft/v3/raftpb"
)

// keepBusy writes at each follower in turn, so that the nodes ping each other often.
func (s *stage) keepBusy(d time.Duration) {
	writers := except(s.nodes, s.group.leader(), s.outsider)
	for end, i := s.now+d, 0; s.now < end; i++ {
		s.req(writers[i%len(writers)], s.incr(0))
		s.pass(2 * time.Millisecond)
	}
}

// delayFrom makes all that n sends late.
func (s *stage) delayFrom(n *node, d time.Duration) {
	s.lasting(s.dragFrom(n, linkDelay{delay: d}))
}

func TestASilentLeaderIsReplacedLongBeforeTheTimeout(t *testing.T) {
	for fault, begin := range map[string]func(*stage){
		"frozen":  func(s *stage) { s.lasting(s.leader.pause()) },
		"cut off": func(s *stage) { s.isolate(s.leader) },
		"deaf": func(s *stage) {
			for _, n := range except(s.nodes, s.leader) {
				s.lasting(s.net.cut(n, s.leader, false))
			}
		},
		"late": func(s *stage) { s.delayFrom(s.leader, 80*time.Millisecond) },
	} {
		t.Run(fault, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.keepBusy(timeout / 2)
				begin(s)
				write := s.req(s.a, s.incr(0))
				s.within(timeout/4, "the write is answered", write.answered)
				s.must(write.Outcome.Status == outcome.Committed && s.group.leader() != s.leader, "a new leader commits it")
			})
		})
	}
}

func TestASecondLeaderIsReplacedAsQuickly(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.leader.crash(true)
		second := s.successor()
		survivors := except(s.nodes, s.leader, second, s.outsider)
		for range 50 {
			s.commit(survivors[0])
		}
		s.lasting(second.pause())
		s.within(timeout/4, "the write is answered", s.req(survivors[0], s.incr(0)).answered)
	})
}

func TestAMinoritysSuspicionCostsNothing(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			_, pong := m.Body.(*message.Pong)
			return pong && from == s.leader.id && (to == s.a.id || to == s.b.id)
		}
		s.keepBusy(3 * timeout)
		s.must(s.a.process.world.Health.Suspects(s.leader.id), "a suspects the leader")
		s.must(s.group.term == term && s.marks["leader.suspected"] == 0, "everybody still follows it")
	})
}

// Voters that went back to the leader would ignore the candidate, who has already left its term.
func TestAnElectionFinishesThoughTheSuspectedLeaderRecovers(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepBusy(timeout / 2)
		term := s.group.term
		requests := map[cluster.NodeID]*message.Encoder{}
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			if ok && raft.Msg.GetType() == raftpb.MsgVote {
				requests[to] = new(message.Encoder)
				requests[to].Add(m)
				return true
			}
			return ok && to == s.leader.id && raft.Msg.GetTerm() > term // it would step down, and nobody could go back to it
		}
		wake := s.lasting(s.leader.pause())
		s.req(s.a, s.incr(0))
		s.within(timeout/4, "a candidate asks for votes", func() bool { return len(requests) > 0 })
		s.reached("leader.suspected")

		wake()
		followers := except(s.nodes, s.leader, s.outsider)
		s.within(timeout/8, "nobody suspects the leader", func() bool {
			return !slices.ContainsFunc(followers, func(n *node) bool { return n.process.world.Health.Suspects(s.leader.id) })
		})
		s.moment()
		s.net.dropIf = nil
		for _, n := range followers {
			if request := requests[n.id]; request != nil {
				s.net.carry(n, 0, request.Frame())
			}
		}
		s.moment()
		s.must(s.group.term == term+1 && s.group.leader() != s.leader, "the candidate wins")
	})
}

func TestASlowLeaderIsFollowedAgainIfNobodyCanSucceedIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepBusy(timeout / 2)
		s.loseRaft(raftpb.MsgPreVote)
		s.delayFrom(s.leader, 50*time.Millisecond)
		s.keepBusy(timeout / 2)
		s.reached("leader.suspected")
		s.pass(timeout)
		s.net.dropIf = nil
		s.pass(timeout)
		s.expect(s.req(s.a, s.incr(0)), outcome.Committed)
	})
}

func TestALeadersSlowDiskDelaysNoWrite(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.lasting(setFor(&s.leader.diskBacklog, timeout))
		s.within(timeout/10, "the write is answered", s.req(s.leader, s.incr(0)).answered)
	})
}

// unknownAfterTwoTimeouts checks that a write which has just been sent is told unknown within a tick of that time.
// The simulator's audit sees to it that this is no sooner.
func (s *stage) unknownAfterTwoTimeouts(write *call) {
	s.within(2*timeout+timeout/10+time.Millisecond, "the write is answered", write.answered)
	s.expect(write, outcome.Unknown)
}

// It cannot say unknown at once, because the cut may have healed just before the write came.
func TestANodeThatHasBeenCutOffSaysSoAtOnce(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepBusy(timeout / 2)
		mend := s.isolate(s.a)
		s.pass(3 * timeout)
		failFast, read := s.once(s.a, s.incr(0)), s.plain(s.a, readAll(0))
		s.moment()
		s.must(failFast.Outcome.Status == outcome.NotApplied && read.Refused, "it refuses a FAILFAST write and a read")
		write := s.req(s.a, s.incr(0))
		s.unknownAfterTwoTimeouts(write)

		mend()
		s.pass(timeout / 2)
		s.expect(s.req(s.a, write.job), outcome.Committed)
	})
}

func TestAHandoverToANodeThatFreezesIsCalledOff(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepBusy(timeout / 2)
		s.lasting(s.a.pause())
		s.transfer(s.group, s.a)
		s.moment()
		s.within(timeout/4, "the write is answered", s.req(s.b, s.incr(0)).answered)
		s.reached("leader.transfer-called-off")
	})
}

// Its old disk has a map in which it is the group's only member.
func TestANodeThatKnowsNoOtherMemberAsksAround(t *testing.T) {
	tellAmong(t, 1, 2, func(s *stage) {
		first, founding := s.leader, s.currentMap()
		s.moveVoter(first, s.outsider)
		s.within(20*timeout, "the removed replica is destroyed", func() bool { return first.replica(0).Replica == 0 })
		first.crash(false)
		first.clusterMap = founding
		first.start()
		s.commit(first)
	})
}

func TestALongElectionTimeoutSparesAFrozenNewLeaderNoLonger(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.leader.crash(true)
		second := s.successor()
		for _, n := range except(s.nodes, s.leader) {
			n.process.world.ElectionTimeout = time.Second
		}
		survivor := except(s.nodes, s.leader, second, s.outsider)[0]
		for range 2000 {
			s.req(survivor, s.incr(0))
		}
		s.within(10*timeout, "the backlog is answered", s.req(survivor, s.incr(0)).answered)
		s.lasting(second.pause())
		s.within(300*time.Millisecond, "the write is answered well within a lease", s.req(survivor, s.incr(0)).answered)
		for _, n := range except(s.nodes, s.leader) {
			n.process.world.ElectionTimeout = timeout
		}
	})
}

func TestALeaderThatWarnsOfPausesOutlastsOneButNotAFreeze(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepBusy(timeout / 2)
		term := s.group.term
		warnAndPause := func() (resume func()) {
			s.leader.process.world.Health.WarnOfPauses()
			s.keepBusy(timeout / 20)
			return s.leader.pause()
		}
		resume := warnAndPause()
		s.keepBusy(timeout / 3)
		resume()
		s.keepBusy(timeout / 2)
		s.must(s.group.term == term, "it still leads")

		s.lasting(warnAndPause())
		s.within(timeout*3/4, "the write is answered", s.req(s.a, s.incr(0)).answered)
	})
}
