package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/rejoin"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestRandomRestartsWithAMinorityLost(t *testing.T) {
	runSeedsOf(t, []script{{"lost-minority", 210, drawLostMinorityShape, (*sim).playLostMinority}},
		"minority.restart-in-a-change", "minority.flicker", "change.applied", "rejoin.trust-given-up")
}

// The newcomer's first reply reaches the leader while a is down, and nothing commits without a.
func TestAnotherStartDoesNotEndTheProofOfAVoterThatIsDown(t *testing.T) {
	for name, prepare := range map[string]func(*stage) (newcomer *node){
		"a learner": func(s *stage) *node {
			s.outsider.crash(true)
			s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
			return s.outsider
		},
		"an empty voter":   func(s *stage) *node { s.c.wipe(); return s.c },
		"a rebooted voter": func(s *stage) *node { s.c.reboot(); return s.c },
	} {
		t.Run(name, func(t *testing.T) {
			tellWithMarks(t, 5, func(s *stage) {
				s.c.crash(true)
				s.d.crash(true)
				newcomer := prepare(s)
				s.a.crash(false)
				s.start(newcomer)
				s.pass(timeout / 2)
				newcomer.crash(true)
				s.start(s.a)
				s.within(grace, "a rejoins", func() bool { return s.a.replica(0).Trusted })
				s.commit(s.b)
			})
		})
	}
}

// Of those that the original meets, only b has backed the other run, and b has since lost its mark.
func TestAVoterThatHasLostItsMarkStillCatchesAFolderThatHasRunElsewhere(t *testing.T) {
	const laterRestart = "the fence for all outlasts a restart"
	for name, rebooted := range map[string]func(*stage) []*node{
		"its leader tells it the fence": func(s *stage) []*node { return []*node{s.b} },
		"all have forgotten the fence":  func(s *stage) []*node { return []*node{s.leader, s.b, s.c, s.d} },
		laterRestart:                    func(s *stage) []*node { return []*node{s.leader, s.b, s.c, s.d} },
	} {
		t.Run(name, func(t *testing.T) {
			tellWithMarks(t, 5, func(s *stage) {
				s.c.crash(true)
				s.a.crash(false)
				s.a.copyDisk()
				s.a.changePlace()
				s.a.start()
				s.within(timeout, "the copy rejoins", func() bool { return s.a.replica(0).Trusted })
				s.commit(s.leader)
				s.a.crash(true)
				for _, n := range rebooted(s) {
					n.crash(true)
					n.reboot()
				}
				s.moment()
				s.start(rebooted(s)...)
				s.start(s.c)
				s.within(3*grace, "they rejoin", func() bool { return s.b.replica(0).Trusted && s.c.replica(0).Trusted })
				s.leader.crash(true)
				s.d.crash(true)
				if name == laterRestart {
					s.restartTogether(s.b, s.c)
				}
				s.a.changePlace()
				s.a.rollBack(s.a.copies[0])
				s.start(s.a)
				s.noSuccessor()
				proof := rejoin.NewProof(s.a.replica(0).Replica, s.a.process.drive.mark.Proof(0))
				s.must(!proof.Holds(), "a fence ends the original's proof")
			})
		})
	}
}

func TestTwoVotersWithALearnerServeThroughARestart(t *testing.T) {
	tellWithMarks(t, 2, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		for _, n := range []*node{s.a, s.leader} {
			s.moment()
			s.restartTogether(n)
			s.commit(s.outsider)
		}
	})
}

// The original and the leader know of two voters and a learner. The copy has run with them.
func TestOneOfTwoVotersCatchesAFolderThatHasRunElsewhere(t *testing.T) {
	tellWithMarks(t, 2, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.moment()
		s.a.crash(false)
		s.a.copyDisk()
		s.a.changePlace()
		s.start(s.a)
		s.vouchUntilWhole()
		s.commit(s.leader)
		s.a.crash(false)
		s.a.copyDisk()
		s.a.changePlace()
		s.a.rollBack(s.a.copies[0])
		s.start(s.a)
		s.noSuccessor()
		s.must(!s.a.replica(0).Trusted, "the original does not rejoin")

		s.a.crash(false)
		s.a.changePlace()
		s.a.rollBack(s.a.copies[1])
		s.a.forgetful = false
		s.start(s.a)
		s.vouchUntilWhole()
	})
}

func TestABareMajorityServesThroughAReboot(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.vouchAfter = timeout
		for _, n := range []*node{s.c, s.d, s.a} {
			n.crash(true)
		}
		s.a.reboot()
		s.a.start()
		s.within(3*grace, "a rejoins", func() bool { return s.a.replica(0).Trusted })
	})
}

func TestOneFastClockDoesNotEndAnothersProof(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.c.crash(true)
		s.d.crash(true)
		fast := pick(s.rand, s.leader, s.b)
		fast.skew = 6 * time.Second
		s.restartTogether(s.a)
		s.within(grace, "a rejoins", func() bool { return s.a.replica(0).Trusted })
		s.commit(s.a)
		fast.skew = 0
	})
}

func TestAWrongClockAndAnotherFaultEndNoProof(t *testing.T) {
	for name, story := range map[string]func(*stage){
		"a voter dies soon after the restart": func(s *stage) {
			s.leader.skew = 6 * time.Second
			s.restartTogether(s.a)
			s.pass(9 * timeout / 2)
			s.c.crash(true)
		},
		"the voter that agrees is late": func(s *stage) {
			s.c.crash(true)
			s.leader.skew = 6 * time.Second
			resume := s.b.pause()
			s.a.crash(false)
			s.pass(3 * timeout)
			s.start(s.a)
			s.pass(10 * timeout)
			resume()
		},
		"it restarts again while its proof is withheld": func(s *stage) {
			s.c.crash(true)
			s.leader.skew = 6 * time.Second
			resume := s.b.pause()
			for range 2 {
				s.a.crash(false)
				s.pass(3 * timeout)
				s.start(s.a)
				s.pass(10 * timeout)
			}
			resume()
		},
		"a slow one shows up meanwhile": func(s *stage) {
			s.c.crash(true)
			s.a.crash(false)
			s.c.skew, s.c.wasSlow = -6*time.Second, true
			s.start(s.c)
			s.pass(10 * timeout)
			s.c.crash(true)
			s.start(s.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellWithMarks(t, 5, func(s *stage) {
				s.d.crash(true)
				story(s)
				s.within(grace, "a rejoins", func() bool { return s.a.replica(0).Trusted })
				s.leader.skew, s.c.skew = 0, 0
			})
		})
	}
}

// Each new leader takes the learner for a new start.
func TestALearnerThatIsCatchingUpDoesNotEndTheProofOfAFormerLeader(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.c.crash(true)
		s.d.crash(true)
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			_, chunk := m.Body.(*message.Chunk)
			return chunk && to == s.outsider.id
		}
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.pass(timeout)
		resume := s.outsider.pause()
		s.leader.process.host.Transfer(0, s.a.id)
		s.successor()
		s.commit(s.a)
		s.leader.crash(false)
		resume()
		s.pass(timeout / 2)
		s.start(s.leader)
		s.within(grace, "the former leader rejoins", func() bool { return s.leader.replica(0).Trusted })
		s.commit(s.b)
	})
}
