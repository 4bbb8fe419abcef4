package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file keeps a burst of large writes out of the lanes, where all else would wait behind it.
//
// Credit cannot: each group's lets one write of any size go, and a node has many groups. So a
// large write waits at its origin while the lanes that it needs have a queue, and small ones pass it.
// See journal/bugs/N6-a-leader-deposed-for-its-backlog.md.

// seniority is how long a write must wait, for each unit by which the queue may be longer. That favours the oldest, in any group.
const seniority = 128

func large(req *request.Request) bool { return len(req.Write) >= fate.LargeForward }

func (q *roomQueue) countLarge(req *request.Request, n int32) {
	if large(req) && q.w.LargeWrites != nil {
		q.w.LargeWrites.Add(n)
	}
}

// waitsForLanes reports whether req is large, and would only lengthen a queue. One at a time may go anyway, or small writes could keep all out.
func (q *roomQueue) waitsForLanes(req *request.Request) bool {
	w, v := q.w, q.view
	if !large(req) || w.LargeWrites == nil || w.LargeWrites.Load() == 0 {
		return false
	}
	limit := max(w.ElectionTimeout, leastBacklogTimeout)/4 + w.Since(req.Came)/seniority
	switch v.Leader {
	case 0:
		return true
	case w.Self:
		// A majority is enough to commit. But the other nodes' answers would wait too, unless their lanes are narrow, and so never full.
		ready := func(m cluster.Member) bool { return !w.Health.Silent(m.Node) && !w.Queues(m.Node, limit) }
		swamped := func(m cluster.Member) bool {
			return w.Health.QueueTime(m.Node) > limit+w.ElectionTimeout+w.Health.Lag(m.Node)
		}
		return v.Members.Count(ready) < v.Members.Majority() || v.Members.Count(swamped) > 0
	}
	hop := firstHop(v.route())
	return w.WaitsItsTurn(hop, req.Came, w.Queues(hop, limit))
}

// WaitsForLanes reports whether Flush should soon be called again, since a lane gives no notice when it has room.
func (t *Tracker) WaitsForLanes() bool { return t.view.Leader != 0 && t.writes.room.largeIsNext() }

func (q *roomQueue) largeIsNext() bool { return len(q.waiting) > 0 && large(q.waiting[0]) }

func (q *roomQueue) waitedForLanes() time.Duration {
	if !q.largeIsNext() {
		return 0
	}
	return q.w.Since(q.waiting[0].Came)
}
