package origin

import (
	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// A client cancels a write because that waits too long, so the cancellation must not wait in the same queue.
// If it has no order to keep, a copy of it goes in a stream of its own, in which everything is due at once.
// The first answer counts. The copy is not sent again, since the cancellation also keeps its place.

// fastStream names that stream. It has the serials of the ordinary one.
func (ws *writes) fastStream() uint64 { return ws.stream + 1 }

// overtakeWithLast arranges that for the last proposal.
func (ws *writes) overtakeWithLast() {
	ws.overtaking = append(ws.overtaking, ws.end()-1)
}

func (ws *writes) sendOvertaking() {
	if ws.undated { // that is no queue, and the write may yet commit
		return
	}
	for rest := ws.overtaking; len(rest) > 0; {
		f := &message.Forward{Stream: ws.fastStream(), Term: ws.term}
		for ; len(rest) > 0 && len(f.Proposals) < fate.MaxMessage/overhead; rest = rest[1:] {
			if p := ws.at(rest[0]); p != nil && ws.fence(p) && !ws.unvetted(p) {
				f.Proposals = append(f.Proposals, message.Proposal{Serial: rest[0], ID: p.req.ID, Write: p.req.Write, Room: p.room, Since: p.req.Since})
				f.Due, p.everSent = rest[0], true
			}
		}
		if f.Due != 0 {
			ws.w.Mark("write.overtakes")
			ws.w.Send(ws.view.group, ws.route, f)
		}
	}
	ws.overtaking = nil
}
