package fate

import (
	"time"

	"github.com/tallyhoe/verdict/internal/message"
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/request"
	"github.com/tallyhoe/verdict/internal/world"
)

const (
	// window bounds the bytes that an origin has at the leader. More wait their turn.
	window = 12 << 20

	// With this many bytes undecided, a FAILFAST write is refused as overloaded.
	// The rest are bounded by their connections, which stop reading.
	maxUndecided = 16 << 20

	maxForward = 1 << 20
	overhead   = 64 // bytes charged for a proposal besides its write
)

// writes holds an origin's proposals, and its questions about other nodes'.
//
// Invariants:
//  1. queue[i] has serial first+i, and queue[0] is undecided.
//  2. Every undecided proposal before serial next has been sent, or asked about,
//     in term and along route.
//  3. A FAILFAST write is forwarded in one term only.
type writes struct {
	w      *world.World
	view   *view
	stream uint64

	queue       []proposal
	first, next uint64
	undecided   int // bytes

	term      uint64
	route     message.Route
	prev      uint64 // the last serial forwarded in term
	receipted uint64 // the last serial that the leader of term has in its log
	inFlight  int    // bytes
	undated   bool   // the next write is waiting for group time, to date its ID

	sent    time.Duration // when the leader was last reminded of queue[0], at the earliest
	retries int           // since the last answer

	forward  message.Forward
	question *message.Question
}

type proposal struct {
	req     *request.Request // nil once decided
	arrived time.Duration
	term    uint64 // the fence, once there is an attempt to ask about
	index   uint64
	sent    bool // counted in inFlight

	// withheld marks a write that was fenced to a term not yet begun. It is only
	// ever asked about, so that an answer cannot cross with the write itself.
	withheld bool
}

// once reports whether p may not be tried again in a later term.
func (p *proposal) once() bool { return p.req.FailFast || p.req.Kind == request.Fate }

func (p *proposal) size() int {
	if p.req.Kind == request.Fate {
		return overhead
	}
	return overhead + len(p.req.Write)
}

func (ws *writes) idle() bool { return len(ws.queue) == 0 }

func (ws *writes) ready() bool {
	return ws.next < ws.first+uint64(len(ws.queue)) && ws.inFlight < window && !ws.undated
}

func (ws *writes) waited() time.Duration {
	if ws.idle() {
		return 0
	}
	return ws.w.Since(ws.queue[0].arrived)
}

// at returns the undecided proposal with the given serial, or nil.
func (ws *writes) at(serial uint64) *proposal {
	if i := serial - ws.first; i < uint64(len(ws.queue)) && ws.queue[i].req != nil {
		return &ws.queue[i]
	}
	return nil
}

func (ws *writes) add(req *request.Request) {
	if why := ws.obstacle(req); why != 0 {
		req.Outcome, req.RetryAfter = outcome.Refusal(why), ws.retryAfter(why)
		if why == outcome.NoLeader {
			ws.view.probe()
		}
		ws.w.Tally.Writes.Count(req.Outcome)
		finish(req)
		return
	}
	p := proposal{req: req, arrived: ws.w.Now.Running}
	ws.queue = append(ws.queue, p)
	ws.undecided += p.size()
}

// obstacle returns the reason, if there is one, not to send a FAILFAST write at
// all. Its caller vouches that no other attempt is open, so then none ever applies.
func (ws *writes) obstacle(req *request.Request) outcome.Reason {
	var why outcome.Reason
	switch {
	case req.Kind != request.Write || !req.FailFast:
		return 0
	case ws.view.Leader == 0 || req.Term > ws.view.Term:
		why = outcome.NoLeader
	case ws.undecided > maxUndecided:
		why = outcome.Overloaded
	default:
		return 0
	}
	if !ws.view.aboveFloor(req.ID) {
		return 0 // it may be owed EXPIRED, which only a replica can tell
	}
	if why == outcome.NoLeader {
		ws.w.Mark("write.no-leader")
	}
	return why
}

func (ws *writes) retryAfter(why outcome.Reason) time.Duration {
	switch why {
	case outcome.NoLeader:
		return ws.w.Tick() / 4
	case outcome.Overloaded:
		return ws.w.Tick()
	}
	return 0
}

// flush sends the proposals that the leader has not had yet, in order.
func (ws *writes) flush() {
	if ws.view.Leader == 0 {
		return
	}
	if ws.term != ws.view.Term || ws.route != ws.view.route() {
		if ws.term != ws.view.Term {
			ws.term, ws.receipted, ws.retries = ws.view.Term, 0, 0
		}
		ws.route = ws.view.route()
		ws.rewind()
	}

	size := 0
	for ; ws.next < ws.first+uint64(len(ws.queue)) && ws.inFlight < window; ws.next++ {
		p := ws.at(ws.next)
		if p == nil {
			continue
		}
		if ws.undated = !ws.fence(p); ws.undated {
			ws.view.refresh()
			break
		}
		if p.req.Kind == request.Fate || p.withheld || p.term != ws.term || ws.next <= ws.receipted {
			ws.ask(p)
			continue
		}
		ws.forward.Proposals = append(ws.forward.Proposals, message.Proposal{Serial: ws.next, ID: p.req.ID, Write: p.req.Write})
		p.sent = true
		ws.inFlight += p.size()
		if size += p.size(); size >= maxForward {
			ws.sendForward()
			size = 0
		}
	}
	ws.sendQuestion()
	ws.sendForward()
}

// rewind arranges for every undecided proposal to be sent, or asked about, again.
func (ws *writes) rewind() {
	for i := range ws.queue {
		ws.queue[i].sent = false
	}
	ws.next, ws.prev, ws.inFlight, ws.sent = ws.first, 0, 0, ws.w.Now.Running
}

// fence gives p its ID and its term, and reports whether it could.
func (ws *writes) fence(p *proposal) bool {
	if p.req.ID.IsZero() {
		var ok bool
		if p.req.ID, ok = ws.view.mint(); !ok {
			return false
		}
	}
	switch {
	case p.req.Kind == request.Fate || p.req.FailFast && p.req.Term != 0:
		p.term, p.withheld = p.req.Term, p.withheld || p.req.Term > ws.term
	case p.term == 0:
		p.term = ws.term
	case p.term != ws.term && !p.once():
		// The old attempt may have committed; if so, the outcome table absorbs this one.
		ws.w.Mark("write.proposed-again")
		p.term, p.index = ws.term, 0
	}
	return true
}

func (ws *writes) ask(p *proposal) {
	if ws.question != nil && ws.question.Term != p.term {
		ws.sendQuestion()
	}
	if ws.question == nil {
		ws.question = &message.Question{Stream: ws.stream, Term: p.term}
	}
	s := message.Subject{Serial: ws.next, ID: p.req.ID}
	if p.req.Kind == request.Write {
		s.Hash = p.req.Write.Hash()
	}
	ws.question.Subjects = append(ws.question.Subjects, s)
}

func (ws *writes) sendQuestion() {
	if ws.question != nil {
		ws.w.Send(ws.view.group, ws.route, ws.question)
		ws.question = nil // a replica on this node keeps it
	}
}

func (ws *writes) sendForward() {
	f := &ws.forward
	if len(f.Proposals) == 0 {
		return
	}
	// Chain to the latest forwarded proposal that is still undecided. The last one
	// sent may have been abandoned, and then the leader need never see it.
	for f.Prev = ws.prev; f.Prev >= ws.first; f.Prev-- {
		if p := ws.at(f.Prev); p != nil && p.sent {
			break
		}
	}
	if f.Prev < ws.first {
		f.Prev = 0
	}
	f.Stream, f.Term, ws.prev = ws.stream, ws.term, f.Proposals[len(f.Proposals)-1].Serial
	ws.w.Send(ws.view.group, ws.route, f)
	clear(f.Proposals)
	f.Proposals = f.Proposals[:0]
}

func (ws *writes) receipt(r *message.Receipt) {
	if r.Stream != ws.stream || r.Term != ws.term {
		return
	}
	for serial := max(ws.receipted+1, ws.first); serial <= r.Serial; serial++ {
		if p := ws.at(serial); p != nil && p.term == r.Term {
			p.index = r.Index
		}
	}
	ws.receipted = max(ws.receipted, r.Serial)
}

func (ws *writes) answers(as *message.Answers) {
	if as.Stream != ws.stream {
		return
	}
	for _, a := range as.List {
		if p := ws.at(a.Serial); p != nil {
			if o, final := ws.conclude(p, as.Term, a.Outcome); final {
				ws.decide(p, o)
			}
		}
	}
	if as.Term >= ws.view.Term { // a replica that is cut off can still speak for closed terms
		ws.view.alive, ws.retries = ws.w.Now.Running, 0
	}
	ws.trim()
}

// conclude turns what a replica said about p's attempt in term into p's outcome.
func (ws *writes) conclude(p *proposal, term uint64, o outcome.Outcome) (_ outcome.Outcome, final bool) {
	switch {
	case o.Reason == outcome.TermClosed:
		ws.w.Mark("write.term-closed")
		return o, p.once()
	case o.Status == outcome.Ahead && p.req.Kind == request.Write:
		return o, term == p.term
	case o.Status != outcome.Open || p.req.Kind == request.Fate:
		return o, true
	case p.withheld:
		return outcome.Refusal(outcome.NoLeader), true
	}
	// It passed through the log and left no outcome, which only a date too far ahead does.
	return outcome.Outcome{Status: outcome.Ahead}, term == p.term
}

func (ws *writes) decide(p *proposal, o outcome.Outcome) {
	ws.count(p, o)
	req := p.req
	if ws.undecided -= p.size(); p.sent {
		ws.inFlight -= p.size()
	}
	p.req, req.Outcome, req.RetryAfter = nil, o, ws.retryAfter(o.Reason)
	finish(req)
}

func (ws *writes) trim() {
	n := 0
	for n < len(ws.queue) && ws.queue[n].req == nil {
		n++
	}
	if rest := len(ws.queue) - n; rest <= n && cap(ws.queue) <= 4096 {
		copy(ws.queue, ws.queue[n:]) // keep a small array in use
		clear(ws.queue[rest:])
		ws.queue = ws.queue[:rest]
	} else {
		ws.queue = ws.queue[n:]
	}
	ws.first += uint64(n)
	ws.next = max(ws.next, ws.first)
}

func (ws *writes) tick() {
	if ws.idle() {
		return
	}
	timeout := ws.w.ElectionTimeout
	// Two election timeouts make a node cut off. The other half covers the time
	// before probing began, and between one probe and the next.
	if cutoff := ws.w.Now.Running - 5*timeout/2; ws.view.alive <= cutoff {
		ws.abandon(cutoff)
	}
	// A forward or its answer can be lost without any change of term.
	if wait := timeout / 2 << min(ws.retries, 1); min(ws.waited(), ws.w.Since(ws.sent)) >= wait {
		ws.w.Mark("write.overdue")
		ws.retries++
		ws.rewind()
	}
}

// abandon answers unknown to the requests that had arrived by t.
func (ws *writes) abandon(t time.Duration) {
	for i := range ws.queue {
		if p := &ws.queue[i]; p.req != nil && p.arrived <= t {
			ws.w.Mark("write.unknown")
			ws.decide(p, outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff})
		}
	}
	ws.trim()
}
