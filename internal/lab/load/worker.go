package load

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A worker is one goroutine's share of a sale: it sends commands, and deals
// with their answers in batches.
type worker struct {
	sale         *Sale
	index        int
	gateway      int // the last that it used, less index; see Gateways
	buyers       buyers
	orderEncoder orderEncoder
	translator   translator
	meter        meter
	inbox        inbox

	calls, spare []*Call // all that it ever made; those not in use
	open         int     // calls that it is waiting for
	batch        endings

	failure Answer // of the latest call that did not succeed
	sweep   sweep
	audit   Audit
}

// A phase is the part of a sale that a call belongs to.
type phase uint8

const (
	stocking phase = iota + 1
	selling
	auditing
	overdue // no longer waited for, and already counted as unanswered
)

// prepareForSurge makes the calls that are open before a client has begun to refuse any.
// To make them then, with the collections that a growing heap brings, would leave the worker far behind.
func (w *worker) prepareForSurge() {
	const untilRefused = 400 * time.Millisecond
	cfg := &w.sale.cfg
	open := min(int(cfg.Rate*cfg.Surge.Factor*untilRefused.Seconds()), cfg.InFlight)
	for range open / len(w.sale.workers) {
		w.addCall()
	}
}

func (w *worker) addCall() {
	c := newCall(w)
	w.calls, w.spare = append(w.calls, c), append(w.spare, c)
}

func (w *worker) send(o order, p phase, due, now moment) {
	if o.kind == Hold {
		w.sale.ledger.expect(o.seats)
	}
	cmd := w.orderEncoder.command(o)
	if len(w.spare) == 0 {
		w.addCall()
	}
	s, c := w.sale, w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	if n := len(w.spare); n > 1 {
		w.spare[n-2].prefetch()
	}
	c.order, c.phase, c.due, c.sent, c.refused = o, p, due, now, 0
	c.marks, c.seen = c.marks[:0], 0
	c.recorded = s.cfg.History != nil && s.records(o, p)
	if c.recorded {
		c.ID, c.items = history.ID{}, c.items[:0]
		c.laterID.Store(nil)
	}
	if o.kind == Read || o.kind == Hold {
		for _, seat := range o.seats.all() {
			c.marks = append(c.marks, mark{known: s.ledger.get(seat)})
		}
	}
	w.open++
	s.target.Send(cmd, c)
}

// records reports whether an order belongs in the history.
func (s *Sale) records(o order, p phase) bool {
	sampled := s.venue.sampled(o.seats.block, s.cfg.Sample)
	if s.cfg.SampleWrites {
		return sampled && o.seats.beyond == 0
	}
	return sampled || o.kind != Read || p == auditing
}

// collect deals with the answers that have come.
func (w *worker) collect() {
	w.batch = w.inbox.swap(w.batch)
	now := w.sale.clock.now()
	if now >= w.meter.published+publishEvery {
		w.meter.publish(now)
	}
	calls, seen := w.batch.calls, w.batch.sightings
	for i, e := range calls {
		c, last := e.call, len(calls)-1
		calls[min(i+8, last)].call.prefetch()
		w.sale.ledger.expect(calls[min(i+4, last)].call.seats)
		c.finished = cmp.Or(e.at, now)
		for _, s := range seen[:e.sightings] {
			c.see(s)
		}
		if e.sightings > 0 {
			c.answer, seen = Answer{Kind: history.Served}, seen[e.sightings:]
		}
		w.meter.finished(c)
		w.review(c)
		if c.recorded {
			w.record(c, c.answer, c.finished)
		}
		if c.phase != overdue {
			w.open--
		}
		c.phase = 0
		w.spare = append(w.spare, c)
	}
}

func (w *worker) review(c *Call) {
	if c.succeeded() {
		w.sale.judge(c)
	} else if !c.answer.taken() {
		w.failure = c.answer
	}
	if c.phase == auditing {
		w.audit.count(c.seenMarks())
	}
	switch {
	case c.phase == stocking || c.phase == auditing:
		w.sweep.note(c)
	case c.phase == overdue || c.kind == Read:
	case c.answer.Kind == history.NotApplied:
		w.buyers.refused(c.order)
	case c.answer.Kind != history.Committed:
		w.sale.doubts.Add(1)
	case c.answer.Won:
		w.buyers.won(c.order)
	}
}

// whyFailed words the latest failure. It is empty if there was none.
func (w *worker) whyFailed() string {
	if w.failure == (Answer{}) {
		return ""
	}
	return w.failure.Kind.String() + ": " + w.failure.Reason
}

// record puts a call in the history. It reads only what the target cannot be
// writing, unless the answer is that the call was served.
func (w *worker) record(c *Call, a Answer, end moment) {
	op := history.Op{
		Args: w.orderEncoder.historyArgs(c.order), Final: c.phase == auditing,
		Call: history.At(w.sale.clock.time(c.sent)), Return: history.At(w.sale.clock.time(end)),
		Answer: a.Kind, Reason: a.Reason, Position: a.Position,
	}
	if c.ID != (history.ID{}) {
		op.Form, op.ID = history.Library, c.ID
	}
	if c.kind != Read && a.Kind != history.NoAnswer && c.timed {
		c.held.Until = min(c.held.Until, end-c.sent)
		op.Held = &c.held
	}
	if id := c.laterID.Load(); id != nil {
		op.Form, op.ID = history.Library, *id
	}
	if w.sale.readsBits(c.order) {
		section := w.sale.venue.sectionOf(c.seats)
		op.Args = []string{"SEATMAP", section.Prefix, section.Rows[0]}
	}
	if a.Kind == history.Served {
		op.Result = c.items
	} else if a.Kind == history.Committed {
		op.Result = []history.Item{history.Won(a.Won)}
	}
	w.sale.cfg.History.Record(&op)
}

// await waits for answers and collects them. It reports false if none came
// before the deadline or the end of ctx.
func (w *worker) await(ctx context.Context, deadline moment) bool {
	select {
	case <-w.inbox.bell:
		w.collect()
		return true
	case <-time.After(deadline - w.sale.clock.now()):
	case <-ctx.Done():
	}
	return false
}

// giveUp stops waiting for the calls that are open.
func (w *worker) giveUp() {
	w.collect()
	for _, c := range w.calls {
		switch c.phase {
		case 0, overdue:
			continue
		case selling:
			w.meter.unanswered(c.order, c.due, false)
			if c.kind != Read {
				w.sale.doubts.Add(1)
			}
		}
		c.phase, w.failure = overdue, Answer{Kind: history.NoAnswer, Reason: "no answer"}
	}
	w.open = 0
}

// recordOpen records the writes that were never answered.
func (w *worker) recordOpen() {
	w.collect()
	for _, c := range w.calls {
		if c.phase == overdue && c.recorded && c.kind != Read {
			w.record(c, Answer{Kind: history.NoAnswer}, w.sale.clock.now())
			c.recorded = false
		}
	}
}
