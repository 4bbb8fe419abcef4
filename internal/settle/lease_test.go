package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A setLease has as much left as the test says.
type setLease time.Duration

func (l *setLease) Left() time.Duration { return time.Duration(*l) }

func leased() (Request[byte], *setLease) {
	r, l := settled, new(setLease(lease.Bound))
	r.Lease = l
	return r, l
}

func TestAWriteWhoseLeaseHasEndedIsNeverSentAgain(t *testing.T) {
	s := newStory(t)
	r, left := leased()
	s.submit('a', r)
	s.submit('b', r)
	s.submit('c', r)
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.answer("n2 FATE c", open)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "n1 REQ c FAILFAST TERM 3", "n2 FATE TERM 3 a b c", "n2 REQ c")

	*left = 0
	s.answer("n2 FATE a", termClosed)
	s.wait(4 * resolution)
	s.answer("n2 FATE b", open)
	s.answer("n2 CANCEL b", committed)
	s.expect("a is not-applied no-leader", "n2 CANCEL b", "b is committed")
	s.answer("n2 REQ c", unknown)
	s.answer("n3 CANCEL c", outcome.Refusal(outcome.Cancelled))
	s.submit('d', r)
	s.expect("n3 CANCEL c", "c is not-applied cancelled", "d is not-applied no-leader")
}

func TestAWriteThatWaitsEndsWithItsLease(t *testing.T) {
	s := newStory(t)
	r, left := leased()
	s.submit('a', r)
	s.Answer(s.now, s.ticket("n1 REQ a"), overloaded, time.Minute)
	s.wait(time.Second)
	s.expect("n1 REQ a FAILFAST TERM 3")
	*left = 0
	s.wait(lease.Bound)
	s.expect("a is not-applied no-leader")
}

func TestAWriteWithItsCallersTermIsCancelledAndNotLetLoose(t *testing.T) {
	s, r := newStory(t), once
	r.Term = 4
	s.submit('a', r)
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.answer("n2 FATE a", open)
	s.expect("n1 REQ a FAILFAST TERM 4", "n2 FATE TERM 4 a", "n2 CANCEL a")
}

func TestOnlyServiceShowsThatAGroupIsWithinReach(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.wait(time.Millisecond)
	s.Leader(s.now, 2, 4, 1)
	if s.Reached(s.now) == s.now {
		t.Error("a replica that names the leader counts as the group")
	}
	s.Served(s.now, s.ticket("n1 GET b"))
	if s.Reached(s.now) != s.now {
		t.Error("a read that was served shows nothing")
	}
}
