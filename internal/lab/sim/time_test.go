package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A story for each bug that the seeds have found in expiry and the dating of IDs;
// see journal/30-bugs-found.md.

func TestANewLeaderShowsNoHoldThatRanOutBeforeIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", timeout/2)), outcome.Committed)
		s.leader.crash(true)

		// The successor's first entry commits, which carries no time; the next is slow to.
		heir := s.successor()
		s.commitNoFurther(heir.replica(0).Last - 1)
		s.expectValue(heir, 0, "")
	})
}

// The read waits for an entry that moves time, and the successor's first takes that entry's place.
func TestADeposedLeaderShowsNoHoldThatRanOutBeforeIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", timeout/2)), outcome.Committed)
		s.pass(timeout / 4)
		s.loseRaft(raftpb.MsgApp)
		s.pass(timeout / 2)
		c := s.plain(s.leader, read(0, key(0, 0)))
		s.moment()

		resume := s.leader.pause()
		s.net.dropIf = nil
		heir := s.successor()
		s.commitNoFurther(heir.replica(0).Last - 1)
		resume()
		s.expect(c, 0)
		s.must(!c.Refused && c.op().Result[0].Text == "", c.String()+" finds nothing")
	})
}

// commitNoFurther holds the commit index back for a while, as slow disks might.
func (s *stage) commitNoFurther(index uint64) {
	s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
		if raft, ok := m.Body.(*message.Raft); ok && raft.Msg.GetType() == raftpb.MsgAppResp && !raft.Msg.GetReject() && raft.Msg.GetIndex() > index {
			raft.Msg.Index, raft.Msg.RejectHint = new(index), nil // that was the later entry's fingerprint
		}
		return false
	}
	s.after(timeout/8, func() { s.net.dropIf = nil })
}

func TestALeaderElectedByOldVotesWaitsToLearnTheTime(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.blackout(nil)
		s.pass(5 * time.Minute)

		// The last word of the recount is late, and by then the votes are long past.
		var candidate *node
		s.onSend = func(n *node, body message.Body) {
			if raft, ok := body.(*message.Raft); ok && raft.Msg.GetType() == raftpb.MsgVote {
				candidate = n
			}
		}
		s.start(s.nodes...)
		s.within(grace, "someone runs", func() bool { return candidate != nil })
		voters := except(s.nodes, candidate, s.outsider)
		deliver := intercept[*message.Reaffirm](s, voters[0], candidate)
		s.moment()
		resume := all(voters[0].pause(), voters[1].pause(), voters[2].pause(), voters[3].pause())
		wake := candidate.pause()
		s.pass(3 * timeout)
		wake()
		deliver()
		s.net.dropIf = nil
		s.successor()
		write := s.req(candidate, s.incr(0))
		s.moment()

		resume()
		s.expect(write, outcome.Committed)
	})
}

// The leader's estimate of time and its readings of the voters' clocks have both waited in sockets.
func TestALateHeartbeatAndOldVotesEndNoHoldEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.crash(false)
		s.a.start()
		deliver := intercept[*message.Raft](s, s.leader, s.a)
		wake := s.a.pause()
		s.pass(timeout / 4)
		s.leader.crash(true)
		s.net.dropIf = nil
		s.pass(3 * time.Second)
		wake()
		deliver()
		s.pass(2 * timeout)

		// The last word of a's recount is late, and by then the votes are long past.
		s.leader.unfit, s.b.unfit = true, true // so that a runs
		s.leader.start()
		deliver = intercept[*message.Reaffirm](s, s.b, s.a)
		s.within(grace, "a runs", func() bool { return s.a.replica(0).Term > s.group.term })
		s.moment()
		s.leader.unfit, s.b.unfit = false, false
		resume := all(s.leader.pause(), s.b.pause())
		wake = s.a.pause()
		s.pass(3 * time.Second)
		wake()
		deliver()
		s.net.dropIf = nil
		s.successor()
		write := s.req(s.a, s.hold(0, key(0, 0), "mine", 2*time.Second))
		s.moment()

		resume()
		s.expect(write, outcome.Committed)
		s.commit(s.a)
		s.expectValue(s.a, 0, "mine")
	})
}

func TestAfterALongOutageAFreshIDIsNotCalledAhead(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.transfer(s.group, s.a)
		s.successor()
		s.pass(timeout)
		s.blackout(nil)
		s.pass(5 * time.Minute)
		s.start(s.nodes...)
		s.expect(s.send(s.a, newCall(s.incr(0), history.Fate, s.group.term-1), nil), outcome.NotApplied, outcome.TermClosed)
		s.expect(s.send(s.b, newCall(s.incr(0), history.Fate, s.group.term-1), nil), outcome.NotApplied, outcome.TermClosed)
	})
}

func TestANodeLearnsTheFloorBeforeItDatesAnID(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		rejoin := s.isolate(s.outsider)
		s.loseDisks(s.leader, s.b)
		s.recover(s.group, s.a)
		s.pass(10 * timeout)
		rejoin()

		s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.a.id}}})
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}

func TestAGroupThatCannotCommitDoesNotShowAHoldForEver(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", timeout)), outcome.Committed)
		s.a.diskStalled, s.b.diskStalled = true, true
		s.req(s.leader, s.incr(0))
		s.pass(2 * time.Second)
		s.expectRefusal(s.leader)
	})
}

func TestALeaderThatWakesShowsNoHoldThatRanOutMeanwhile(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 5*timeout)), outcome.Committed)
		s.expect(s.req(s.a, s.hold(0, key(0, 1), "brief", timeout/10)), outcome.Committed)
		s.pass(timeout / 5)
		resume := all(s.leader.pause(), s.a.pause(), s.b.pause())
		s.pass(20 * timeout)

		// A write keeps the log from being idle, and is slow to commit.
		s.a.diskStalled, s.b.diskStalled = true, true
		s.req(s.leader, s.incr(0))
		s.moment()
		resume()
		s.expectRefusal(s.leader)
	})
}

func TestALeaderThatIsHandingOverShowsNoHoldThatRanOut(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", timeout)), outcome.Committed)
		s.loseRaft(raftpb.MsgTimeoutNow)
		s.transfer(s.group, s.a)
		s.moment()
		resume := all(s.leader.pause(), s.a.pause(), s.b.pause())
		s.pass(2 * time.Second)
		resume()
		s.expectValue(s.leader, 0, "")
	})
}

func TestAHoldThatRunsOutDuringAHandoverIsNotShown(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", timeout/4)), outcome.Committed)
		s.loseRaft(raftpb.MsgTimeoutNow)
		s.transfer(s.group, s.a)
		s.pass(timeout/4 + 55*time.Millisecond)
		s.expectValue(s.leader, 0, "")
	})
}

func TestANodeWithoutAReplicaKeepsUpWithGroupTime(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.outsider.process.started += time.Minute // its machine sleeps, and its monotonic clock with it
		s.outsider.process.world.Now.Elapsed -= time.Minute
		s.pass(5 * timeout)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}

func TestAnOldDiskDoesNotAnswerByItsOldFloor(t *testing.T) {
	tell(t, 3, func(s *stage) {
		ancient := s.incr(0)
		s.leader.copyDisk()
		s.pass(2 * s.settings.Retention)
		s.commit(s.outsider)

		s.leader.restartFromCopy()
		s.expect(s.send(s.outsider, newCall(ancient, history.Fate, 1), nil), outcome.Expired)
	})
}

func TestAStaleGreetingDatesNoID(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Status](s, s.a, s.outsider)
		s.a.do(func(*host.Host) {
			s.a.process.world.Send(0, message.Direct(s.outsider.id), &message.Status{
				Term: s.group.term, Leader: s.leader.id, Time: s.wall().UnixMilli(), Floor: 1,
			})
		})
		s.pass(2 * s.settings.Retention)
		s.net.dropIf = nil
		s.outsider.crash(false)
		s.outsider.start()
		deliver()
		s.moment()
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}

// outlast cuts the power for longer than IDs are kept. The next leader's clock
// disagrees with the others', so for a timeout it does not know the time.
func (s *stage) outlast() {
	s.net.dropIf = nil
	s.pass(timeout)
	s.blackout(nil)
	s.pass(2 * s.settings.Retention)
	s.leader.skew = timeout
}

// startOnOldTime has a start alone after such an outage, and hear a heartbeat from before it.
func (s *stage) startOnOldTime() {
	deliver := intercept[*message.Raft](s, s.leader, s.a)
	s.pass(timeout / 2)
	s.outlast()
	s.a.start()
	deliver()
	s.pass(2 * timeout)
}

func TestAFollowersOldTimeDatesNoIDUnderALeaderThatHasNone(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.startOnOldTime()
		s.start(s.nodes...)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}

func TestAReplicaWithoutALeaderDatesNoID(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.startOnOldTime()
		write := s.plain(s.a, s.incr(0))
		s.moment()
		s.leader.skew = 0
		s.start(s.nodes...)
		s.expect(write, outcome.Committed)
	})
}

func TestAReplyFromAnEarlierTermDatesNoID(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Status](s, s.leader, s.outsider)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.outlast()

		s.start(s.nodes...)
		write := s.plain(s.outsider, s.incr(0))
		s.after(timeout/2, deliver)
		s.expect(write, outcome.Committed)
	})
}

func TestALateReadingOfGroupTimeDoesNotDateIDsForLong(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Status](s, s.leader, s.outsider)
		s.plain(s.outsider, s.incr(0))
		s.pass(timeout)
		s.net.dropIf = nil
		s.pass(2 * s.settings.Retention)
		s.commit(s.leader)

		s.outsider.crash(false)
		s.outsider.start()
		s.pass(timeout / 2)
		deliver()
		s.pass(timeout + timeout/4)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}
