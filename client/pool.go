package client

import (
	"context"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Pool counts units that have no names, such as standing tickets, or those that one buyer may have.
// No hold is granted that would take Sold plus Held past Limit.
type Pool struct {
	Found             bool
	Limit, Sold, Held int64
}

// Reserve holds n units of pool for token, until ttl has passed. It loses if there are too few, or if there is no such pool.
// If token has a hold already, this replaces its size and its time to live.
func (c *Command) Reserve(pool, token []byte, n int64, ttl time.Duration) *Command {
	return c.begin("RESERVE").key(pool).value(token).number(n).word("PX").millis(ttl)
}

// ReserveWithin is [Command.Reserve], and creates the pool with the given limit if it is absent.
func (c *Command) ReserveWithin(pool, token []byte, n int64, ttl time.Duration, limit int64) *Command {
	return c.Reserve(pool, token, n, ttl).word("LIMIT").number(limit)
}

// Claim sells the units that token holds. The result is their number. It loses if the hold has gone.
func (c *Command) Claim(pool, token []byte) *Command { return c.begin("CLAIM").key(pool).value(token) }

// Unreserve returns the units that token holds. The result is their number. It loses if the hold has gone.
func (c *Command) Unreserve(pool, token []byte) *Command {
	return c.begin("UNRESERVE").key(pool).value(token)
}

// Refund takes back up to n sold units. The result is how many.
func (c *Command) Refund(pool []byte, n int64) *Command { return c.begin("REFUND").key(pool).number(n) }

// SetPoolLimit creates pool, or changes its limit. A lower limit ends no hold.
func (c *Command) SetPoolLimit(pool []byte, limit int64) *Command {
	return c.begin("POOLLIMIT").key(pool).number(limit)
}

// Reserve makes the write [Command.Reserve].
func (c *Client) Reserve(ctx context.Context, pool, token string, n int64, ttl time.Duration, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).Reserve([]byte(pool), []byte(token), n, ttl), opts...)
}

// ReserveWithin makes the write [Command.ReserveWithin].
func (c *Client) ReserveWithin(ctx context.Context, pool, token string, n int64, ttl time.Duration, limit int64, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).ReserveWithin([]byte(pool), []byte(token), n, ttl, limit), opts...)
}

// Claim sells the units that token holds. Result.N is their number, or 0 if the hold has gone.
func (c *Client) Claim(ctx context.Context, pool, token string, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).Claim([]byte(pool), []byte(token)), opts...)
}

// Unreserve returns the units that token holds. Result.N is their number, or 0 if the hold has gone.
func (c *Client) Unreserve(ctx context.Context, pool, token string, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).Unreserve([]byte(pool), []byte(token)), opts...)
}

// Refund takes back up to n sold units. Result.N is how many.
func (c *Client) Refund(ctx context.Context, pool string, n int64, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).Refund([]byte(pool), n), opts...)
}

// SetPoolLimit creates pool, or changes its limit. A lower limit ends no hold.
func (c *Client) SetPoolLimit(ctx context.Context, pool string, limit int64, opts ...WriteOption) Outcome {
	return c.Do(ctx, new(Command).SetPoolLimit([]byte(pool), limit), opts...)
}

// Pool reads a pool.
func (c *Client) Pool(ctx context.Context, pool string) (Pool, error) {
	reply, err := c.readReply(ctx, new(Command).begin("POOL").key([]byte(pool)))
	numbers := slices.Collect(reply.Elements())
	if len(numbers) < 3 {
		return Pool{}, err
	}
	return Pool{Found: true, Limit: numbers[0].N, Sold: numbers[1].N, Held: numbers[2].N}, nil
}

// readReply makes any read, and returns its reply.
func (c *Client) readReply(ctx context.Context, cmd *Command) (Value, error) {
	w := c.newWaiter()
	defer c.recycle(w)
	w.items = w.one[:0]
	w.wait(ctx, c.startWholeRead(cmd, ctx.Err(), (*readWaiter)(w)))
	if w.err != nil {
		return Value{}, w.err
	}
	reply, _ := value.Cut(w.items[0].Value)
	return reply, nil
}
