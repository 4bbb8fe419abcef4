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

	// stuckBatch is how many proposals are dealt with at a time. Their messages fit in one small packet.
	stuckBatch = 8
)

// A silence is a time in which the leader could be reached, and nothing came from it through a data lane.
type silence struct {
	since   time.Duration
	resends int
}

// A purge is a run of batches, each sent when the last is answered. Its cancellations go ahead of its
// questions, so that no batch waits for a sync. If it halts, the next tick begins another from the front.
type purge struct {
	sent time.Duration
	last uint64 // the serial of its latest cancellation
	more bool   // the latest batch was full of them
}

func (ws *writes) endSilence() { ws.silence = silence{since: ws.w.Now.Running} }

// cancelStuck is called at each tick, and when its last batch has been answered.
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
	ws.sendVoids(limit)
	var question *message.Question
	for serial := ws.first; serial < ws.next; serial++ {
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
	}
	if question != nil && len(question.Subjects) > 0 {
		ws.purge.sent = ws.w.Now.Running
		ws.w.Send(v.group, ws.route, question)
	}
}

// sendVoids cancels the next few writes that have waited for limit.
// The cancellations have a stream of their own, in which nothing waits for a forward that is missing.
func (ws *writes) sendVoids(limit time.Duration) {
	voids := &message.Forward{Stream: ^ws.stream, Term: ws.term, Prev: ws.purge.last, Urgent: true}
	for serial := max(ws.first, ws.purge.last+1); serial < ws.next && len(voids.Proposals) < stuckBatch; serial++ {
		p := ws.at(serial)
		if p == nil || p.req.Kind != request.Write || p.term != ws.term {
			continue
		}
		if !p.sent || ws.w.Since(p.arrived) < limit {
			break // the leader would take none for a write that had been passed over
		}
		voids.Proposals = append(voids.Proposals, message.Proposal{Serial: serial, ID: p.req.ID, Write: command.NewVoid(outcome.Cancelled), Since: p.req.Since})
		ws.purge.last = serial
	}
	ws.purge.more = len(voids.Proposals) == stuckBatch
	if len(voids.Proposals) > 0 {
		ws.w.Mark("write.stuck")
		ws.w.Send(ws.view.group, ws.route, voids)
	}
}
