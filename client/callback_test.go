package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Each callback starts the next of a long list of writes, as the documentation of Start allows.
func TestCallbacksThatStartTheNextWriteDoNotOverflowTheStack(t *testing.T) {
	const writes, deepestAllowed = 100_000, 1000
	_, c := setUp(t, 3, 1, client.Options{})
	c.Close() // MaxPending and a lasting overload refuse in the same way
	var left, depth, deepest atomic.Int64
	left.Store(writes)
	cmd, finished := new(client.Command).Incr([]byte("n"), 1), make(chan struct{})
	var next func(client.Outcome)
	next = func(client.Outcome) {
		deepest.Store(max(deepest.Load(), depth.Add(1)))
		defer depth.Add(-1)
		if left.Add(-1) < 0 {
			close(finished)
			return
		}
		c.Start(cmd, next)
	}
	next(client.Outcome{})
	if <-finished; deepest.Load() > deepestAllowed {
		t.Errorf("the callbacks were nested %d deep", deepest.Load())
	}
}

// stall has the nodes keep their answers until the returned function is called.
func (r *rig) stall() (resume func()) {
	queue := make(chan *request.Request, 100_000)
	r.overloaded.Store(&queue)
	return func() {
		r.overloaded.Store(nil)
		go func() {
			for {
				select {
				case next := <-queue:
					next.Owner.Finished(next)
				case <-time.After(time.Second):
					return
				}
			}
		}()
	}
}

// A gateway that gives every write its own ID meets an outage.
func TestResumedWritesBeyondMaxPendingWaitForRoom(t *testing.T) {
	const maxPending, writes = 10, 10_000
	r := newRig(t, client.Options{MaxPending: maxPending, Timeout: time.Minute})
	resume := r.stall()
	var started atomic.Int64
	outcomes := make(chan client.Outcome, writes)
	go func() {
		for range writes {
			r.Start(new(client.Command).Incr([]byte("n"), 1), func(o client.Outcome) { outcomes <- o }, client.WithID(client.NewID()))
			started.Add(1)
		}
	}()
	eventually(t, "MaxPending writes have started", func() bool { return started.Load() >= maxPending })

	hurried, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	expect(t, r.Cancel(hurried, "n", client.NewID()), client.Unknown, false, context.DeadlineExceeded)
	if started.Load() != maxPending || len(outcomes) > 0 {
		t.Fatalf("MaxPending is %d, but %d writes have started, and %d have ended", maxPending, started.Load(), len(outcomes))
	}
	resume()
	for range writes {
		expect(t, <-outcomes, client.Committed, true, nil)
	}
	r.expectCount(t, fmt.Sprint(writes))
}

func TestAResumedWriteWaitsForRoomOnlyUntilItsTimeoutOrClose(t *testing.T) {
	for want, timeout := range map[error]time.Duration{client.ErrTimeout: time.Second, client.ErrClosed: time.Hour} {
		r := newRig(t, client.Options{MaxPending: 1, Timeout: timeout})
		defer r.stall()()
		if want == client.ErrClosed {
			time.AfterFunc(100*time.Millisecond, r.Close)
		}
		var callers sync.WaitGroup
		for range 5 {
			callers.Go(func() {
				if o := <-r.incr(client.WithID(client.NewID())); o.Status != client.Unknown || o.Err != want {
					t.Errorf("got %v; want unknown: %v", o, want)
				}
			})
		}
		callers.Wait()
	}
}

// The callback runs on the goroutine that reads the replies, so nothing would make room for it.
func TestACallbackThatResumesWritesDoesNotWaitForRoom(t *testing.T) {
	const maxPending = 2
	r := newRig(t, client.Options{MaxPending: maxPending, Timeout: time.Hour})
	type started struct {
		outcomes []<-chan client.Outcome
		resume   func()
	}
	returned := make(chan started, 1)
	r.StartGet([]byte("n"), func([]client.Item, error) {
		s := started{resume: r.stall()}
		for range 2*maxPending + 1 {
			s.outcomes = append(s.outcomes, r.incr(client.WithID(client.NewID())))
		}
		returned <- s
	})
	eventually(t, "the callback returns", func() bool { return len(returned) > 0 })
	s := <-returned
	s.resume()
	for _, o := range s.outcomes {
		expect(t, <-o, client.Committed, true, nil)
	}
}

func TestNoWriteThatACallbackResumesIsRefused(t *testing.T) {
	r := newRig(t, client.Options{MaxPending: 1})
	third := make(chan (<-chan client.Outcome), 1)
	r.StartGet([]byte("n"), func([]client.Item, error) {
		defer r.stall()()
		r.incr(client.WithID(client.NewID()))
		r.incr(client.WithID(client.NewID()))
		third <- r.incr(client.WithID(client.NewID()))
	})
	if o := <-<-third; !o.Won() {
		t.Errorf("the third write is %v", o)
	}
}

// In an outage, a gateway resumes every write that has not committed, and goes on selling.
func TestCallbacksThatResumeEveryWriteSlowTheirSourceDown(t *testing.T) {
	const maxPending, callers, each = 5, 150, 10 // more callers than callbacks may be nested
	r := newRig(t, client.Options{MaxPending: maxPending, Timeout: time.Hour})
	resume := r.stall()
	var begun, returned atomic.Int64
	outcomes := make(chan client.Outcome, callers*each)
	cmd := new(client.Command).Incr([]byte("n"), 1)
	for range callers {
		go func() {
			for range each {
				r.Start(cmd, func(o client.Outcome) {
					if o.Status == client.Committed {
						outcomes <- o
						return
					}
					begun.Add(1)
					r.Start(cmd, func(o client.Outcome) { outcomes <- o }, client.WithID(o.ID))
					returned.Add(1)
				})
			}
		}()
	}
	eventually(t, "nearly every caller waits", func() bool { return begun.Load() >= callers })
	time.Sleep(100 * time.Millisecond)
	if returned.Load() > 2*maxPending || begun.Load() > callers+2*maxPending || len(outcomes) > 0 {
		t.Fatalf("%d writes are being resumed, %d are pending, and %d have ended", begun.Load(), returned.Load(), len(outcomes))
	}
	resume()
	for range callers * each {
		expect(t, <-outcomes, client.Committed, true, nil)
	}
	r.expectCount(t, fmt.Sprint(callers*each))
}
