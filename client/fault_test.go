package client_test

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// wires is a Dial hook that can lose what goes to or comes from an address.
type wires struct {
	mu         sync.Mutex
	conns      map[string][]net.Conn
	deaf, mute []string // addresses that hear nothing; that are not heard
}

type wire struct {
	net.Conn
	*wires
	addr string
}

func (w *wires) dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conns == nil {
		w.conns = map[string][]net.Conn{}
	}
	w.conns[addr] = append(w.conns[addr], c)
	return wire{c, w, addr}, nil
}

func (w *wires) to(addr string) []net.Conn {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.conns[addr]
}

func (w *wires) set(list *[]string, addrs ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*list = addrs
}

func (w wire) among(list *[]string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(*list, w.addr)
}

func (w wire) Write(p []byte) (int, error) {
	if w.among(&w.deaf) {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func (w wire) Read(p []byte) (int, error) {
	for {
		if n, err := w.Conn.Read(p); err != nil || !w.among(&w.mute) {
			return n, err
		}
	}
}

// A rig is a client that is connected to the leader of a cluster's only group.
type rig struct {
	wires
	*fakeCluster
	*client.Client
}

func newRig(t *testing.T, o client.Options) *rig {
	r := new(rig)
	o.Dial = r.dial
	r.fakeCluster, r.Client = setUp(t, 3, 1, o)
	if err := r.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) incr(opts ...client.WriteOption) <-chan client.Outcome {
	done := make(chan client.Outcome, 1)
	r.Start(new(client.Command).Incr([]byte("n"), 1), func(o client.Outcome) { done <- o }, opts...)
	return done
}

func (r *rig) expectCount(t *testing.T, want string) {
	t.Helper()
	if it, err := r.Get(ctx, "n"); err != nil || string(it.Value) != want {
		t.Fatalf("the counter is %q, %v; want %q", it.Value, err, want)
	}
}

func TestLostReply(t *testing.T) {
	r := newRig(t, client.Options{})
	r.set(&r.mute, r.addrs[0])
	expect(t, <-r.incr(client.Once()), client.Committed, true, nil)
	r.expectCount(t, "1")
}

func TestLostAttemptGoesRoundTheLeader(t *testing.T) {
	var mu sync.Mutex
	var story []client.Event
	r := newRig(t, client.Options{Observe: func(e client.Event) {
		mu.Lock()
		defer mu.Unlock()
		story = append(story, e)
	}})
	r.set(&r.deaf, r.addrs[0])
	o := <-r.incr(client.Once())
	expect(t, o, client.Committed, true, nil)
	r.expectCount(t, "1")

	mu.Lock()
	defer mu.Unlock()
	first, last := story[0], story[len(story)-1]
	wasOpen := slices.ContainsFunc(story, func(e client.Event) bool { return e.Answer.Status == client.Open })
	if first.Kind != client.Attempted || first.Node != "n1" || first.Term != 2 || first.ID != o.ID ||
		!wasOpen || last.Answer.Position != o.Position || last.Node == "n1" {
		t.Errorf("the observer saw %+v", story)
	}
}

func TestBrokenConnectionAndNewLeader(t *testing.T) {
	r := newRig(t, client.Options{Patient: true})
	r.set(&r.mute, r.addrs[0])
	r.set(&r.deaf, r.addrs[0])
	r.elect(0, 2)
	once, settled := r.incr(client.Once()), r.incr()
	for _, c := range r.to(r.addrs[0]) {
		c.Close()
	}
	if o := <-once; o.Status != client.NotApplied || o.Reason != client.TermClosed {
		t.Errorf("the single attempt is %v", o)
	}
	if o := <-settled; !o.Won() || o.Attempts < 2 || o.FirstVerdict <= 0 {
		t.Errorf("the settled write is %+v", o)
	}
	r.expectCount(t, "1")
}

func TestCutOffFromEveryNode(t *testing.T) {
	r := newRig(t, client.Options{})
	r.set(&r.deaf, r.addrs...)
	hurried, cancel := context.WithCancel(ctx)
	time.AfterFunc(50*time.Millisecond, cancel)
	o := r.Incr(hurried, "n", 1)
	expect(t, o, client.Unknown, false, context.Canceled)
	expect(t, r.Incr(hurried, "n", 1), client.NotApplied, false, context.Canceled)

	r.set(&r.deaf, r.addrs[0])
	expect(t, r.Fate(ctx, "n", o.ID, o.Term), client.Open, false, nil)
	r.elect(0, 2)
	expect(t, r.Fate(ctx, "n", o.ID, o.Term), client.NotApplied, false, nil)
}

func TestTimeoutFullQueueAndClose(t *testing.T) {
	r := newRig(t, client.Options{Timeout: time.Second, MaxPending: 1})
	r.set(&r.deaf, r.addrs...)
	first := r.incr()
	expect(t, <-r.incr(), client.NotApplied, false, client.ErrOverloaded)
	expect(t, <-first, client.Unknown, false, client.ErrTimeout)

	unsent := r.incr() // every node is known to be silent by now
	r.Close()
	expect(t, <-unsent, client.NotApplied, false, client.ErrClosed)
}

func TestCloseLeavesAWriteThatWasSentUnknown(t *testing.T) {
	r := newRig(t, client.Options{})
	r.set(&r.deaf, r.addrs...)
	sent := r.incr()
	r.Close()
	expect(t, <-sent, client.Unknown, false, client.ErrClosed)
}

func TestAnotherClusterAtTheAddressIsNotBelieved(t *testing.T) {
	f := startFake(3, 1)
	defer f.stop()
	c, err := client.Dial(t.Context(), f.addrs, client.Options{Timeout: 300 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	f.mu.Lock()
	other := *f.layout
	other.Cluster, f.layout = "other", &other
	f.mu.Unlock()
	if item, err := c.Get(t.Context(), "seat"); err == nil {
		t.Errorf("the other cluster was believed: %+v", item)
	}
}

// overload calls send a thousand times, while the node gives one late answer for every two. It then waits for open.
// An answer makes room for the next request, which may by then have waited too long.
func (r *rig) overload(open *sync.WaitGroup, send func()) {
	const rounds = 1000
	queue := make(chan *request.Request, 100*rounds)
	r.overloaded.Store(&queue)
	for round := range rounds {
		send()
		time.Sleep(200 * time.Microsecond)
		if round%2 == 0 && len(queue) > 0 {
			next := <-queue
			next.Owner.Finished(next)
		}
	}
	open.Wait()
	r.overloaded.Store(nil)
	for len(queue) > 0 {
		next := <-queue
		next.Owner.Finished(next)
	}
}

func TestARefusedReadIsNotGivenAnothersValue(t *testing.T) {
	r := newRig(t, client.Options{Timeout: 400 * time.Millisecond, Patient: true})
	<-r.incr()
	var (
		open    sync.WaitGroup
		refused atomic.Int64
	)
	r.overload(&open, func() {
		for _, key := range slices.Repeat([]string{"n", "absent", "absent"}, 20) { // far more than the credit
			open.Add(1)
			r.StartGet([]byte(key), func(items []client.Item, err error) {
				defer open.Done()
				if errors.Is(err, client.ErrOverloaded) {
					refused.Add(1)
				} else if err == nil && (len(items) != 1 || (len(items[0].Value) > 0) != (key == "n")) {
					t.Errorf("a read of %s found %+v", key, items)
				}
			})
		}
	})
	if refused.Load() == 0 {
		t.Error("no read was refused")
	}
}

func TestARefusedRequestIsNotGivenAnothersError(t *testing.T) {
	r := newRig(t, client.Options{Timeout: 400 * time.Millisecond, Patient: true})
	r.Set(ctx, "n", "text", 0)
	var open sync.WaitGroup
	check := func(what string, err error) {
		defer open.Done()
		if errors.As(err, new(client.ServerError)) {
			t.Errorf("%s got: %v", what, err)
		}
	}
	r.overload(&open, func() {
		open.Add(2)
		r.incr() // which fails
		r.StartGet([]byte("absent"), func(_ []client.Item, err error) { check("a read", err) })
		r.Start(new(client.Command).Set([]byte("k"), []byte("v"), 0), func(o client.Outcome) { check("a write", o.Err) })
	})
}

func TestTheLongestTimeoutIsNotTheShortest(t *testing.T) {
	r := newRig(t, client.Options{Timeout: math.MaxInt64})
	queue := make(chan *request.Request, 100)
	r.overloaded.Store(&queue)
	time.AfterFunc(200*time.Millisecond, func() {
		r.overloaded.Store(nil)
		next := <-queue
		next.Owner.Finished(next)
	})
	expect(t, <-r.incr(), client.Committed, true, nil)
}

func TestAWriteThatANodeRefusesSaysOverloaded(t *testing.T) {
	for name, opts := range map[string][]client.WriteOption{"once": {client.Once()}, "settled": nil} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, client.Options{Timeout: time.Second})
			queue := make(chan *request.Request)
			r.overloaded.Store(&queue)
			go func() {
				for {
					select {
					case next := <-queue:
						next.Outcome = outcome.Refusal(outcome.Overloaded)
						next.Owner.Finished(next)
					case <-time.After(2 * time.Second):
						return
					}
				}
			}()
			o := <-r.incr(opts...)
			expect(t, o, client.NotApplied, false, client.ErrOverloaded)
			if o.Reason != client.Overloaded || o.Refusals == 0 || errors.Is(o.Err, client.ErrMaxPending) {
				t.Errorf("got %+v", o)
			}
		})
	}
}

// The node refuses every attempt. Half of the Timeout is longer than the test may take.
func TestATimeoutDoesNotChooseToWaitOutAnOverload(t *testing.T) {
	r := newRig(t, client.Options{Timeout: time.Hour})
	queue := make(chan *request.Request, 1000)
	r.overloaded.Store(&queue)
	done := r.incr()
	eventually(t, "the write has its verdict", func() bool {
		if len(queue) > 0 {
			next := <-queue
			next.Outcome = outcome.Refusal(outcome.Overloaded)
			next.Owner.Finished(next)
		}
		return len(done) > 0
	})
	expect(t, <-done, client.NotApplied, false, client.ErrOverloaded)
}
