package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A finisher gives requests their outcomes, and counts those.
type finisher struct {
	w    *world.World
	view *view

	withdrawn map[int64]bool // the sources whose requests the next tick ends; mostly nil
}

func (f *finisher) answer(req *request.Request, o outcome.Outcome, arrived time.Duration) {
	f.count(req, o, arrived)
	req.Outcome, req.RetryAfter = o, f.retryAfter(o.Reason)
	finish(req)
}

func (f *finisher) refuse(req *request.Request, why outcome.Reason) {
	req.Outcome, req.RetryAfter = outcome.Refusal(why), f.retryAfter(why)
	if why == outcome.NoLeader {
		f.w.Mark("write.no-leader")
		f.view.probe()
	}
	f.w.Tally.Writes.Count(req.Outcome)
	finish(req)
}

func (f *finisher) retryAfter(why outcome.Reason) time.Duration {
	switch why {
	case outcome.NoLeader:
		return f.w.Tick() / 4
	case outcome.Overloaded:
		return f.w.Tick()
	case outcome.NoRoom:
		return time.Second // an ID that is made sooner may meet the same threshold
	}
	return 0
}
