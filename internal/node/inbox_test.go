package node

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/admission"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestRequestsBeyondTheQuotaWaitTheirTurn(t *testing.T) {
	in, s := newInbox(1), new(shard)
	in.take([]*shard{s}, true, 2*admission.Cost(large(0, 0)))
	var rooms []chan struct{}
	for term := range uint64(5) {
		rooms = append(rooms, in.submit([]*request.Request{large(int64(term), term)}))
	}
	for turn, want := range [][]uint64{{0, 1}, {2, 3}, {4}} {
		for i, room := range rooms {
			if waits := room != nil && !isClosed(room); waits != (i >= 2*turn+2) {
				t.Errorf("before turn %d, submitter %d waits: %v", turn, i, waits)
			}
		}
		got := in.take([]*shard{s}, true, 2*admission.Cost(large(0, 0)))
		var terms []uint64
		for _, r := range s.mail.requests {
			terms = append(terms, r.Term)
		}
		if s.mail.requests = nil; !slices.Equal(terms, want) || got.heldBack != (turn < 2) {
			t.Errorf("turn %d took %v, want %v; more to come: %v", turn, terms, want, got.heldBack)
		}
	}
}

// large returns a write that is no small submission. Its term tells it from others.
func large(source int64, term uint64) *request.Request {
	return &request.Request{Kind: request.Write, Source: source, Term: term, Write: make([]byte, smallSubmission<<10)}
}

func TestAQuestionPassesTheBacklogOfOtherSourcesOnly(t *testing.T) {
	in, s := newInbox(1), new(shard)
	quota := admission.Cost(large(0, 0))
	in.take([]*shard{s}, true, quota)
	withdrawal := request.Withdrawal(0, 1)
	withdrawal.Term = 4
	for _, r := range []*request.Request{large(1, 1), large(1, 2), {Kind: request.Fate, Source: 2, Term: 3}, withdrawal} {
		in.submit([]*request.Request{r})
	}
	var terms []uint64
	for range 3 {
		in.take([]*shard{s}, true, quota)
		for _, r := range s.mail.requests {
			terms = append(terms, r.Term)
		}
		s.mail.requests = nil
	}
	if want := []uint64{1, 3, 2, 4}; !slices.Equal(terms, want) || len(in.waiting) > 0 {
		t.Errorf("the order was %v, want %v; %d sources are still counted as waiting", terms, want, len(in.waiting))
	}
}

func TestSmallSubmissionsHaveAQuotaToo(t *testing.T) {
	in := newInbox(1)
	for source := range int64(10 * leastQuota) {
		in.submit([]*request.Request{{Kind: request.Read, Source: source}})
	}
	if in.requests != leastQuota+passingQuota {
		t.Errorf("%d reads have gathered for one turn", in.requests)
	}
}

func TestManySmallForwardsFillALane(t *testing.T) {
	const writes = 50_000
	in := newInbox(1)
	forward := message.Message{Body: &message.Forward{Proposals: make([]message.Proposal, writes)}}
	if in.deliver(2, message.Data, []message.Message{forward}, 40*writes); in.bytes[message.Data] <= maxInboxBytes {
		t.Errorf("a turn that has %d forwarded writes may take more", writes)
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestEachIntakeLetsSmallSubmissionsPassAgain(t *testing.T) {
	in, s := newInbox(1), new(shard)
	for source := range int64(5) {
		in.submit([]*request.Request{large(-1-source, 0)})
	}
	var source int64
	passing := func() (n int) {
		for source++; in.submit([]*request.Request{{Kind: request.Read, Source: source}}) == nil; source++ {
			n++
		}
		return n
	}
	passing()
	for turn, requestsToo := range []bool{true, false, true} {
		in.take([]*shard{s}, requestsToo, leastQuota)
		s.mail.requests = nil
		if got := passing(); requestsToo && got != passingQuota || !requestsToo && got != 0 {
			t.Errorf("after turn %d, %d reads passed the backlog", turn, got)
		}
	}
}
