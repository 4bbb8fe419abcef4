package fate

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/request"
)

// A group that waits keeps its writes for as long as it takes. A source whose client has gone
// can withdraw its own, to free their memory. They end as unknown, which is true of any write:
// one that has been sent may still take effect. Reads need none of this, since they are refused in time.

// withdraw has the next tick end source's requests. One pass then serves many sources.
func (ws *writes) withdraw(source int64) {
	if ws.idle() {
		return
	}
	if ws.withdrawn == nil {
		ws.withdrawn = map[int64]bool{}
	}
	ws.withdrawn[source] = true
}

// endWithdrawn ends all of each withdrawn source's requests at once, so none takes effect in place of an earlier one.
func (ws *writes) endWithdrawn() {
	if ws.withdrawn == nil {
		return
	}
	ws.giveUp(ws.waiting.RemoveSources(ws.withdrawn), func(req *request.Request, _ time.Duration) bool { return ws.withdrawn[req.Source] })
	ws.withdrawn = nil

	// The queue moves, but not because the leader answers. So a lost forward must still
	// be sent again, however young the proposal is that comes to the front.
	if ws.dropDecided() && ws.overdue(ws.w.Since(ws.sent)) {
		ws.rewind()
	}
}
