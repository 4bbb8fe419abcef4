package sim

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A sequence is calls that arrive together on one connection. It does for them
// what package api does: submits them as one, and then those that were skipped.
type sequence struct {
	calls   []*call // that have yet to be submitted
	running int
	alone   bool // the first was skipped, so they go one after another

	came, cameRunning time.Duration // by the simulator's time, and the process's
}

// alternate pipelines reads and writes. Now and then a read has too little room, or
// a write races a copy of itself or its cancellation.
func (s *sim) alternate(g cluster.GroupID) {
	calls := make([]*call, 3+s.rand.IntN(6))
	for i := range calls {
		switch j := s.anyWrite(g); s.rand.IntN(4) {
		case 0:
			calls[i] = newCall(j, history.Resendable, 0)
			if s.chance(0.2) {
				s.send(s.anyNode(), newCall(j, pick(s.rand, history.Resendable, history.Cancel), 0), nil)
			}
		case 1:
			j.id = outcome.ID{}
			calls[i] = newCall(j, history.Plain, 0)
		default:
			calls[i] = newCall(s.anyRead(g), history.Plain, 0)
			if s.chance(0.1) {
				calls[i].Query.SetLimit(s.rand.IntN(32))
			}
		}
	}
	stays := s.anyStay()
	for _, c := range calls {
		c.sender.stays = stays
	}
	s.sendSequence(s.anyNode(), calls...)
}

func (s *sim) sendSequence(n *node, calls ...*call) []*call {
	conn, q := s.newConn(), &sequence{calls: calls}
	for _, c := range calls {
		c.on(conn).sequence = q
		s.address(n, c, nil)
	}
	s.after(s.clientLatency(), func() {
		for _, c := range calls {
			c.arrive()
		}
	})
	return calls
}

// submit hands the core the calls that are left. To it each is a new request, and is timed as one.
func (q *sequence) submit(p *process) {
	if q.calls == nil {
		return // with the first of them
	}
	q.came, q.cameRunning = cmp.Or(q.came, p.n.s.now), cmp.Or(q.cameRunning, p.world.Now.Running)
	for _, c := range q.calls {
		c.Queued = p.world.Now.Running - q.cameRunning
	}
	if q.alone {
		c := q.calls[0]
		c.Skipped, c.whole, c.submitted, c.running = false, nil, p.n.s.now, p.world.Now.Running
		q.calls, q.running = q.calls[1:], 1
		p.n.s.sent.note(c.Write)
		p.host.Submit(&c.Request)
		return
	}
	var parts []*request.Request
	for _, c := range q.calls {
		parts = append(parts, &c.Request)
	}
	whole := request.Sequence(parts)
	for i, c := range q.calls {
		c.Skipped, c.whole, c.part = false, whole, i
		c.submitted, c.running = p.n.s.now, p.world.Now.Running
	}
	q.calls, q.running = nil, len(parts)
	p.n.s.sent.note(whole.Write)
	for _, part := range whole.Parts { // which may be sent again by itself
		p.n.s.sent.note(part.Write)
	}
	p.host.Submit(whole)
}

// finished takes a call back from the core, and reports whether it has its answer.
func (q *sequence) finished(c *call) bool {
	if c.Skipped {
		q.alone = q.alone || c.part == 0
		q.calls = append(q.calls, c)
		if c.Kind == request.Read {
			c.Query.SetLimit(command.MaxReply)
		}
	}
	q.running--
	if q.running == 0 && len(q.calls) > 0 {
		c.node.do(func(*host.Host) { q.submit(c.node.process) })
	}
	return !c.Skipped
}

// loseTranscripts stands in for replicas that have had to forget some, which takes
// more traffic than a run has.
func (s *sim) loseTranscripts(m *message.Message) {
	if answers, ok := m.Body.(*message.Answers); ok && s.forgetting > 0 && s.chance(s.forgetting) {
		for i := range answers.List {
			answers.List[i].Transcript = nil
		}
	}
}

// nameParts gives the plain writes that a crash left unanswered the IDs that the log would know them by.
func (s *sim) nameParts() {
	for _, c := range s.calls {
		if c.whole != nil && c.Kind == request.Write && c.ID.IsZero() && !c.whole.ID.IsZero() {
			c.ID = command.PartID(c.whole.ID, c.part)
		}
	}
}
