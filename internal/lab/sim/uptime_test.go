package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which processes restart, and their machines stay up.

// keepMachinesUp lets the nodes read their time since boot, and then takes two holds.
func (s *stage) keepMachinesUp(nodes ...*node) {
	s.wildClocks = true
	for _, n := range nodes {
		n.boot, n.booted = uint64(n.id), -time.Duration(n.id)*time.Hour
	}
	s.expect(s.req(s.a, s.hold(0, key(0, 0), "brief", 5*time.Second)), outcome.Committed)
	s.expect(s.req(s.a, s.hold(0, key(0, 1), "long", 20*time.Second)), outcome.Committed)
	s.moment()
}

// restartWithClocks ends every process, and starts it again after down, with its clock off by skew.
func (s *stage) restartWithClocks(down, skew time.Duration) {
	s.blackout(nil)
	s.pass(down)
	for _, n := range s.nodes {
		n.skew = skew
	}
	s.heal()
}

func TestNoHoldEndsWhenEveryClockJumpsWhileOnlyProcessesAreDown(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepMachinesUp(s.nodes...)
		s.restartWithClocks(0, 6*time.Second)
		s.expectValue(s.a, 0, "brief")
		s.pass(5 * time.Second)
		s.expectValue(s.a, 0, "")
	})
}

func TestAnOutageOfProcessesCountsInFullWhateverTheClocksGain(t *testing.T) {
	for _, jump := range []time.Duration{0, 30 * time.Second} {
		t.Run(jump.String(), func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.keepMachinesUp(s.nodes...)
				s.restartWithClocks(5*time.Second, jump)
				s.expectValue(s.a, 0, "")
				s.expectValue(s.a, 1, "long")
			})
		})
	}
}

// The clocks are wrong when the holds are taken, and right afterwards.
func TestNoHoldEndsWhenSlowClocksAreSetRightWhileOnlyProcessesAreDown(t *testing.T) {
	tell(t, 3, func(s *stage) {
		for _, n := range s.nodes {
			n.wasSlow = true
		}
		s.restartWithClocks(8*time.Second, -6*time.Second)
		s.keepMachinesUp(s.nodes...)
		s.restartWithClocks(0, 0)
		s.expectValue(s.a, 0, "brief")
	})
}

// One start writes nothing, and the others do. Nobody witnesses the power cut at the end.
func TestNoHoldEndsWhenClocksJumpInSeveralRestartsInARow(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepMachinesUp(s.nodes...)
		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew = 6 * time.Second
			n.start()
			n.crash(false)
		}
		s.restartWithClocks(0, 12*time.Second)
		s.restartWithClocks(0, 18*time.Second)
		s.expectValue(s.a, 0, "brief")

		s.blackout(nil)
		s.pass(5 * time.Second)
		for _, n := range s.nodes {
			n.boot, n.booted = n.boot+maxNodes, s.now
		}
		s.heal()
		s.expectTimeLeft(s.a, 0, "brief", 5*time.Second)
		s.expectValue(s.a, 1, "long")
	})
}

// b's machine restarts, and its clock jumps like the others.
func TestAMajorityOfMachinesThatStayUpIsEnough(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepMachinesUp(s.leader, s.a)
		s.restartWithClocks(0, 6*time.Second)
		s.expectValue(s.a, 0, "brief")
	})
}

func TestAnOldCopyOnAMachineThatStayedUpNeitherEndsNorDelaysAHold(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepMachinesUp(s.nodes...)
		s.b.copyDisk()
		s.commit(s.leader)
		s.blackout(nil)
		s.pass(5 * time.Second)
		for _, n := range s.nodes {
			n.skew = 30 * time.Second
		}
		s.b.restartFromCopy()
		s.heal()
		s.expectValue(s.a, 0, "")
		s.expectValue(s.a, 1, "long")
	})
}

// This is TestNoHoldEndsThatOnlyAPausedLeaderHadWhenItRestarted, but the leader's machine stays up.
func TestNoHoldEndsThatOnlyAPausedLeaderHadWhenOnlyItsProcessRestarted(t *testing.T) {
	for _, setRight := range []bool{false, true} {
		t.Run(fmt.Sprint("clock set right ", setRight), func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.leader.boot = 1
				s.b.crash(false)
				s.commit(s.leader)
				s.moment()
				mend := s.isolate(s.a)
				hold := s.stopClocks(4*time.Second, true, 0)
				s.moment()
				s.leader.crash(false)
				if setRight {
					s.leader.skew = 0
				}
				s.a.unfit, s.b.unfit = true, true // so that it runs
				mend()
				s.heal()
				s.expect(s.req(s.a, hold.job), outcome.Committed)
				s.expectValue(s.a, 0, "mine")

				s.a.unfit, s.b.unfit = false, false
				s.leader.crash(false) // nor does its successor add the time
				s.successor()
				s.expectValue(s.a, 0, "mine")
				s.leader.skew = 0
				s.heal()
				s.pass(3 * time.Second)
				s.expectValue(s.a, 0, "")
			})
		})
	}
}

// This is TestAHoldThatOnlyItsLeaderStillHasAgesThroughAnOutage, but the leader's machine stays up.
func TestAHoldThatOnlyItsLeaderStillHasAgesWhileOnlyItsProcessIsDown(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.leader.boot = 1
		s.b.copyDisk()
		s.commit(s.leader)
		s.moment()
		mend := s.isolate(s.a)
		s.expect(s.req(s.leader, s.hold(0, key(0, 0), "mine", 3*time.Second)), outcome.Committed)
		s.leader.crash(false)
		s.b.crash(false)
		s.pass(4 * time.Second)
		s.b.restartFromCopy()
		mend()
		s.heal()
		s.expectValue(s.a, 0, "")
	})
}

// This is TestAHoldAgesThoughOneClockJumpsInTwoOutagesInARow, but that voter's machine stays up through one of the two.
func TestAHoldAgesThoughOneClockJumpsTwiceIfItsMachineRestartsOnlyOnce(t *testing.T) {
	for name, boots := range map[string][3]uint64{"never": {1, 1, 1}, "first": {1, 2, 2}, "second": {1, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.a.boot = boots[0]
				s.commit(s.leader)
				s.moment()
				s.a.crash(false)
				s.a.skew, s.a.boot = 4*time.Second, boots[1]
				s.a.start()
				s.pass(timeout)
				s.expect(s.req(s.b, s.hold(0, key(0, 0), "mine", 3*time.Second)), outcome.Committed)
				s.blackout(nil)
				s.a.skew, s.a.boot = 0, boots[2]
				s.pass(4 * time.Second)
				s.heal()
				s.witnessed = boots[1] == boots[2]
				s.expectAged(s.b, 0, "mine", 3*time.Second)
			})
		})
	}
}

// The voter's clock jumps only once. The hold has waited through its own pause, so its report is low.
func TestAHoldAgesThoughAVoterWhoseClockJumpedIsPausedBeforeItsFirstReading(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.crash(false)
		s.a.skew = time.Minute
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool { return to == s.a.id && isFromLeader(m) }
		s.a.start()
		s.pass(2 * timeout) // the leader hears its new clock
		resume := s.a.pause()
		s.net.dropIf = nil
		s.expect(s.req(s.b, s.hold(0, key(0, 0), "mine", 3*time.Second)), outcome.Committed)
		s.pass(timeout / 2)
		s.leader.crash(true)
		s.pass(4 * time.Second)
		resume()
		s.heal()
		s.expectValue(s.b, 0, "")
	})
}
