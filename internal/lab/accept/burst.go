package accept

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A Burst counts holds, each of a seat of its own, that were sent as their groups' leaders failed.
type Burst struct {
	Fault     int           `json:"fault"`
	Sent      int           `json:"sent"`
	Committed int           `json:"committed"`
	Pending   int           `json:"pending"` // committed, but only under a later leader
	Wrong     int           `json:"wrong"`   // the seat does not agree with the answer
	Resent    int           `json:"resent"`  // called not applied more than once, as when the next leader has no room
	Slowest   time.Duration `json:"slowest_ns"`
}

func (b *Burst) add(c *Burst) {
	*b = Burst{c.Fault, b.Sent + c.Sent, b.Committed + c.Committed, b.Pending + c.Pending, b.Wrong + c.Wrong, b.Resent + c.Resent, max(b.Slowest, c.Slowest)}
}

type hold struct {
	seat       string
	sent, done time.Time
	outcome    client.Outcome
}

const (
	burstHoldTime = time.Hour

	// burstLag lets the fault strike before the holds are sent, though clocks differ and machines are busy.
	// It is half of the time after which a leader can be suspected, and counts in the holds' time.
	burstLag = 10 * time.Millisecond
)

// sendBurst sends a generator's share of a fault's pending holds, and reads their seats back.
func sendBurst(ctx context.Context, p *part, me, index int) (err error) {
	f := &p.run.Faults[index]
	sleepUntil(ctx, p.run.At(f.At-3*notice))
	var log stepLog
	c, err := client.Dial(ctx, p.fleet.seedAddrs(p.run, me, clientPort), log.watch(p.options))
	if err != nil {
		return err
	}
	defer c.Close()
	record, err := history.Create(p.path(fmt.Sprintf("burst%d.history", index)), history.Facts{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	stop, err := record.Follow(ctx, p.fleet.clockAddr())
	if err != nil {
		return err
	}
	defer stop()

	tags := p.run.workload().HottestKeys(p.run.Groups, f.Leaders)
	groups, terms := make([][]hold, len(tags)), make([]uint64, len(tags))
	for g, tag := range tags {
		err := retry(ctx, p.run.At(f.At-notice), func() error {
			o := c.Set(ctx, tag+":route", "open", burstHoldTime)
			terms[g] = o.Position.Term
			if !o.Won() {
				return fmt.Errorf("a write before the burst was %v", o)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i := range 1 + (f.Pending-1)/(len(tags)*len(p.fleet.Generators)) {
			groups[g] = append(groups[g], hold{seat: fmt.Sprintf("%s:%d:%d:%d", tag, index, me, i)})
		}
	}
	sleepUntil(ctx, p.due(f))
	sleep.For(ctx, burstLag)
	p.note(event{Steps: log.during(func() { sendHolds(c, groups) })})

	b := &Burst{Fault: index}
	for g, holds := range groups {
		for some := range slices.Chunk(holds, 250) {
			if err := b.judge(ctx, c, record, some, terms[g]); err != nil {
				return fmt.Errorf("reading a burst's seats back: %w", err)
			}
		}
	}
	p.note(event{Burst: b})
	return nil
}

const burstToken = "held"

func sendHolds(c *client.Client, groups [][]hold) {
	var answered sync.WaitGroup
	var cmd client.Command
	for _, holds := range groups {
		for i := range holds {
			h := &holds[i]
			h.sent = time.Now()
			answered.Add(1)
			c.Start(cmd.Hold([]byte(h.seat), []byte(burstToken), burstHoldTime), func(o client.Outcome) {
				h.outcome, h.done = o, time.Now()
				answered.Done()
			})
		}
	}
	answered.Wait()
}

// judge reads back holds of one group, whose leader had the given term, and counts and records them.
func (b *Burst) judge(ctx context.Context, c *client.Client, record *history.Writer, holds []hold, term uint64) error {
	read := history.Op{Args: []string{"MGET"}, Call: history.Now(), Answer: history.Served, Final: true}
	for _, h := range holds {
		read.Args = append(read.Args, h.seat)
	}
	var items []client.Item
	err := retry(ctx, time.Now().Add(5*time.Second), func() (err error) {
		items, err = c.MGet(ctx, read.Args[1:]...)
		return err
	})
	if err != nil {
		return err
	}
	read.Return = history.Now()
	for i, h := range holds {
		o, seen := h.outcome, history.Nil()
		if items[i].Found {
			seen = history.Bulk(items[i].Value)
		}
		read.Result = append(read.Result, seen)
		record.Record(h.op())
		b.Sent++
		b.Slowest = max(b.Slowest, burstLag+h.done.Sub(h.sent))
		if o.Status == client.Committed {
			b.Committed++
		}
		if o.Refusals > 1 {
			b.Resent++
		}
		if o.Position.Term > term {
			b.Pending++
		}
		lost := o.Status == client.Committed && !(o.Won() && items[i].Found)
		if lost || o.Status == client.NotApplied && items[i].Found {
			b.Wrong++
		}
	}
	record.Record(&read)
	return nil
}

func (h *hold) op() *history.Op {
	op := &history.Op{
		Form: history.Library, ID: history.ID(h.outcome.ID), Call: history.At(h.sent), Return: history.At(h.done),
		Args: []string{"SET", h.seat, history.Value([]byte(burstToken)), "NX", "PX", strconv.FormatInt(burstHoldTime.Milliseconds(), 10)},
	}
	op.Held = new(load.HeldPart(&h.outcome))
	op.Held.Until = min(op.Held.Until, h.done.Sub(h.sent))
	switch at := h.outcome.Position; h.outcome.Status {
	case client.Committed:
		op.Answer, op.Result = history.Committed, []history.Item{history.Won(h.outcome.Won())}
		op.Position = history.Position{Group: uint32(at.Group), Term: at.Term, Index: at.Index, Offset: uint32(at.Offset)}
	case client.NotApplied:
		op.Answer, op.Reason = history.NotApplied, h.outcome.Reason.String()
	}
	return op
}
