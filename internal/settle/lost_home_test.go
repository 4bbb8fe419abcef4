package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// loseHomeThenLeader submits a write that is resent without a fence, and is then slow to commit after an election.
func loseHomeThenLeader(t *testing.T, name byte, r Request[byte]) *story {
	s := newCancellingStory(t)
	s.cfg.Impatient = true
	s.SetHomes(Homes{Order: []cluster.NodeID{3}})
	s.submitFor(2*time.Second, name, r)
	s.Failed(s.now, s.ticket("n3 REQ "+string(name)))
	s.wait(time.Millisecond)
	s.Leader(s.now, 2, 4, 2)
	s.expect("n3 REQ "+string(name)+" FAILFAST TERM 3", "n1 REQ "+string(name), "n2 REQ "+string(name))
	s.wait(electionTimeout * 3 / 2)
	return s
}

func TestAWriteThatWasCancelledForItsVerdictGoesOnUnderANewID(t *testing.T) {
	own := settled
	own.OwnID = true
	s := loseHomeThenLeader(t, 'a', own)
	s.expect("n2 CANCEL a")
	r := s.pending.first
	void := r.ID
	s.CancelAnswer(s.now, s.ticket("n2 CANCEL a"), cancelled)
	s.answer("n2 REQ a", cancelled)
	s.wait(8 * resolution)
	s.expect("n2 REQ a FAILFAST TERM 4")
	if r.ID == void || r.FirstVerdict == 0 {
		t.Fatalf("the ID %v has become %v, and its verdict came at %v", void, r.ID, r.FirstVerdict)
	}

	s.wait(r.Deadline - s.now - electionTimeout)
	last := "n2 CANCEL " + string(r.ID[:1])
	s.expect(last)
	s.CancelAnswer(s.now, s.ticket(last), cancelled)
	s.expect("a is not-applied cancelled")
}

func TestAConfirmIsNotCancelledForItsVerdict(t *testing.T) {
	s := loseHomeThenLeader(t, 'A', settled)
	s.expect()
	s.answer("n2 REQ A", committed)
	s.expect("A is committed")

	loseHomeThenLeader(t, 'a', settled).expect("n2 CANCEL a")
}
