package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// A Caller makes one call at a time to one node, and keeps its connection for as long as that works.
type Caller struct {
	*Recorder
	node   string
	tagged bool
	conn   *conn // or nil
}

// Caller returns a Caller with an ordinary connection.
func (r *Recorder) Caller(node string) *Caller { return &Caller{Recorder: r, node: node} }

// HangUp closes the connection. The next call opens another.
func (c *Caller) HangUp() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.conn = nil
}

// try makes the call once. It reports whether it could connect.
func (c *Caller) try(call *record.Call, timeout time.Duration) bool {
	if c.conn == nil {
		conn, err := c.dial(c.node, c.tagged, timeout)
		if err != nil {
			return false
		}
		c.conn = conn
	}
	c.conn.timeout = timeout
	if c.conn.exchange([]*record.Call{call}) != nil {
		c.HangUp()
	}
	return true
}

// demand repeats a read or a REQ until it is served, which the check promises within limit.
// It sends nothing again while it waits for an answer. It reports whether the call was served.
func (c *Caller) demand(check string, limit time.Duration, call *record.Call) bool {
	var q *request
	if call.Form == record.Req {
		call.ID = newID(time.Now())
		q = c.track(call)
	}
	for deadline := time.Now().Add(limit); ; time.Sleep(100 * time.Millisecond) {
		attempt := new(*call)
		connected := c.try(attempt, max(time.Until(deadline), time.Second))
		served := attempt.Status == record.Committed || attempt.Status == record.Replied
		last := served || time.Now().After(deadline)
		if last {
			attempt.Due = check
		}
		if !connected && last { // recorded as an attempt that was lost on its way
			attempt.Status, attempt.Sent, attempt.Done = record.GaveUp, record.Now(), record.Now()
		}
		if connected || last {
			c.finished(step{call: attempt})
		}
		if q != nil {
			q.committed = served
		}
		if last {
			return served
		}
		if attempt.Detail == "cancelled" { // the ID is void for good
			call = new(*call)
			call.ID = newID(time.Now())
			q = c.track(call)
		}
	}
}

// Demand has the caller's node serve a call of LargeRead or LargeWrite within limit, and reports whether it did.
func (c *Caller) Demand(limit time.Duration, call *record.Call) bool {
	return c.demand("serves", limit, call)
}

// Demand is that of a Caller, on a connection of its own.
func (r *Recorder) Demand(node string, limit time.Duration, call *record.Call) bool {
	c := r.Caller(node)
	defer c.HangUp()
	return c.Demand(limit, call)
}

// Probe has every group serve a small write and a read at the node, each within limit.
func (r *Recorder) Probe(node string, limit time.Duration) error {
	var probes sync.WaitGroup
	var failed atomic.Int64
	for group := range r.record.Groups {
		probes.Go(func() {
			section := r.Section(group)
			if !r.Demand(node, limit, r.LargeWrite(section, 0, 1, 32)) || !r.Demand(node, limit, LargeRead(section, 1, 1)) {
				failed.Add(1)
			}
		})
	}
	probes.Wait()
	if failed.Load() > 0 {
		return fmt.Errorf("%d groups of %d did not serve at %s within %v", failed.Load(), r.record.Groups, node, limit)
	}
	return nil
}

// HangUpAndRetry is the loop of docs/stock-clients.md with a short timeout. Until ctx ends, so many callers each send
// a write, hang up if it is not answered in time, and send it again under its ID to the next node.
func (r *Recorder) HangUpAndRetry(ctx context.Context, callers int, timeout time.Duration) {
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			var q *request
			for i := rand.N(100); ctx.Err() == nil; i++ {
				if q == nil {
					first := r.seatWrite(r.seatTag())
					first.ID, first.Form = newID(time.Now()), record.Req
					q = &request{first: first}
				}
				nodes := r.nodes()
				c, call := Caller{Recorder: r, node: nodes[i%len(nodes)]}, q.again(record.Req, 0)
				if c.try(call, timeout) {
					r.noteRetry(q, call)
				}
				c.HangUp()
				if call.Status == record.Committed {
					q = nil
				}
				if call.Status != record.GaveUp {
					time.Sleep(rand.N(timeout))
				}
			}
		})
	}
	all.Wait()
}

// noteRetry records an attempt of a request that its own caller follows up. The first one makes Finish settle the request.
func (r *Recorder) noteRetry(q *request, call *record.Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if q.first.Sent == 0 {
		q.first = call
		r.requests = append(r.requests, q)
	}
	q.committed = call.Status == record.Committed
	r.record.Calls = append(r.record.Calls, call)
}

// WriteToLose commits some writes at the node, which the plan then loses. It returns
// a function that sends each again, cancels it and reads its key, once the cluster serves.
func (r *Recorder) WriteToLose(node string) (ask func() error, err error) {
	c := Caller{Recorder: r, node: node}
	defer c.HangUp()
	var questions []*record.Call
	for i := range 32 {
		key := fmt.Sprintf("{%c%d.%s}count", record.LostTag, i, r.run)
		q := &request{first: single(key, "INCR", key)}
		q.first.ID, q.first.Form = newID(time.Now()), record.Req
		if !c.try(q.first, longTimeout()) || q.first.Status != record.Committed {
			return nil, fmt.Errorf("a write at %s did not commit: %s", node, q.first.Status)
		}
		r.finished(step{call: q.first})
		questions = append(questions, q.again([]string{record.Req, record.Cancel}[i%2], 0), read("GET", key))
	}
	return func() error { return r.insist(questions) }, nil
}
