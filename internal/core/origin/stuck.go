package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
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

// A purger does that. It changes no proposal: the answers to its questions decide them.
type purger struct {
	w       *world.World
	view    *view
	stream  uint64
	held    *proposals // only read
	backlog *backlog   // only read

	silence silence
	purge   purge
}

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

func (pg *purger) endSilence() { pg.silence = silence{since: pg.w.Now.Running} }

func (pg *purger) tick(term uint64, route message.Route) {
	if pg.w.Since(pg.purge.sent) >= pg.w.Tick()/2 {
		pg.purge = purge{}
		pg.cancelStuck(term, route)
	}
}

// cancelStuck is called at each tick, and when its last batch has been answered. route leads to the leader of term.
func (pg *purger) cancelStuck(term uint64, route message.Route) {
	v := pg.view
	if v.Leader == 0 || v.Leader == pg.w.Self || pg.w.Since(v.alive) > pg.w.ElectionTimeout || pg.silence.since < v.elected {
		pg.endSilence()
	}
	limit := max(stuckTimeouts*pg.w.ElectionTimeout, leastStuck)
	switch {
	case pg.silence.resends >= stuckResends && pg.w.Since(pg.silence.since) >= limit:
	case pg.backlog.cancelling && pg.backlog.cutoff > v.elected && v.Leader != pg.w.Self: // see cancelAgeing
		limit = pg.w.Since(pg.backlog.cutoff)
	case pg.backlog.cancelling && pg.w.Since(pg.silence.since) >= max(pg.w.ElectionTimeout, leastBacklogTimeout): // a backlog is due, and has no time for relays
		limit = pg.w.Since(v.elected) - pg.w.ElectionTimeout/4
	default:
		return
	}
	pg.sendVoids(limit, term, route)
	var question *message.Question
	for serial := pg.held.first; serial < pg.held.next; serial++ {
		p := pg.held.at(serial)
		if p == nil {
			continue
		}
		if question == nil {
			question = &message.Question{Stream: pg.stream, Term: p.term, Urgent: true}
		}
		if p.term != question.Term || len(question.Subjects) == stuckBatch || pg.w.Since(p.arrived) < limit {
			break
		}
		subject := p.subject(serial)
		subject.Room = 0 // a response would be stuck in turn
		question.Subjects = append(question.Subjects, subject)
	}
	if question != nil && len(question.Subjects) > 0 {
		pg.purge.sent = pg.w.Now.Running
		pg.w.Send(v.group, route, question)
	}
}

// sendVoids cancels the next few writes that have waited for limit.
// The cancellations have a stream of their own, in which nothing waits for a forward that is missing.
func (pg *purger) sendVoids(limit time.Duration, term uint64, route message.Route) {
	voids := &message.Forward{Stream: ^pg.stream, Term: term, Prev: pg.purge.last, Urgent: true}
	for serial := max(pg.held.first, pg.purge.last+1); serial < pg.held.next && len(voids.Proposals) < stuckBatch; serial++ {
		p := pg.held.at(serial)
		if p == nil || p.req.Kind != request.Write || p.term != term {
			continue
		}
		if !p.sent || pg.w.Since(p.arrived) < limit {
			break // the leader would take none for a write that had been passed over
		}
		voids.Proposals = append(voids.Proposals, message.Proposal{Serial: serial, ID: p.req.ID, Write: command.NewVoid(outcome.Cancelled), Since: p.req.Since})
		pg.purge.last = serial
	}
	pg.purge.more = len(voids.Proposals) == stuckBatch
	if len(voids.Proposals) > 0 {
		pg.w.Mark("write.stuck")
		pg.w.Send(pg.view.group, route, voids)
	}
}
