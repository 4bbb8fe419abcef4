package sim

import (
	"testing"
	"time"
)

// loseTwoDisksWhileTheThirdIsAway leaves the only copy of a write on the leader, which stays down.
func (s *stage) loseTwoDisksWhileTheThirdIsAway() {
	s.a.copyDisk()
	rejoin := s.isolate(s.c, s.d)
	s.commit(s.leader)
	s.blackout(nil)
	rejoin()
	s.a.restartFromCopy()
	s.loseDisks(s.b)
	s.start(s.c, s.d)
	s.pass(grace + 10*timeout)
}

func TestAnEmptyNodeBesideAnOldCopyLosesNoWrite(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseTwoDisksWhileTheThirdIsAway()
		s.expectRefusal(s.a)
		s.heal()
		s.expectValue(s.a, "count", "1")
	})
}

func TestWithALongGraceAnEmptyNodeBesideAnOldCopyLosesNoWrite(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.settings.Grace = 8760 * time.Hour
		s.loseTwoDisksWhileTheThirdIsAway()
		s.expectRefusal(s.a)
		s.heal()
		s.expectValue(s.a, "count", "1")
	})
}

// startTwoOldCopies starts four of five voters, none of which has the last write. Two of them have acknowledged it.
func (s *stage) startTwoOldCopies() {
	s.a.copyDisk()
	s.b.copyDisk()
	rejoin := s.isolate(s.c, s.d)
	s.commit(s.leader)
	s.blackout(nil)
	rejoin()
	s.a.restartFromCopy()
	s.b.restartFromCopy()
	s.start(s.c, s.d)
}

// After the grace period the four would elect a leader: they see just what they see if the write was never made.
func TestTwoOldCopiesLoseNothingIfTheFifthVoterIsBackWithinTheGracePeriod(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.startTwoOldCopies()
		elections := len(s.group.elections)
		s.pass(grace * 3 / 4)
		s.must(len(s.group.elections) == elections, "the four wait")
		s.heal()
		s.expectValue(s.a, "count", "1")
	})
}

func TestAnOldCopyThatIsProvedSoStillEndsTheWait(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.cutPowerAndRollBack()
		s.start(s.b, s.c)
		s.noSuccessor()
		s.must(s.a.replica(0).Stale, "a knows that its disk is old")
		s.start(s.d)
		s.expectValue(s.successor(), "count", "2")
	})
}
