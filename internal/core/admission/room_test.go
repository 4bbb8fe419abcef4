package admission

import (
	"math/rand/v2"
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

// fullRoom returns a queue whose room is taken, with a transaction parked for each of so many sources.
func fullRoom(sources int64, failFast bool) (q *Queue, first *request.Request) {
	q = new(New(&world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}}))
	first = &request.Request{Kind: request.Write, ResponseRoom: maxRoom}
	q.Offer(first)
	for source := range sources {
		q.Offer(&request.Request{Kind: request.Write, Source: 1 + source, ResponseRoom: maxRoom, FailFast: failFast})
	}
	q.Next()
	return q, first
}

func TestAWriteGoesOnOnceTheTransactionBeforeItIsRefused(t *testing.T) {
	q, _ := fullRoom(1, true)
	hold := &request.Request{Kind: request.Write, Source: 1}
	q.Offer(hold)
	q.RemoveFailFast(0)
	if e, _ := q.Next(); e.Request != hold {
		t.Error("the hold waits for room, though it names none")
	}
}

// One connection pipelines large transactions at an idle node. It is told to send less, but the node is not overloaded.
func TestAWaitForRoomDoesNotShrinkTheBurstOfOthers(t *testing.T) {
	q, first := fullRoom(1, false)
	for range 100 {
		q.Offer(&request.Request{Kind: request.Write, Source: 1, ResponseRoom: maxRoom})
	}
	q.w.Now.Running += 2 * WaitTarget
	first.Source = 1
	q.Done(first, true)
	if !first.Delayed {
		t.Error("the connection is not told to send less")
	}
	const holds = 2000
	offer(q, 2, false, 0, holds)
	if taken := len(drain(q, nil)); taken < holds {
		t.Errorf("only %d of %d holds were taken", taken, holds)
	}
}

// Whatever is offered, removed and done, each source keeps its order, nothing is left, and Ready does not stay true.
func TestRandomRequestsLeaveNoRoomTaken(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		q, taken := fullQueue()
		last := map[int64]uint64{}
		take := func(r *request.Request) {
			if r.Term <= last[r.Source] {
				t.Fatalf("seed %d: source %d is out of order", seed, r.Source)
			}
			last[r.Source], taken = r.Term, append(taken, r)
		}
		for i := uint64(1); i < 2000 || len(taken) > 0; i++ {
			q.w.Now.Running += time.Millisecond
			if i < 2000 {
				r := &request.Request{Source: random.Int64N(9), Term: i, FailFast: random.IntN(2) == 0, ResponseRoom: random.Int32N(3) * 2 << 20}
				if q.Offer(r) {
					take(r)
				}
			}
			for n := random.IntN(2 + len(taken)/50); n > 0 && len(taken) > 0; n-- {
				q.Done(taken[0], random.IntN(2) == 0)
				taken = taken[1:]
			}
			switch random.IntN(100) {
			case 0:
				q.RemoveSources(map[int64]bool{random.Int64N(9): true})
			case 1, 2, 3:
				q.RemoveFailFast(q.w.Now.Running - WaitTarget)
			}
			for e, ok := q.Next(); ok; e, ok = q.Next() {
				take(e.Request)
			}
			if q.Ready() {
				t.Fatalf("seed %d: the queue is ready, and gives nothing", seed)
			}
		}
		if q.room != 0 || q.inFlight != 0 || q.Len()+len(q.flows)+len(q.turns)+len(q.parked) != 0 {
			t.Fatalf("seed %d: %d bytes of room and %d requests are left", seed, q.room, q.Len())
		}
	}
}
