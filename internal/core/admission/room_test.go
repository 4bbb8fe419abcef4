package admission

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// For a second, 2,000 transactions name 1 MiB of room each, which they do not use. That says
// nothing of how many holds the group can decide in time.
func TestUnusedRoomDoesNotRaiseWhatIsTakenLater(t *testing.T) {
	w := &world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}}
	q := New(w)
	for range 2000 {
		w.Now.Running += time.Second / 2000
		r := &request.Request{Kind: request.Write, ResponseRoom: 1 << 20}
		q.Take(r)
		q.Done(r, true)
	}
	taken := 0
	for range 300_000 {
		if q.Offer(&request.Request{Kind: request.Write}) {
			taken++
		}
	}
	if most := Burst(&w.Settings) / writeCost; taken > 2*most {
		t.Errorf("%d holds were taken at once, where a core serves %d in a horizon", taken, most)
	}
}

func TestAWriteThatWaitsForRoomHoldsUpOnlyItsOwnSource(t *testing.T) {
	q := New(&world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}})
	write := func(source int64, room int32) *request.Request {
		return &request.Request{Kind: request.Write, Source: source, ResponseRoom: room}
	}
	expectNext := func(want ...*request.Request) {
		t.Helper()
		for _, r := range append(want, nil) {
			if e, _ := q.Next(); e.Request != r {
				t.Fatalf("got %+v, want %+v", e.Request, r)
			}
		}
		if q.Ready() {
			t.Fatal("the queue is ready, and gives nothing")
		}
	}
	first, large, behind, withdrawn, other := write(1, maxRoom), write(2, 1), write(2, 0), write(3, 1), write(4, 0)
	for _, r := range []*request.Request{first, large, behind, withdrawn, other} {
		if q.Offer(r) != (r == first) {
			t.Fatalf("the offer of %+v", r)
		}
	}
	expectNext(other)
	if removed := q.RemoveSources(map[int64]bool{3: true}); len(removed) != 1 {
		t.Fatalf("%d were removed", len(removed))
	}
	q.Done(first, true)
	expectNext(large, behind)
	if q.Len() != 0 || len(q.flows)+len(q.turns)+len(q.parked) != 0 {
		t.Errorf("%d requests and %d flows are left", q.Len(), len(q.flows))
	}
}
