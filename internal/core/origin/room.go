package origin

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A roomQueue holds the writes that wait for room for their responses. Those that name
// megabytes fit in the window only a few at a time, and would delay all behind them by
// many rounds. Here other sources' writes pass them. A source's own stay in order.
// Large writes wait here likewise, for room in the lanes.
type roomQueue struct {
	w       *world.World
	view    *view
	backlog *backlog // only read

	named   int // bytes, by the undecided writes in the queue of proposals
	waiting []*request.Request
	sources map[int64]int // how many of those each has
}

// count adds req to the writes that take room, if n is 1. If it is -1, it takes req out.
func (q *roomQueue) count(req *request.Request, n int32) {
	if req.Kind == request.Write {
		q.named += int(n * req.ResponseRoom)
		q.countLarge(req, n)
	}
}

func (q *roomQueue) fits(req *request.Request) bool {
	due := q.backlog.cancels(req) // it is cancelled if the lanes have no room
	return (req.ResponseRoom == 0 || q.named < window) && (due || !q.waitsForLanes(req))
}

func (q *roomQueue) nextFits() bool { return len(q.waiting) > 0 && q.fits(q.waiting[0]) }

// holds reports whether req has to wait, and if so keeps it.
func (q *roomQueue) holds(req *request.Request) bool {
	mayPass := len(q.waiting) == 0 || q.sources[req.Source] == 0 && !large(req) && (req.ResponseRoom == 0 || q.largeIsNext())
	if req.Kind != request.Write || mayPass && q.fits(req) {
		return false
	}
	if len(q.waiting) == 0 {
		q.sources = map[int64]int{}
	}
	q.waiting = append(q.waiting, req)
	q.sources[req.Source]++
	return true
}

// removeIf takes out the writes for which leaves is true, and gives each to then.
func (q *roomQueue) removeIf(leaves func(*request.Request) bool, then func(*request.Request)) {
	q.waiting = slices.DeleteFunc(q.waiting, func(req *request.Request) bool {
		if !leaves(req) {
			return false
		}
		q.forget(req)
		then(req)
		return true
	})
}

// endWaitOf moves the chosen writes to the queue of proposals, with or without room. All earlier ones of their sources go too, to keep the order.
func (ws *writes) endWaitOf(chosen func(*request.Request) bool) {
	last := map[int64]*request.Request{}
	for _, req := range ws.room.waiting {
		if chosen(req) {
			last[req.Source] = req
		}
	}
	ws.room.removeIf(func(req *request.Request) bool { return last[req.Source] != nil }, func(req *request.Request) {
		if last[req.Source] == req {
			delete(last, req.Source)
		}
		ws.enqueue(req, req.Came)
	})
}

func (q *roomQueue) forget(req *request.Request) {
	q.sources[req.Source]--
	if q.sources[req.Source] == 0 {
		delete(q.sources, req.Source)
	}
}

// proposeWaiting proposes the writes for which there is room now.
func (ws *writes) proposeWaiting() {
	for q := &ws.room; q.nextFits(); {
		req := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.forget(req)
		ws.propose(req)
	}
}

// refuseWaiting refuses the FAILFAST writes that had come by t, and still wait for room.
func (ws *writes) refuseWaiting(t time.Duration) {
	overdue := func(req *request.Request) bool { return req.FailFast && req.Came <= t }
	ws.room.removeIf(overdue, func(req *request.Request) {
		why := outcome.Overloaded
		if ws.view.Leader == 0 || req.Came < ws.view.elected {
			why = outcome.NoLeader // it was an outage that kept it waiting
		}
		ws.refuse(req, why)
	})
}
