package client

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A WriteOption changes how one write is made.
type WriteOption struct {
	once, fresh bool
	hasID       bool
	id          ID
	since       uint64
}

// Once finishes the write at its first verdict, so that the caller decides whether
// to try again after NotApplied. If the answer is lost, the client still finds it.
//
// It is off because a retry after NotApplied is safe, and is what most callers want. Use it where a buyer
// should hear at once, and may not want the write any more. What that gains in time was not measured by
// itself. See journal/18-client-after-a-lost-leader.md.
func Once() WriteOption { return WriteOption{once: true} }

// WithID makes the write under an ID that may have been sent before, by anyone:
// the way to resume after Unknown, or after a crash. Since an earlier attempt may
// be open, the write is NotApplied only if the ID is void for good: Cancelled, NoRoom or Sealed.
// An ID that is not a UUIDv7, such as the zero ID, is refused with [ErrBadID].
func WithID(id ID) WriteOption { return WriteOption{id: id, hasID: true} }

// Since goes with [WithID] or [Client.Cancel], and takes the Since of the write's first Unknown outcome. If the cluster has been
// restored or has accepted a loss since that term, a write that it may have lost ends with [ErrExpired], whatever any clock said.
// Without it, the client names the term that it knows now, and only the ID's date protects earlier attempts.
func Since(term uint64) WriteOption { return WriteOption{since: term} }

// WithFreshID makes the write under the caller's ID. The caller vouches that the
// ID is new, or that its last outcome was NotApplied, and that nobody else is
// sending it. If that is untrue, a NotApplied may be untrue too.
func WithFreshID(id ID) WriteOption { return WriteOption{id: id, hasID: true, fresh: true} }

// Hold takes seat for token, if it is free, until ttl has passed.
func (c *Client) Hold(ctx context.Context, seat, token string, ttl time.Duration, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Hold([]byte(seat), []byte(token), ttl), opts)
}

// HoldAll takes all of seats, or none if any is taken. They must share a {tag}.
func (c *Client) HoldAll(ctx context.Context, seats []string, token string, ttl time.Duration, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	o := c.do(ctx, w, w.command.HoldAll(asBytes(seats), []byte(token), ttl), opts)
	if o.Err == ErrIDReused && len(seats) == 1 { // perhaps by release 0.1.0; the ID has its outcome, so this cannot be executed
		return c.Do(ctx, new(Command).holdEach(asBytes(seats), []byte(token), ttl), opts...)
	}
	return o
}

// Confirm replaces token's hold on seat with sold, which does not expire.
func (c *Client) Confirm(ctx context.Context, seat, token, sold string, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Confirm([]byte(seat), []byte(token), []byte(sold)), opts)
}

// Release frees seat, if token holds it.
func (c *Client) Release(ctx context.Context, seat, token string, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Release([]byte(seat), []byte(token)), opts)
}

// Set stores value under key, for ttl if that is not zero.
func (c *Client) Set(ctx context.Context, key, value string, ttl time.Duration, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Set([]byte(key), []byte(value), ttl), opts)
}

// Del removes key. Result.N is the number of keys removed.
func (c *Client) Del(ctx context.Context, key string, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Del([]byte(key)), opts)
}

// Incr adds to the integer under key. Result.N is the sum.
func (c *Client) Incr(ctx context.Context, key string, by int64, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Incr([]byte(key), by), opts)
}

// Txn applies all of the effects if all of the conditions hold, or else none.
func (c *Client) Txn(ctx context.Context, conditions []Condition, effects []Effect, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Txn(conditions, effects), opts)
}

// Do makes a write and waits for its outcome. If ctx ends first, the outcome is
// Unknown, or NotApplied if no attempt is open at that moment.
func (c *Client) Do(ctx context.Context, cmd *Command, opts ...WriteOption) Outcome {
	return c.do(ctx, c.newWaiter(), cmd, opts)
}

func (c *Client) do(ctx context.Context, w *waiter, cmd *Command, opts []WriteOption) Outcome {
	defer c.recycle(w)
	w.wait(ctx, c.startWrite(ctx, cmd, ctx.Err(), (*writeWaiter)(w), opts))
	return w.outcome
}

// Start makes a write, and calls done exactly once with its outcome, perhaps before
// Start returns. done runs on a goroutine that serves other requests: it may start
// more of them, but must not block.
//
// Start returns at once, unless a write [WithID] must wait for room: see Options.MaxPending.
// That may be one that done starts before Start returns. So do not start one while holding
// a lock that a callback needs, not even in a callback.
func (c *Client) Start(cmd *Command, done func(Outcome), opts ...WriteOption) {
	c.startWrite(context.Background(), cmd, nil, writeCaller(done), opts)
}

// startWrite submits cmd, unless refuse is a reason not to.
func (c *Client) startWrite(ctx context.Context, cmd *Command, refuse error, caller engine.Caller, opts []WriteOption) engine.Handle {
	var o WriteOption
	for _, opt := range opts {
		o.once, o.since = o.once || opt.once, cmp.Or(opt.since, o.since)
		if opt.hasID {
			o.id, o.hasID, o.fresh = opt.id, true, opt.fresh
		}
	}
	now := time.Now()
	if !o.hasID {
		o.id, o.fresh = newID(now), true
	} else if !o.id.Valid() {
		refuse = ErrBadID // a node would reject every question that names it
	}
	if refuse == nil {
		refuse = cmd.check()
	}
	fill := func(r *engine.Request) {
		r.Kind, r.ID, r.OwnID, r.Fresh, r.Once, r.Since = settle.Write, o.id, !o.hasID, o.fresh, o.once, o.since
		r.Data = engine.Job{Body: cmd.body, Borrowed: true, Words: cmd.n, Caller: caller}
	}
	if o.fresh {
		return c.engine.Submit(cmd.slot, c.engine.At(now), refuse, fill)
	}
	return c.engine.SubmitSettling(ctx, cmd.slot, c.engine.At(now), refuse, fill)
}

type writeCaller func(Outcome)

func (f writeCaller) Finished(r engine.Report, items []engine.Item) { f(publishWithBody(r, items)) }

func publishWithBody(r engine.Report, items []engine.Item) Outcome {
	o := publish(r)
	if o.Result.BodySize() > 0 {
		o.body = string(items[0].Value)
	}
	return o
}

// Cancel decides a write for good: Committed if it had taken effect, and otherwise
// NotApplied, after which the ID is void. It needs only the ID and one of the
// write's keys, so it serves a gateway that has restarted. Of the options, it takes [Since].
func (c *Client) Cancel(ctx context.Context, key string, id ID, opts ...WriteOption) Outcome {
	var since uint64
	for _, opt := range opts {
		since = cmp.Or(opt.since, since)
	}
	return c.about(ctx, settle.Cancel, key, id, 0, since)
}

// Fate tells what became of the attempts under id that were fenced to term or an
// earlier one, without writing anything. It gives Open if that term is not over
// and the write has not arrived; then resend it [WithID], or [Client.Cancel] it.
// A term of zero means that none bounds the attempts, so a write that is neither
// committed nor cancelled is Open.
func (c *Client) Fate(ctx context.Context, key string, id ID, term uint64) Outcome {
	return c.about(ctx, settle.Fate, key, id, term, 0)
}

func (c *Client) about(ctx context.Context, kind settle.Kind, key string, id ID, term, since uint64) Outcome {
	refuse := ctx.Err()
	if !id.Valid() && !id.Brief() {
		refuse = ErrBadID
	}
	w := c.newWaiter()
	defer c.recycle(w)
	cmd := new(Command).begin("CANCEL").key([]byte(key)).word(id.String())
	if since != 0 {
		cmd.word("SINCE").number(int64(since))
	}
	w.wait(ctx, c.engine.SubmitSettling(ctx, cluster.Slot([]byte(key)), c.engine.Now(), refuse, func(r *engine.Request) {
		r.Kind, r.ID, r.Term = kind, id, term
		r.Data = engine.Job{Body: cmd.body, Words: cmd.n, Caller: (*writeWaiter)(w)}
	}))
	return w.outcome
}

func asBytes(keys []string) [][]byte {
	b := make([][]byte, len(keys))
	for i, key := range keys {
		b[i] = []byte(key)
	}
	return b
}
