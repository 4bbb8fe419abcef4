package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func pauseForBackup(n *node, d time.Duration) {
	n.process.host.EachDataReplica(func(_ cluster.GroupID, r *replica.Replica) { r.Pause(d) })
}

// Backups ask for their longest pause again and again, and never end it.
func TestABackupsPauseMakesNoVerdictLate(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.leader.crash(false)
		write := s.req(s.outsider, s.incr(0))
		next := s.successor()
		for range 40 {
			pauseForBackup(next, 4*timeout)
			s.moment()
		}
		s.promisedVerdicts(s.latestElection(), write)

		s.pass(timeout / 4)
		pauseForBackup(next, timeout)
		write = s.req(next, s.incr(0))
		s.pass(timeout / 2)
		s.must(!write.answered(), "a leader that owes no verdict pauses for as long as it is asked to")
		s.expect(write, outcome.Committed)
	})
}

// Otherwise no backup would find its instant while leaders are being moved.
func TestANewLeaderPausesBriefly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.leader.crash(false)
		next := s.successor()
		s.commit(next)
		for range 2 {
			pauseForBackup(next, timeout/4)
			write := s.req(next, s.incr(0))
			s.moment()
			s.must(!write.answered(), "the leader pauses")
			pauseForBackup(next, 0)
			s.expect(write, outcome.Committed)
		}
	})
}
