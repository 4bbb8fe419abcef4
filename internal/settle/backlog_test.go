package settle

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// behindABacklog returns a story in which n1 has died and n2 has been asked about a write. n2 names the
// new leader and is never silent, but the question waits behind other groups' requests on its connection.
func behindABacklog(t *testing.T, leader cluster.NodeID) *story {
	s := newStory(t)
	s.submit('a', s.byDefault())
	s.wait(resolution)
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.Leader(s.now, 2, 4, leader)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a")
	return s
}

func TestByDefaultAVerdictDoesNotWaitForOneConnectionsBacklog(t *testing.T) {
	for name, leader := range map[string]cluster.NodeID{"at a follower": 3, "at the new leader": 2} {
		t.Run(name, func(t *testing.T) {
			s := behindABacklog(t, leader)
			s.wait(electionTimeout)
			s.expect()
			s.wait(electionTimeout / 8)
			s.expect("n3 FATE TERM 3 a")
			s.answer("n3 FATE a", termClosed)
			s.answer("n2 FATE a", termClosed)
			if verdict := s.pending.first.FirstVerdict; verdict != s.now {
				t.Errorf("the verdict is dated %v", verdict)
			}
			s.expect(fmt.Sprintf("n%d REQ a FAILFAST TERM 4", leader))
		})
	}
}

func TestASecondNodeIsAskedOnceAndTheFirstAnswerStillCounts(t *testing.T) {
	s := behindABacklog(t, 3)
	s.wait(10 * electionTimeout)
	s.expect("n3 FATE TERM 3 a")
	s.answer("n2 FATE a", committed)
	s.answer("n3 FATE a", committed)
	s.expect("a is committed")
}

// The answer would be "open", and the write would be sent again in a form that no node may refuse.
func TestNoSecondNodeIsAskedAboutTheNewTerm(t *testing.T) {
	s := behindABacklog(t, 3)
	s.answer("n2 FATE a", termClosed)
	s.wait(2 * electionTimeout)
	s.expect("n3 REQ a FAILFAST TERM 4")
}
