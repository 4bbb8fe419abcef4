package origin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// withRoom submits a write that names room for its response.
func (b *busy) withRoom(source int64, room int32, failFast bool) *request.Request {
	req := &request.Request{
		Kind: request.Write, Write: b.write, ID: outcome.NewID(1, 2, b.w.Rand.Uint64()),
		Source: source, Owner: b.unheard, ResponseRoom: room, FailFast: failFast,
	}
	b.Submit(req)
	return req
}

func TestAWriteThatWaitsForRoomHoldsUpOnlyItsOwnSource(t *testing.T) {
	b := newBusy()
	b.withRoom(1, window, false)
	waits, behind, other := b.withRoom(2, 1, false), b.writeFrom(2), b.writeFrom(3)
	for !b.writes.idle() {
		b.commitAll()
	}
	if i, j, k := other.Outcome.Position.Index, waits.Outcome.Position.Index, behind.Outcome.Position.Index; i > j || j > k {
		t.Errorf("the other source's write is in place %d, the one that waited in %d, and the one behind that in %d", i, j, k)
	}
	b.expectEmpty(t)
}

func TestAWriteGoesOnOnceTheTransactionBeforeItIsRefused(t *testing.T) {
	b := newBusy()
	b.withRoom(1, window, false)
	refused, behind := b.withRoom(2, 1, true), b.writeFrom(2)
	b.writes.refuseWaiting(b.w.Now.Running)
	b.Flush()
	if refused.Outcome.Status != outcome.NotApplied || b.writes.queue[len(b.writes.queue)-1].req != behind {
		t.Errorf("the transaction got %v, and %d writes still wait", refused.Outcome, len(b.writes.room.waiting))
	}
}

func TestACaughtWritePassesNoEarlierWriteOfItsSource(t *testing.T) {
	b := newBusy()
	b.w.Now.Running += time.Millisecond // they come after the election
	b.withRoom(1, window, false)
	earlier, other, caught, later := b.withRoom(2, 1, false), b.withRoom(3, 1, false), b.writeFrom(2), b.writeFrom(2)
	caught.CaughtBy = b.view.Term
	b.writes.cancelBefore(b.view.elected)
	if waiting := b.writes.room.waiting; !slices.Equal(waiting, []*request.Request{other, later}) {
		t.Errorf("%d writes still wait, and not the other source's and the later one", len(waiting))
	}
	for !b.writes.idle() {
		b.commitAll()
	}
	if i, j, k := earlier.Outcome.Position.Index, caught.Outcome.Position.Index, later.Outcome.Position.Index; i > j || j > k {
		t.Errorf("the earlier write is in place %d, the caught one in %d, and the later one in %d", i, j, k)
	}
	b.expectEmpty(t)
}

func TestRandomRequestsLeaveNoRoomTaken(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 2)), newBusy()
	var all []*request.Request
	for range 5000 {
		switch source := random.Int64N(8); random.IntN(20) {
		case 0:
			b.commitAll()
		case 1:
			b.writes.refuseWaiting(b.w.Now.Running)
		case 2:
			b.writes.withdraw(source)
			b.writes.endWithdrawn()
		default:
			all = append(all, b.withRoom(source, random.Int32N(2)*random.Int32N(window/2), random.IntN(2) == 0))
		}
	}
	for !b.writes.idle() {
		b.commitAll()
	}
	b.expectEmpty(t)
	var last [8]uint64
	for i, req := range all {
		o := req.Outcome
		if o.Status == 0 || o.Status == outcome.Committed && o.Position.Index < last[req.Source] {
			t.Fatalf("request %d got %v, after its source's write at %d", i, o, last[req.Source])
		}
		last[req.Source] = max(last[req.Source], o.Position.Index)
	}
	if q := b.writes.room; q.named != 0 || len(q.sources) != 0 {
		t.Errorf("still counted: %+v", q)
	}
}
