package proxy

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/settle"
)

// dateLife is for how long a group's date is used before it is read again.
const dateLife = time.Second

// dates dates the proxy's IDs as each group's nodes date theirs. The wall clock would not
// do: it may be wrong, and a group that has been restored takes only IDs from the future.
// A date that is wrong costs an answer of NOTAPPLIED or UNKNOWN, and never a false one.
type dates struct {
	engine  *engine.Client
	timeout time.Duration
	groups  []groupDate
}

type groupDate struct {
	zero  atomic.Int64 // the date, in Unix milliseconds, at the engine's time 0; or 0 if that is unknown
	asked atomic.Int64 // when it was last asked for, by the engine's clock
}

// readDates returns dates that will soon know every group's.
func readDates(e *engine.Client, timeout time.Duration) *dates {
	d := &dates{e, timeout, make([]groupDate, e.Groups())}
	for g := range d.groups {
		d.Refresh(cluster.GroupID(g), e.Now())
	}
	return d
}

// NewID returns an ID for g.
func (d *dates) NewID(g cluster.GroupID, now settle.Time) outcome.ID {
	return outcome.NewID(d.At(g, now), rand.Uint64(), rand.Uint64())
}

func (d *dates) Known(g cluster.GroupID) bool { return d.groups[g].zero.Load() != 0 }

// At returns the date for an ID of g that is made now.
func (d *dates) At(g cluster.GroupID, now settle.Time) int64 {
	zero := d.groups[g].zero.Load()
	if zero == 0 { // it has just been forgotten, or no node would tell it
		return time.Now().UnixMilli()
	}
	return zero + now.Milliseconds()
}

// Forget is for a date that g has found too old, or ahead.
func (d *dates) Forget(g cluster.GroupID) { d.groups[g].zero.Store(0) }

// Refresh has g's date read again, unless that was done lately.
func (d *dates) Refresh(g cluster.GroupID, now settle.Time) {
	asked := d.groups[g].asked.Load()
	if now-settle.Time(asked) >= dateLife && d.groups[g].asked.CompareAndSwap(asked, int64(now)) {
		d.Read(g, now+d.timeout, func() {})
	}
}

// Read asks for g's date, and calls done when that has come, or cannot be had by the deadline.
func (d *dates) Read(g cluster.GroupID, deadline settle.Time, done func()) {
	slot, _ := cluster.SlotRange(g, len(d.groups))
	d.engine.Submit(slot, d.engine.Now(), nil, func(out *engine.Request) {
		body := appendNumber(append(out.Data.Body[:0], "$7\r\nENCODED\r\n$4\r\nDATE\r\n"...), int64(g))
		out.Kind, out.Deadline = settle.Read, deadline
		out.Data = engine.Job{Body: body, Words: 3, Items: 1, Caller: dateCaller{d, g, done}}
	})
}

type dateCaller struct {
	*dates
	group cluster.GroupID
	done  func()
}

// Finished implements [engine.Caller].
func (c dateCaller) Finished(report engine.Report, items []engine.Item) {
	defer c.done()
	if report.Status != outcome.Committed {
		return
	}
	if date, err := strconv.ParseInt(string(items[0].Value), 10, 64); err == nil {
		c.groups[c.group].zero.Store(date - c.engine.Now().Milliseconds())
	}
}
