package sim

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories with more in flight than a seed can afford.

// earnCredit has each node commit 12 MB, so that for a moment it may have about as much at the leader.
func (s *stage) earnCredit(nodes ...*node) {
	var writes []*call
	for _, n := range nodes {
		for range 12 {
			writes = append(writes, s.req(n, s.set(0, key(0, 0), strings.Repeat("x", command.MaxValue))))
		}
	}
	for _, w := range writes {
		s.expect(w, outcome.Committed)
	}
}

func TestTwentyThousandPendingWritesAreSettledByOneEntry(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.earnCredit(s.a, s.b, s.outsider)
		var writes []*call
		half := func() {
			for range 10_000 {
				writes = append(writes, s.once(pick(s.rand, s.a, s.b, s.outsider), s.hold(0, key(0, seats+len(writes)), "mine", 50*timeout)))
			}
			s.moment()
		}
		s.loseRaft(raftpb.MsgApp, s.c)
		half()
		s.loseRaft(raftpb.MsgApp)
		half()
		s.leader.crash(true)
		s.d.crash(true) // or three could elect one of themselves, and rightly drop what only c holds
		s.net.dropIf = nil

		s.successor()
		s.pass(timeout / 4)
		for i, write := range writes {
			want := [...]outcome.Status{outcome.Committed, outcome.NotApplied}[i/10_000]
			s.must(write.Outcome.Status == want, write.String()+" is "+want.String()+", like the rest of its half")
		}
	})
}

func TestWritesThatWaitToBeTakenGetTheirVerdictsAtTheElectionToo(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.expect(s.plain(s.a, s.incr(0)), outcome.Committed)
		s.loseRaft(raftpb.MsgApp)
		var writes []*call
		for range 10_000 {
			writes = append(writes, s.once(s.a, s.hold(0, key(0, seats+len(writes)), "mine", 50*timeout)))
		}
		s.moment()
		s.leader.crash(true)
		s.net.dropIf = nil

		s.successor()
		s.pass(timeout / 4)
		s.must(!slices.ContainsFunc(writes, func(c *call) bool { return !c.definite() }), "every write is definite")
	})
}

func TestAFailFastWriteThatNoNodeTakesIsRefusedInTimeAndOthersWait(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.expect(s.plain(s.a, s.incr(0)), outcome.Committed)
		s.loseRaft(raftpb.MsgApp)
		for range 13 { // they use up its credit
			s.req(s.a, s.set(0, key(0, 0), strings.Repeat("x", command.MaxValue)))
		}
		s.moment()
		failFast, patient := s.once(s.a, s.incr(0)), s.plain(s.a, s.incr(0))
		s.within(5*timeout/4, "the FAILFAST write is refused", func() bool { return failFast.Outcome.Status == outcome.NotApplied })
		s.reached("write.never-sent")
		s.net.dropIf = nil
		s.expect(patient, outcome.Committed)
	})
}

func TestAFloodIsRefusedWhileAReplicaRejoinsBehindIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves 20 MB through every node")
	}
	tellTimes(t, 1, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed) // only a node that knows the time may refuse
		s.a.diskStalled, s.b.diskStalled = true, true
		var writes []*call
		for range 20 {
			writes = append(writes, s.once(s.outsider, s.set(0, key(0, 0), strings.Repeat("x", command.MaxValue))))
		}
		s.within(timeout/2+timeout/10, "some are refused", func() bool {
			return slices.ContainsFunc(writes, func(c *call) bool { return c.Outcome.Reason == outcome.Overloaded })
		})

		s.a.crash(false)
		s.heal()
		s.within(10*timeout, "every write is definite", func() bool {
			return !slices.ContainsFunc(writes, func(c *call) bool { return !c.definite() })
		})
	})
}

// A node that does not know group time may not refuse a FAILFAST write, which could be owed EXPIRED.
func TestAFailFastWriteThatCannotBeRefusedKeepsItsPlace(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.net.dropIf = func(_, to cluster.NodeID, _ *message.Message) bool { return to == s.outsider.id }
		s.outsider.crash(false)
		s.outsider.start()
		s.moment()
		for range 6000 {
			s.plain(s.outsider, s.incr(0))
		}
		first := s.plain(s.outsider, s.set(0, key(0, 0), "first"))
		second := s.once(s.outsider, s.set(0, key(0, 0), "second"))
		s.pass(5 * timeout / 4)

		s.net.dropIf = nil
		s.expect(first, outcome.Committed)
		s.within(2*timeout, "the FAILFAST write is definite", second.definite)
		want := "first"
		if second.Outcome.Status == outcome.Committed {
			want = "second"
		}
		s.expectValue(s.a, 0, want)
	})
}
