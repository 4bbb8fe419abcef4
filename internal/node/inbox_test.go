package node

import (
	"slices"
	"testing"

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
