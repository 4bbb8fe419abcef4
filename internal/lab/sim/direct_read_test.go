package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func withDirectReads(draw func(*rand.Rand) shape) func(*rand.Rand) shape {
	return func(dice *rand.Rand) shape {
		sh := draw(dice)
		sh.settings.AlwaysCheckNodes, sh.level = true, cluster.DirectReadLevel
		return sh
	}
}

func TestRandomRunsWithDirectReads(t *testing.T) {
	runSeedsOf(t, []script{
		{"direct-reads", 520, withDirectReads(drawShape), (*sim).play},
		{"long-pause-with-direct-reads", 521, withDirectReads(drawLongPauseShape), (*sim).playLongPause},
	}, "read.direct", "read.direct-declined", "read.direct-late")
}

// tellWithDirectReads is tell on a group whose nodes have each had a direct read.
func tellWithDirectReads(t *testing.T, replicas int, story func(*stage)) {
	tellFromFounding(t, 10, replicas, replicas+2, func(s *stage) {
		s.settings.AlwaysCheckNodes, s.level = true, cluster.DirectReadLevel
		s.publish(1)
		s.raiseCurtain()
		s.commit(s.leader)
		s.pass(timeout)
		for _, n := range s.nodes[:replicas] {
			s.expectDirect(n, "count", "1")
		}
		story(s)
	})
}

// expectDirect is expectValue for a read that must need no batch.
func (s *stage) expectDirect(n *node, name any, want string) {
	before := s.marks["read.direct"]
	s.expectValue(n, name, want)
	s.must(s.marks["read.direct"] == before+1, "the read is direct")
}

// passOnlyNodeChecks has the links between some nodes and the others carry nothing but node checks and their answers.
func (s *stage) passOnlyNodeChecks(some ...*node) {
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		switch m.Body.(type) {
		case *message.NodeCheck, *message.NodeCheckResp:
			return false
		}
		return slices.Contains(some, s.node(from)) != slices.Contains(some, s.node(to))
	}
}

// No append or heartbeat tells the follower of the commit, so only the answer to its check can.
func TestAFollowerServesAReadOfTheLatestWriteByOneCheck(t *testing.T) {
	tellWithDirectReads(t, 5, func(s *stage) {
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			return ok && to == s.a.id && len(raft.Msg.Entries) == 0
		}
		s.commit(s.leader)
		s.pass(3 * s.latency)
		checks, others := 0, 0
		s.onSend = func(_ *node, body message.Body) {
			switch body.(type) {
			case *message.NodeCheck:
				checks++
			case *message.IndexRequest, *message.LeaderCheck, *message.Read:
				others++
			}
		}
		s.expectDirect(s.a, "count", "2")
		s.must(checks == 4 && others == 0, "each peer has had one check, and nothing else")
	})
}

func TestAFollowerThatReachesOnlyItsLeaderReadsThroughIt(t *testing.T) {
	tellWithDirectReads(t, 5, func(s *stage) {
		mend := all(s.unlink(s.a, s.b), s.unlink(s.a, s.c), s.unlink(s.a, s.d))
		for range 5 {
			s.expectValue(s.a, "count", "1")
		}
		s.must(s.marks["read.direct-late"] == 1, "only the first read has waited for the other followers")

		mend()
		s.pass(5 * timeout)
		for range 2 {
			s.expectValue(s.a, "count", "1")
			s.pass(timeout)
		}
		s.expectDirect(s.a, "count", "1")
	})
}

// deposeUnseen has the others elect a leader and commit a write, while these nodes are paused and will hear only node checks.
func (s *stage) deposeUnseen(writer *node, unaware ...*node) (resume func()) {
	s.passOnlyNodeChecks(unaware...)
	var resumes []func()
	for _, n := range unaware {
		resumes = append(resumes, s.lasting(n.pause()))
	}
	s.successor()
	s.commit(writer)
	return all(resumes...)
}

func TestADeposedLeaderAndItsFollowerServeNoDirectRead(t *testing.T) {
	tellWithDirectReads(t, 5, func(s *stage) {
		s.deposeUnseen(s.b, s.leader, s.a)()
		atLeader := s.plain(s.leader, readAll(0))
		s.expectRefusal(s.a)
		s.expect(atLeader, 0)
		s.must(atLeader.Refused, "the old leader refuses too")
	})
}

func TestANodeOnAnOldDiskConfirmsNoDirectRead(t *testing.T) {
	tellWithDirectReads(t, 5, func(s *stage) {
		s.b.copyDisk()
		resume := s.deposeUnseen(s.b, s.leader, s.a)
		s.isolate(s.c, s.d)
		s.b.restartFromCopy()
		s.moment()
		resume()
		s.expectRefusal(s.a)
	})
}

// The old process is in the old leader's term, and trusted in its own memory.
func TestAReplacedNodeThatWakesConfirmsNoDirectRead(t *testing.T) {
	tellWithDirectReads(t, 5, func(s *stage) {
		old := s.replaceMachine(s.b)
		s.within(10*timeout, "the replacement rejoins", func() bool { return !s.b.stillForgetful() })
		s.pass(timeout)
		s.expectDirect(s.a, "count", "1")
		resume := s.deposeUnseen(s.b, s.leader, s.a)

		s.isolate(except(s.nodes, s.leader, s.a, s.b)...)
		changeBack := s.runInstead(s.b, old)
		resume()
		s.expectRefusal(s.a)
		changeBack()
	})
}

// The follower and the old leader are a majority of the three voters that the follower knows, but not of the leader's five.
// The entries that add the others reach it just after the answers to its check.
func TestAFollowerWithOldMembersServesNoDirectRead(t *testing.T) {
	tellWithDirectReads(t, 3, func(s *stage) {
		spares := s.nodes[3:]
		for _, n := range spares {
			s.alter(command.AddLearner, n)
		}
		s.pass(timeout)
		s.a.stale = true
		deliver := intercept[*message.Raft](s, s.leader, s.a)
		resumeFollower := s.lasting(s.a.pause())
		for _, n := range spares {
			s.expect(s.req(s.leader, s.change(0, command.Promote, n)), outcome.Committed)
		}
		s.commit(s.b)
		s.moment()

		s.leader.stale = true
		s.deposeUnseen(s.b, s.leader, s.a)()
		resumeFollower()
		c := s.plain(s.a, readAll(0))
		s.pass(6 * s.latency)
		deliver()
		s.expect(c, 0)
		s.must(c.Refused, "the read is refused")
		s.a.stale, s.leader.stale = false, false
	})
}

// The leader's node answers the check before its first turn after the pause.
func TestADirectReadShowsNoKeyThatEndedWhileItsLeaderWasPaused(t *testing.T) {
	tellWithDirectReads(t, 3, func(s *stage) {
		s.withoutSuspicion()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "ann", timeout/4)), outcome.Committed)
		s.moment()
		resume := s.lasting(s.leader.pause())
		s.pass(timeout / 3)
		c := s.plain(s.a, read(0, key(0, 0)))
		s.moment()
		resume()
		s.expect(c, 0)
		s.must(!c.Refused && c.op().Result[0].Text == "", "the hold has ended")
	})
}

func TestADirectReadGoesByTheLeadersStopwatch(t *testing.T) {
	tellWithDirectReads(t, 3, func(s *stage) {
		left := func(n *node) int64 {
			c := s.send(n, newCall(read(0, key(0, 0)), history.Plain, 0), nil)
			s.within(4*timeout, "the read is answered", func() bool { return len(c.Items) > 0 })
			return slices.Collect(c.Items.All())[0].TTL
		}
		s.withoutSuspicion()
		s.loseRaft(raftpb.MsgHeartbeat, s.b) // one would set the follower's stopwatch right
		resume := s.lasting(s.a.pause())
		s.expect(s.req(s.b, s.hold(0, key(0, 0), "ann", 10*time.Second)), outcome.Committed)
		s.pass(timeout / 4)
		before, direct := left(s.leader), s.marks["read.direct"]
		resume()
		s.must(left(s.a) <= before, "the follower's time to live is no longer than the leader's was")
		s.must(s.marks["read.direct"] > direct, "the read is direct")
	})
}

func TestASealedGroupServesNoDirectRead(t *testing.T) {
	tellWithDirectReads(t, 3, func(s *stage) {
		s.seal(s.b)
		s.expectRefusal(s.a)
		s.expectRefusal(s.leader)
	})
}
