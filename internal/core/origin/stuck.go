package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file gives verdicts to writes that no data lane carries to a leader who answers probes, as
// on a path that drops large packets. In the control lane the origin cancels them, and asks about them.
// It does the same for writes whose IDs would expire in the lane.
//
// The cancellation goes through the log, so it loses to any attempt that came first, from any node.
// Its own answer is not used, since only a question can tell a write from another with the same ID.

const (
	// Committing is better. So the lane, its small packets and every relay first have
	// stuckTimeouts election timeouts, at least leastStuck, and stuckResends copies that left this node.
	stuckTimeouts = 16
	leastStuck    = 3 * time.Second
	stuckResends  = 4

	// stuckBatch is how many proposals are dealt with in a tick. Their messages fit in one small packet.
	stuckBatch = 8
)

// A silence is a time in which the leader could be reached, and nothing came from it through a data lane.
type silence struct {
	since   time.Duration
	resends int
}

func (ws *writes) endSilence() { ws.silence = silence{since: ws.w.Now.Running} }

// cancelStuck is called at each tick.
func (ws *writes) cancelStuck() {
	v := ws.view
	if v.Leader == 0 || v.Leader == ws.w.Self || ws.w.Since(v.alive) > ws.w.ElectionTimeout || ws.silence.since < v.elected {
		ws.endSilence()
	}
	limit := max(stuckTimeouts*ws.w.ElectionTimeout, leastStuck)
	switch {
	case ws.silence.resends >= stuckResends && ws.w.Since(ws.silence.since) >= limit:
	case ws.cancelling && ws.cutoff > v.elected && v.Leader != ws.w.Self: // see cancelAgeing
		limit = ws.w.Since(ws.cutoff)
	case ws.cancelling && ws.w.Since(ws.silence.since) >= max(ws.w.ElectionTimeout, leastBacklogTimeout): // a backlog is due, and has no time for relays
		limit = ws.w.Since(v.elected) - ws.w.ElectionTimeout/4
	default:
		return
	}
	// The cancellations have a stream of their own, in which nothing waits for a forward that is missing.
	voids := &message.Forward{Stream: ^ws.stream, Term: ws.term, Urgent: true}
	var question *message.Question
	for serial := ws.first; serial < ws.next && len(voids.Proposals) < stuckBatch; serial++ {
		p := ws.at(serial)
		if p == nil {
			continue
		}
		if question == nil {
			question = &message.Question{Stream: ws.stream, Term: p.term, Urgent: true}
		}
		if p.term != question.Term || len(question.Subjects) == stuckBatch || ws.w.Since(p.arrived) < limit {
			break
		}
		subject := p.subject(serial)
		subject.Room = 0 // a response would be stuck in turn
		question.Subjects = append(question.Subjects, subject)
		if p.req.Kind == request.Write && p.sent {
			voids.Proposals = append(voids.Proposals, message.Proposal{Serial: serial, ID: p.req.ID, Write: command.NewVoid(outcome.Cancelled), Since: p.req.Since})
		}
	}
	if len(voids.Proposals) > 0 {
		ws.w.Mark("write.stuck")
		ws.w.Send(v.group, ws.route, voids)
	}
	if question != nil && len(question.Subjects) > 0 {
		ws.w.Send(v.group, ws.route, question)
	}
}
