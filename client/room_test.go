package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// keyIn returns a key of the given group.
func keyIn(c *client.Client, group int) []byte {
	for n := 0; ; n++ {
		if key := fmt.Append(nil, n); c.Group(key) == group {
			return key
		}
	}
}

// stallGroup has the nodes keep one group's answers until the returned function is called.
func (f *fakeCluster) stallGroup(t *testing.T, group int) (resume func()) {
	queue, resumed := make(chan *request.Request, 10_000), make(chan struct{})
	f.overloaded.Store(&queue)
	go func() {
		for {
			select {
			case <-t.Context().Done():
				return
			case next := <-queue:
				go func() {
					if int(next.Group) == group {
						<-resumed
					}
					next.Owner.Finished(next)
				}()
			}
		}
	}()
	return func() { close(resumed) }
}

// A gateway holds a seat in one group. The callback records the order in another, under the order's own ID.
func TestCallbacksOfAGroupThatServesCannotFillOneThatDoesNot(t *testing.T) {
	const maxPending, groups, buyers = 5, 2, 200
	const bound = 2 * maxPending * groups
	for _, ownIDs := range []bool{false, true} {
		f, c := setUp(t, 3, groups, client.Options{MaxPending: maxPending, Timeout: time.Hour, Patient: true})
		resume := f.stallGroup(t, 1)
		seat, order := new(client.Command).Incr(keyIn(c, 0), 1), new(client.Command).Incr(keyIn(c, 1), 1)
		var ordered, refused atomic.Int64
		outcomes := make(chan client.Outcome, buyers)
		go func() {
			for range buyers {
				var opts []client.WriteOption
				if ownIDs {
					opts = append(opts, client.WithID(client.NewID()))
				}
				held := make(chan struct{})
				c.Start(seat, func(o client.Outcome) {
					defer close(held)
					if o.Status == client.NotApplied && o.Reason == client.Overloaded && o.Err == client.ErrMaxPending {
						refused.Add(1)
						return
					}
					expectCommitted(t, o)
					c.Start(order, func(o client.Outcome) { outcomes <- o }, client.WithID(client.NewID()))
					ordered.Add(1)
				}, opts...)
				<-held
			}
		}()
		if ownIDs { // the caller waits, and then all go through
			eventually(t, "the client is full", func() bool { return ordered.Load() > bound })
			time.Sleep(100 * time.Millisecond)
		} else {
			eventually(t, "every buyer has an answer", func() bool { return ordered.Load()+refused.Load() == buyers })
		}
		orders := ordered.Load()
		if resume(); orders != bound+1 {
			t.Fatalf("%d orders are pending; want %d", orders, bound+1)
		}
		if ownIDs {
			orders = buyers
		}
		for range orders {
			expectCommitted(t, <-outcomes)
		}
		expectCommitted(t, c.Do(ctx, seat))
	}
}

func expectCommitted(t *testing.T, o client.Outcome) {
	t.Helper()
	if o.Status != client.Committed {
		t.Errorf("got %v; want committed", o)
	}
}
