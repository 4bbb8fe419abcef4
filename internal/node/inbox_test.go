package node

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestRequestsBeyondTheQuotaWaitTheirTurn(t *testing.T) {
	in, s := newInbox(1), new(shard)
	in.take([]*shard{s}, true, 2)
	var rooms []chan struct{}
	for term := range uint64(5) {
		rooms = append(rooms, in.submit([]*request.Request{{Term: term}}))
	}
	for turn, want := range [][]uint64{{0, 1}, {2, 3}, {4}} {
		for i, room := range rooms {
			if waits := room != nil && !isClosed(room); waits != (i >= 2*turn+2) {
				t.Errorf("before turn %d, submitter %d waits: %v", turn, i, waits)
			}
		}
		got := in.take([]*shard{s}, true, 2)
		var terms []uint64
		for _, r := range s.mail.requests {
			terms = append(terms, r.Term)
		}
		if s.mail.requests = nil; !slices.Equal(terms, want) || got.heldBack != (turn < 2) {
			t.Errorf("turn %d took %v, want %v; more to come: %v", turn, terms, want, got.heldBack)
		}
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

func TestTheQuotaFollowsTheCostOfARequest(t *testing.T) {
	q := newQuota(DefaultElectionTimeout)
	for _, cost := range []time.Duration{10 * time.Microsecond, time.Microsecond, 40 * time.Microsecond} {
		for range 20 {
			q.learn(q.requests, time.Duration(q.requests)*cost)
		}
		if turn := time.Duration(q.requests) * cost; turn < q.longest*3/4 || turn > q.longest*5/4 {
			t.Errorf("at %v a request, a turn takes %v", cost, turn)
		}
	}
}

func TestACalmSpellDoesNotRaiseTheQuota(t *testing.T) {
	q := newQuota(DefaultElectionTimeout)
	for range 1000 {
		q.learn(100, 100*time.Microsecond)
	}
	if q.requests != firstQuota {
		t.Errorf("the quota went from %d to %d without being tried", firstQuota, q.requests)
	}
}
