package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// Stories of other commands under an ID, while outcomes are short of room.

// runOutOfRoom sells a seat, and returns a write that finds no room and a release of the seat under the same ID.
func (s *stage) runOutOfRoom() (write, release *job) {
	s.level = cluster.NewestLevel
	s.publish(1)
	s.expect(s.req(s.a, s.set(0, key(0, 0), "ann")), outcome.Committed)
	for _, n := range s.nodes {
		n.short = room.Outcomes
	}
	s.pass(timeout)
	write, release = s.set(0, key(0, 0), "bob"), s.del(0, key(0, 0))
	release.id = write.id
	s.expect(s.req(s.a, s.incr(0)), outcome.NotApplied, outcome.NoRoom)
	return write, release
}

func (s *stage) makeRoom() {
	for _, n := range s.nodes {
		n.short = 0
	}
	s.pass(10 * timeout)
}

func TestNoCommandCommitsUnderAnIDThatFoundNoRoom(t *testing.T) {
	tell(t, 3, func(s *stage) {
		write, release := s.runOutOfRoom()
		s.expect(s.req(s.a, write), outcome.NotApplied, outcome.NoRoom)
		s.expect(s.req(s.b, release), outcome.NotApplied, outcome.NoRoom)
		s.expect(s.req(s.b, s.del(0, key(0, 0))), outcome.Committed)
		s.makeRoom()
	})
}

func TestADeposedLeaderDoesNotSayNoRoomOfACommittedID(t *testing.T) {
	tell(t, 3, func(s *stage) {
		write, release := s.runOutOfRoom()
		mend, resume := s.isolate(s.leader), s.lasting(s.leader.pause())
		s.expect(s.req(s.successor(), release), outcome.Committed)
		resume()
		c := s.req(s.leader, write)
		s.moment()
		mend()
		s.expect(c, outcome.Reused)
		s.makeRoom()
	})
}
