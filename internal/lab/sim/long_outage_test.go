package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

// Stories of writes that wait through an outage which is longer than the retention period.

// promisedVerdicts waits for the calls' answers, and checks that each is a verdict and came within two timeouts of the election.
func (s *stage) promisedVerdicts(elected time.Duration, calls ...*call) {
	for _, c := range calls {
		s.within(100*timeout, c.String()+" is answered", c.answered)
		s.must(c.Outcome.Status == outcome.Committed || c.Outcome.Status == outcome.NotApplied, c.String()+" has a verdict")
		s.must(c.finished <= elected+2*timeout, fmt.Sprintf("%v is answered within two timeouts of the election, and not after %v", c, c.finished-elected))
	}
}

func (s *stage) latestElection() time.Duration {
	return s.group.elections[len(s.group.elections)-1]
}

// Two nodes are down and the leader restarts, so the group stops. Three nodes are up and in touch throughout.
func TestAWriteHeldThroughALongOutageGetsItsVerdict(t *testing.T) {
	for name, send := range map[string]func(*stage) *call{
		"plain":    func(s *stage) *call { return s.plain(s.a, s.incr(0)) },
		"REQ":      func(s *stage) *call { return s.req(s.a, s.incr(0)) },
		"FAILFAST": func(s *stage) *call { return s.once(s.a, s.incr(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.c.crash(false)
				s.d.crash(false)
				s.pass(timeout)
				s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
					_, forward := m.Body.(*message.Forward)
					return forward
				}
				write := send(s)
				s.moment()
				s.leader.crash(false)
				s.net.dropIf = nil
				s.leader.start()
				s.pass(s.settings.Retention + timeout)
				s.must(!write.answered(), "the write waits")

				s.start(s.c, s.d)
				s.successor()
				s.promisedVerdicts(s.latestElection(), write)
			})
		})
	}
}

// The outsider is never cut off: it reaches two voters of three, who wait for the third.
func TestAPlainWriteOutlivesAnOutageThatIsLongerThanTheRetention(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		c := s.plain(s.outsider, s.incr(0))
		s.moment()
		for _, n := range []*node{s.leader, s.a, s.b} {
			n.crash(false)
		}
		s.net.dropIf = nil
		s.start(s.a, s.b)
		s.pass(s.settings.Retention + 5*timeout)
		s.must(!c.answered(), "the write still waits")

		s.leader.start()
		s.successor()
		s.expect(c, outcome.Committed)
	})
}

// loseAnswers keeps from the outsider what becomes of its writes, and keeps them from any later leader.
func (s *stage) loseAnswers() {
	term := s.group.term
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		switch m.Body.(type) {
		case *message.Answers, *message.Receipt:
			return true
		case *message.Forward, *message.Question:
			return s.group.term > term
		}
		return false
	}
}

// stopFor keeps a group of three from serving for d, while the outsider reaches two of its voters.
func (s *stage) stopFor(d time.Duration) {
	for _, n := range s.nodes[:3] {
		n.crash(false)
	}
	s.start(s.a, s.b)
	s.pass(d)
	s.leader.start()
	s.successor()
}

// The write has committed before the outage, so only the outcome table can answer it.
func TestAnOriginThatIsLateAfterALongOutageGetsItsVerdict(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"under one leader": func(s *stage) { s.pass(s.settings.Retention / 2) },
		"after several elections": func(s *stage) {
			for range 4 {
				s.pass(5 * timeout)
				s.handOverTo(pick(s.rand, except(s.nodes[:3], s.group.leader())...))
			}
		},
		"after a restart of every voter": func(s *stage) {
			s.pass(5 * timeout)
			s.stopFor(0)
			s.pass(5 * timeout)
		},
		"after a second outage": func(s *stage) {
			s.pass(5 * timeout)
			s.stopFor(2 * s.settings.Retention)
			s.pass(5 * timeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				s.loseAnswers()
				write := s.req(s.outsider, s.incr(0))
				s.moment()
				term := s.group.term
				s.stopFor(2 * s.settings.Retention)
				meanwhile(s)
				s.must(!write.answered(), write.String()+" still waits")
				s.net.dropIf = nil
				s.must(s.expect(write, outcome.Committed).Position.Term == term, "it committed before the outage")
			})
		})
	}
}

// The leader stays in office throughout, and no process restarts.
func TestAWriteThatWaitsForStalledDisksOutlivesTheRetention(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.setRetention(2, 5*timeout, s.nodes...)
		s.judgeByShortestRetention()
		s.loseAnswers()
		write := s.req(s.outsider, s.incr(0))
		s.moment()
		s.a.diskStalled, s.b.diskStalled = true, true
		for range 15 {
			s.plain(s.leader, s.incr(0))
			s.pass(timeout)
		}
		s.a.diskStalled, s.b.diskStalled = false, false
		s.pass(timeout)
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
	})
}

// The client's node dies with the write, so no node holds it, and the client must ask.
func TestTheClientLearnsTheOutcomeOfAWriteAfterALongOutage(t *testing.T) {
	for _, once := range []bool{false, true} {
		t.Run(fmt.Sprint("once ", once), func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				client := s.libraries[0]
				client.hearLeader(s.leader.id, s.leader.process.views[0])
				s.loseRaft(raftpb.MsgAppResp)
				e := client.run(s.incr(0), settle.Request[*clientCall]{Kind: settle.Write, Fresh: true, Once: once}, nil)
				s.moment()
				s.blackout(nil)
				s.net.dropIf = nil
				s.pass(2 * s.settings.Retention)
				s.heal()
				s.within(10*timeout, "the client has an answer", func() bool { return e.returned != 0 })
				s.must(e.outcome.Status == outcome.Committed, fmt.Sprint("the write is committed, and not ", e.outcome.Status))
			})
		})
	}
}

func TestTheFloorCatchesUpAfterAnOutage(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		old := s.incr(0)
		s.expect(s.req(s.a, old), outcome.Committed)
		s.stopFor(2 * s.settings.Retention)
		s.pass(s.settings.Retention + 10*timeout)
		s.expect(s.req(s.a, old), outcome.Expired)
	})
}

// The group is without a leader for most of the time, for ever.
func TestAGroupThatKeepsStoppingStillForgetsOutcomes(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		old := s.incr(0)
		s.expect(s.req(s.a, old), outcome.Committed)
		for range 8 {
			mend := all(s.isolate(s.a), s.isolate(s.b))
			s.pass(s.settings.Retention)
			mend()
			s.pass(s.settings.Retention / 2)
		}
		s.expect(s.req(s.a, old), outcome.Expired)
	})
}

// No leader has been running for as long as one hold, so none could free the floor by what it has seen itself.
func TestAGroupWhoseLeadersKeepRestartingStillForgetsOutcomes(t *testing.T) {
	for name, restart := range map[string]func(*stage){
		"the leader":  func(s *stage) { s.group.leader().crash(false) },
		"every voter": func(s *stage) { s.stopFor(0) },
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				old := s.incr(0)
				s.expect(s.req(s.a, old), outcome.Committed)
				for range 20 {
					restart(s)
					s.heal()
					s.pass(s.settings.Retention / 4)
				}
				s.expect(s.req(s.a, old), outcome.Expired)
			})
		})
	}
}

// The group serves for a sixth of the time. The ID is new each time, and a minute older than the retention period.
func TestTheFloorKeepsUpThroughARunOfShortOutages(t *testing.T) {
	for name, stop := range map[string]func(*stage, time.Duration){
		"power cuts": (*stage).stopFor,
		"stalled disks": func(s *stage, d time.Duration) {
			for _, n := range s.nodes {
				n.diskStalled = true
			}
			s.plain(s.outsider, s.incr(0))
			s.pass(d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 2, 3, func(s *stage) {
				s.settings.Retention = 5 * time.Minute
				s.setRetention(2, s.settings.Retention, s.nodes...)
				s.pass(s.settings.Retention) // until the floor moves again
				for range 16 {
					stop(s, 8*time.Second)
					s.heal()
					s.pass(1500 * time.Millisecond)
					old := s.incr(0)
					old.id = s.newID(s.settings.Retention + time.Minute)
					s.expect(s.req(s.a, old), outcome.Expired)
				}
			})
		})
	}
}

// waitForAFirstLeader has the fourth node hold a write while two of three founders wait for the third.
func (s *stage) waitForAFirstLeader() (write *call) {
	s.group = s.groups[0]
	s.start(s.nodes[1:]...)
	write = s.req(s.nodes[3], s.incr(0))
	s.pass(3 * s.settings.Retention)
	s.must(!write.answered(), write.String()+" waits")
	return write
}

// The founder that has waited least leads.
func TestAWriteOutlivesALongWaitForAGroupsFirstLeader(t *testing.T) {
	tellFromFounding(t, 10, 3, 4, func(s *stage) {
		write := s.waitForAFirstLeader()
		s.nodes[1].unfit, s.nodes[2].unfit = true, true
		s.nodes[0].start()
		s.must(s.successor() == s.nodes[0], "the newcomer leads")
		s.nodes[1].unfit, s.nodes[2].unfit = false, false
		s.expect(write, outcome.Committed)
	})
}

func TestAWriteOutlivesALongWaitForAFirstLeaderAndARestartOfEveryFounder(t *testing.T) {
	tellFromFounding(t, 10, 3, 4, func(s *stage) {
		write := s.waitForAFirstLeader()
		s.nodes[1].crash(false)
		s.nodes[2].crash(false)
		s.start(s.nodes...)
		s.successor()
		s.expect(write, outcome.Committed)
	})
}
