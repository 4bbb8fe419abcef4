package client

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A Section is rows of numbered seats, in the seller's order. The row "A:1-24" is the
// adjacent seats whose keys go from Prefix+"A:1" to Prefix+"A:24". Prefix has a whole {tag}.
type Section struct {
	Prefix string
	Rows   []string
}

// A SeatMap has a bit for each seat of a Section, the highest of each byte first.
type SeatMap []byte

// Taken reports whether a seat is held, locked or sold. Seats count from 0, row after row.
func (m SeatMap) Taken(seat int) bool { return m[seat/8]&(0x80>>(seat%8)) != 0 }

// HoldBest takes n adjacent free seats for token, in the first row that has them, until ttl has passed.
// It loses if no row has. [Outcome.Seats] gives their keys.
func (c *Command) HoldBest(s Section, token []byte, n int, ttl time.Duration) *Command {
	return c.begin("HOLDBEST").key([]byte(s.Prefix)).value(token).number(int64(n)).word("PX").millis(ttl).rows(s)
}

func (c *Command) rows(s Section) *Command {
	for _, row := range s.Rows {
		c.word(row)
	}
	return c
}

func (c *Command) readOf(name string, s Section) *Command {
	return c.begin(name).key([]byte(s.Prefix)).rows(s)
}

// HoldBest makes the write [Command.HoldBest].
func (c *Client) HoldBest(ctx context.Context, s Section, token string, n int, ttl time.Duration, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.HoldBest(s, []byte(token), n, ttl), opts)
}

// Seats returns the keys that a HoldBest has won. If the Result is [KindMissing], it has won, and [Client.Cancel] may tell which.
func (o Outcome) Seats() (keys []string) {
	if o.Result.Kind == KindArray {
		for key := range o.Reply().Elements() {
			keys = append(keys, string(key.Body))
		}
	}
	return keys
}

// SeatsLeft counts the free seats of s.
func (c *Client) SeatsLeft(ctx context.Context, s Section) (int, error) {
	reply, err := c.readReply(ctx, new(Command).readOf("SEATSLEFT", s))
	return int(reply.N), err
}

// SeatMap reads which seats of s are taken, at one instant.
func (c *Client) SeatMap(ctx context.Context, s Section) (SeatMap, error) {
	reply, err := c.readReply(ctx, new(Command).readOf("SEATMAP", s))
	return reply.Body, err
}

// StartSeatMap is [Client.SeatMap] with a callback, under the rules of a [ReadFunc].
func (c *Client) StartSeatMap(s Section, done func(SeatMap, error)) {
	w := c.newWaiter()
	defer c.recycle(w)
	c.startWholeRead(w.command.readOf("SEATMAP", s), nil, seatMapCaller(done))
}

type seatMapCaller func(SeatMap, error)

func (f seatMapCaller) Finished(r engine.Report, items []Item) { f(wholeReply(r, items).Body, r.Err) }

// startWholeRead submits any read, unless refuse is a reason not to. Its one item is its encoded reply.
func (c *Client) startWholeRead(cmd *Command, refuse error, caller engine.Caller) engine.Handle {
	if refuse == nil {
		refuse = cmd.check()
	}
	return c.engine.Submit(cmd.slot, c.engine.Now(), refuse, func(r *engine.Request) {
		r.Kind = settle.Read
		r.Data = engine.Job{Body: cmd.body, Borrowed: true, Words: cmd.n, Items: 1, Whole: true, Caller: caller}
	})
}

// wholeReply returns the reply of such a read, or the zero Value if it has failed.
func wholeReply(r engine.Report, items []Item) (reply Value) {
	if r.Err == nil {
		reply, _ = value.Cut(items[0].Value)
	}
	return reply
}
