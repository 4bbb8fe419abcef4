package settle

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// fillQueue makes the queue to n1 full, for as long as the result is true.
func (s *story) fillQueue() *bool {
	full := true
	s.cfg.QueueFull = func(node cluster.NodeID) bool { return full && node == 1 }
	return &full
}

func TestRequestsWaitInOrderForAFullQueue(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	full := s.fillQueue()
	s.submit('b', settled)
	s.submit('r', read)
	s.wait(electionTimeout)
	s.expect("n1 REQ a FAILFAST TERM 3")

	*full = false
	s.submit('c', settled)
	s.expect("n1 REQ b FAILFAST TERM 3", "n1 GET r", "n1 REQ c FAILFAST TERM 3")

	*full = true
	s.submit('d', settled)
	*full = false
	s.wait(s.tickEvery())
	s.expect("n1 REQ d FAILFAST TERM 3")
}

func TestAWriteThatWaitsForAFullQueueHasItsVerdictInTime(t *testing.T) {
	s := newStory(t)
	s.fillQueue()
	s.submit('a', s.byDefault())
	s.wait(2 * electionTimeout)
	s.expect("a is not-applied overloaded")
}

func TestTheFullQueueOfASilentLeaderHoldsNothingBack(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.fillQueue()
	s.submit('b', settled)
	s.frozen[1] = true
	s.wait(electionTimeout / 4)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 REQ b FAILFAST TERM 3")
}

func TestAFullQueueHoldsBackAResendButNoQuestion(t *testing.T) {
	s := newStory(t)
	s.Leader(s.now, 2, 4, 2)
	s.submit('a', settled)
	full := s.fillQueue()
	s.Leader(s.now, 1, 5, 1)
	s.answer("n1 FATE a", termClosed)
	s.expect("n2 REQ a FAILFAST TERM 4", "n1 FATE TERM 4 a")

	*full = false
	s.wait(s.tickEvery())
	s.expect("n1 REQ a FAILFAST TERM 5")
}

func TestAProbeWaitsForNeitherCreditNorAFullQueue(t *testing.T) {
	s := newStory(t)
	s.Granted(flow.Initial())
	large, probe := settled, read
	large.Cost, probe.Probe = 8*largeCost, true
	s.submit('a', large)
	s.submit('r', read)
	s.submit('p', probe)
	s.fillQueue()
	s.submit('q', probe)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 GET p", "n1 GET q")
}
