package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const turn = quantum / writeCost // in requests

// fullQueue returns a queue with no room, and the requests that it has taken.
func fullQueue() (q *Queue, taken []*request.Request) {
	q = new(New(&world.World{Settings: world.Settings{ElectionTimeout: electionTimeout}}))
	for q.hasRoom() {
		taken = append(taken, new(request.Request))
		q.Offer(taken[len(taken)-1])
	}
	return q, taken
}

// offer offers n requests, whose terms count up from first.
func offer(q *Queue, source int64, failFast bool, first, n uint64) {
	for i := range n {
		q.Offer(&request.Request{Source: source, FailFast: failFast, Term: first + i})
	}
}

// drain refuses what is taken, and returns the terms of what the queue then takes.
func drain(q *Queue, taken []*request.Request) (terms []uint64) {
	for _, r := range taken {
		q.Done(r, false)
	}
	for e, ok := q.Next(); ok; e, ok = q.Next() {
		terms = append(terms, e.Request.Term)
	}
	return terms
}

func TestABacklogIsNotTakenBeforeAnythingHasBeenServed(t *testing.T) {
	q, taken := fullQueue()
	offer(q, 1, false, 0, 100_000)
	if len(taken) != Burst(&q.w.Settings)/writeCost || q.Len() != 100_000 || q.Ready() {
		t.Errorf("%d were taken, and %d wait", len(taken), q.Len())
	}
}

func TestSourcesAreServedInTurnAndEachInOrder(t *testing.T) {
	q, taken := fullQueue()
	offer(q, 1, false, 100, turn+2)
	offer(q, 2, false, 200, 2)
	var want []uint64
	for i := range uint64(turn) {
		want = append(want, 100+i)
	}
	want = append(want, 200, 201, 100+turn, 101+turn)
	if got := drain(q, taken); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if q.w.Load.Waiting != 0 || q.inFlight != writeCost*len(want) || len(q.flows) != 0 {
		t.Errorf("the load is %+v, with %d flows", q.w.Load, len(q.flows))
	}
}

func TestOnlyOldFailFastWritesAreRemovedWhereverTheyWait(t *testing.T) {
	q, taken := fullQueue()
	offer(q, 1, false, 1, 1)
	offer(q, 1, true, 2, 1)
	offer(q, 2, true, 3, 1)
	q.w.Now.Running++
	offer(q, 1, true, 4, 1)
	offer(q, 1, false, 5, 1)
	q.w.Now.Running++
	offer(q, 1, true, 6, 1)
	for at, want := range [][]uint64{{2, 3}, {4}} {
		var got []uint64
		for _, e := range q.RemoveFailFast(time.Duration(at)) {
			got = append(got, e.Request.Term)
		}
		if !slices.Equal(got, want) {
			t.Errorf("of those that had arrived by %d, %v were removed, not %v", at, got, want)
		}
	}
	if got := drain(q, taken); !slices.Equal(got, []uint64{1, 5, 6}) {
		t.Errorf("%v were left", got)
	}
}

func TestOnlyASourceWithMoreThanItsShareWaitingIsToldToSendLess(t *testing.T) {
	q, taken := fullQueue()
	offer(q, 1, false, 0, turn+1)
	offer(q, 2, false, 0, turn)
	early, late, other := taken[0], taken[1], taken[2]
	early.Source, late.Source, other.Source = 1, 1, 2
	q.Done(early, true)
	q.w.Now.Running += 2 * WaitTarget
	q.Done(late, true)
	q.Done(other, true)
	if early.Delayed || !late.Delayed || other.Delayed {
		t.Errorf("marked: %v before the target, %v after it, %v of another source", early.Delayed, late.Delayed, other.Delayed)
	}
}

func TestAQueueThatHasBeenMarkedGoesByWhatItServes(t *testing.T) {
	q, taken := fullQueue()
	offer(q, 0, false, 0, 100_000)
	q.w.Now.Running += 2 * WaitTarget
	q.Done(taken[0], true)
	if got, most := len(drain(q, taken[1:])), len(taken)/overloadedPart; got > most {
		t.Errorf("it served one, and then took %d", got)
	}

	q.w.Now.Running += overloadMemory
	if !q.Ready() {
		t.Error("it never gets the whole burst again")
	}
}

func TestAnOverloadedQueueOnAFullNodeTakesHalfOfWhatItHasServed(t *testing.T) {
	for _, full := range []bool{false, true} {
		q, taken := fullQueue()
		offer(q, 0, false, 0, 100_000)
		q.w.Now.Running += 2 * WaitTarget
		for _, r := range taken {
			q.Done(r, true)
		}
		want := q.rate.peak
		if full {
			q.w.Load.Elsewhere, want = Burst(&q.w.Settings), want/2
		}
		if drain(q, nil); float64(q.inFlight) < want || float64(q.inFlight) > 1.05*want {
			t.Errorf("on a node that is full (%v), it took %d of %.0f", full, q.inFlight, q.rate.peak)
		}
	}
}
