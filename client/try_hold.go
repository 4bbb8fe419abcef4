package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

// Taken is the Reason of a [Client.TryHold] that sent no write, because a seat was taken at some instant of the call.
const Taken = outcome.Taken

// TryHold is [Client.HoldAll] for a show at which most holds lose. It reads the seats first, which any replica can serve,
// and if one is taken it is NotApplied, with the reason [Taken]. If all are free it holds them, and may still lose.
// The read and the write each have the Timeout.
//
// It takes no ID, since a write that is resumed could see its own hold. After Unknown, call HoldAll [WithID].
func (c *Client) TryHold(ctx context.Context, seats []string, token string, ttl time.Duration) Outcome {
	began := time.Now()
	reply, err := c.readReply(ctx, new(Command).exists(asBytes(seats)))
	if err != nil || reply.N > 0 {
		return unsent(err)
	}
	read := time.Since(began)
	return c.HoldAll(ctx, seats, token, ttl).after(read)
}

// StartIfFree is [Client.TryHold] with a callback, as for [Client.Start], and for any write that needs those seats to be free.
func (c *Client) StartIfFree(seats [][]byte, write *Command, done func(Outcome)) {
	l := looks.Get().(*look)
	body := append(l.write.body[:0], write.body...)
	l.client, l.done, l.write, l.began = c, done, *write, time.Now()
	l.write.body = body
	w := c.newWaiter()
	defer c.recycle(w)
	c.startWholeRead(w.command.exists(seats), write.check(), l)
}

func (c *Command) exists(keys [][]byte) *Command {
	c.begin("EXISTS")
	for _, key := range keys {
		c.key(key)
	}
	return c
}

// A look is a write that waits for the read of its seats.
type look struct {
	client *Client
	write  Command
	done   func(Outcome)
	began  time.Time
}

var looks = sync.Pool{New: func() any { return new(look) }}

func (l *look) Finished(r engine.Report, items []Item) {
	if r.Err != nil || wholeReply(r, items).N > 0 {
		l.done(unsent(r.Err))
	} else {
		done, read := l.done, time.Since(l.began)
		l.client.Start(&l.write, func(o Outcome) { done(o.after(read)) })
	}
	if cap(l.write.body) <= keptCommand {
		l.client, l.done = nil, nil
		looks.Put(l)
	}
}

// after returns o with its times counted from the start of a read that took so long before the write.
func (o Outcome) after(read time.Duration) Outcome {
	if o.FirstVerdict > 0 {
		o.FirstVerdict += read
	}
	if o.SlowestAttempt != (Attempt{}) {
		o.SlowestAttempt.Sent += read
		o.SlowestAttempt.Ended += read
	}
	return o
}

// unsent is the outcome of a write whose read has found a seat taken, or has failed with err.
func unsent(err error) Outcome {
	o := Outcome{Status: NotApplied, ID: NewID(), Err: err}
	if err == nil {
		o.Reason = Taken
	} else if errors.Is(err, ErrOverloaded) {
		o.Reason = Overloaded
	}
	return o
}
