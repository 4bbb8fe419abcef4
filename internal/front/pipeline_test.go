package front

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestACallIsQueuedOnceAndNotRecycledMeanwhile(t *testing.T) {
	var q callQueue
	first, second := new(Call), new(Call)
	for _, k := range []*Call{first, second, first, second} {
		q.push(k)
	}
	if q.pop() != first || q.pop() != second || q.head != nil {
		t.Fatal("the queue did not hold each call once, in order")
	}
	q.push(first)
	defer func() {
		if recover() == nil {
			t.Error("a queued call was recycled")
		}
	}()
	first.Recycle()
}

// The write is answered after two seconds, and a slow client keeps it from being collected until after nine.
func TestAFetchIsTimedFromItsCall(t *testing.T) {
	p := &Pipeline{env: new(Shared)}
	p.env.SetUp(Options{}, 0)
	p.Account.budget = &p.env.Budget
	answer := func() *Call {
		k := p.NewCall(0, nil)
		p.add(k)
		k.Request().Outcome = outcome.Outcome{Status: outcome.Committed, Result: value.Head{Kind: value.Array, N: 1000}}
		k.Request().Waited = 2 * time.Second
		p.collect(k)
		return k
	}
	p.Now = 9 * time.Second
	calls := []*Call{answer(), answer()}
	for i, want := range []time.Duration{2 * time.Second, 9 * time.Second} { // the second is behind one that has failed
		if !p.fetch(calls[i], 1000) {
			t.Fatal("the fetch has no room")
		}
		if got := p.batch[i].Waited; got != want {
			t.Errorf("fetch %d has waited %v, want %v", i, got, want)
		}
		p.collect(calls[i])
		p.queue.pop()
	}
}

// It passes, and fails for a break that journal 36 lists as unnoticed. The client has not taken the
// replies before the head, and the lookahead is not full. A response expires, and a read does not.
func TestAFetchDoesNotWaitForAFullLookahead(t *testing.T) {
	for state, want := range map[callState]bool{ready: true, fetching: true, truncated: false} {
		c := &Pipeline{ReaderWaits: true, headAt: 1, Account: Account{budget: &Budget{PerConn: ConnBudget, Total: serverBudget}}}
		c.queue.push(&Call{state: state, incomplete: state != truncated})
		if got := c.headMayGrow(); got != want {
			t.Errorf("a head in state %d may grow: %v, want %v", state, got, want)
		}
	}
}
