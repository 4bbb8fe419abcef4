package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// saturate makes every write to some disks take about so long, and keeps the group busy for a while.
func (s *stage) saturate(write time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.diskBacklog, n.diskDelay = write*3/4, write/4
	}
	s.lasting(func() {
		for _, n := range nodes {
			n.diskBacklog, n.diskDelay = 0, 0
		}
	})
	for range 40 {
		s.req(s.a, s.incr(0))
		s.pass(timeout / 4)
	}
}

func TestALeaderStaysIfOtherDisksAreNearlyAsSlow(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.saturate(timeout, s.nodes...)
		s.saturate(3*timeout/2, s.leader)
		s.must(s.group.term == term, "nobody is elected")
	})
}

func TestALeaderWithTheOnlySlowDiskHandsOver(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.saturate(3*timeout/2, s.leader)
		s.must(s.group.term > term, "another is elected")
	})
}

func TestSlowDisksElectAtTheFirstTryAndCutNobodyOff(t *testing.T) {
	for _, write := range []time.Duration{timeout, 4 * timeout} {
		t.Run(fmt.Sprint(write), func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.saturate(write, s.nodes...)
				term := s.group.term
				s.leader.crash(false)
				c := s.req(s.b, s.incr(0))
				s.within(6*write, "the write is answered", func() bool { return c.returned != 0 })
				s.expect(c, outcome.Committed)
				s.must(s.group.term == term+1, "one election is enough")
			})
		})
	}
}

func TestALeaderThatHearsNobodyDoesNotDelayItsSuccessor(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.lasting(s.sever(s.nodes, []*node{s.leader}))
		s.within(13*timeout/10, "another is elected", func() bool { return s.group.term > term })
	})
}

func TestAStallThatIsOverDoesNotPutOffTheElection(t *testing.T) {
	tell(t, 5, func(s *stage) {
		// The first candidate's requests reach disks that have stalled, and it dies waiting.
		var candidate *node
		s.onSend = func(n *node, body message.Body) {
			if raft, ok := body.(*message.Raft); ok && raft.Msg.GetType() == raftpb.MsgVote {
				candidate, s.onSend = n, nil
				for _, n := range s.nodes {
					n.diskStalled = true
				}
			}
		}
		s.leader.crash(false)
		s.within(2*timeout, "someone runs", func() bool { return candidate != nil })
		s.moment()
		candidate.crash(false)
		s.pass(100 * timeout)

		for _, n := range s.nodes {
			n.diskStalled = false
		}
		s.successor()
	})
}

// behindAPeer leaves a node without a replica only one way to the replicas: through another such node.
func (s *stage) behindAPeer() *node {
	for _, n := range s.nodes[:s.replicas] {
		s.unlink(s.outsider, n)
	}
	s.pass(timeout)
	return s.outsider
}

// No link is cut, and every node answers every other.
func TestStalledDisksCutNobodyOff(t *testing.T) {
	for name, begin := range map[string]func(*stage){
		"three followers": func(*stage) {},
		"all five":        func(s *stage) { s.leader.diskStalled, s.d.diskStalled = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.a.diskStalled, s.b.diskStalled, s.c.diskStalled = true, true, true
				begin(s)
				write := s.req(s.d, s.incr(0))
				s.pass(40 * timeout)
				s.must(!write.answered(), write.String()+" still waits")
			})
		})
	}
}

func TestANodeBehindAPeerWaitsForAMajorityThatCannotWrite(t *testing.T) {
	for name, stall := range map[string]func(*stage){
		"with a leader": func(s *stage) { s.a.diskStalled, s.b.diskStalled = true, true },
		"without one":   func(s *stage) { s.a.diskStalled = true; s.leader.crash(false) },
	} {
		t.Run(name, func(t *testing.T) {
			tellAmong(t, 3, 5, func(s *stage) {
				n := s.behindAPeer()
				s.commit(n)
				stall(s)
				c := s.req(n, s.incr(0))
				s.pass(40 * timeout)
				s.must(!c.answered(), c.String()+" still waits")

				s.a.diskStalled, s.b.diskStalled = false, false
				s.within(20*timeout, "the write is answered", c.answered)
				s.expect(c, outcome.Committed)
			})
		})
	}
}

// b hears a, and has a sound disk, but a cannot hear its requests for votes.
// So nothing commits. Yet a reaches the two others through a peer, and is not cut off.
func TestAVoterThatCannotBeAskedDoesNotMakeUpForAStalledDisk(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.lasting(s.net.cut(s.leader, s.a, false))
		s.lasting(s.net.cut(s.b, s.a, false))
		s.leader.diskStalled = true
		c := s.req(s.a, s.incr(0))
		s.pass(40 * timeout)
		s.must(!c.answered(), c.String()+" still waits")

		s.leader.diskStalled = false
		s.within(20*timeout, "the write is answered", c.answered)
		s.expect(c, outcome.Committed)
	})
}

func TestANodeBehindAPeerWaitsForSlowDisks(t *testing.T) {
	tellAmong(t, 3, 5, func(s *stage) {
		n := s.behindAPeer()
		s.saturate(timeout, s.nodes...)
		c := s.req(n, s.incr(0))
		s.within(10*timeout, "the write is answered", c.answered)
		s.expect(c, outcome.Committed)
	})
}
