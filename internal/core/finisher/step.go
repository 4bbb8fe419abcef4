package finisher

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A step is one write of a run, until it has committed.
type step struct {
	f     *Finisher
	term  *term
	run   *run
	part  int // or closing
	group cluster.GroupID
	write command.Write
	req   request.Request
	due   time.Duration // when to send it again
}

const closing = -1

// size is about the bytes of s, and of its run, which it may be the last to keep.
func (s *step) size() int { return 512 + 2*len(s.write) }

func (f *Finisher) start(s *step) {
	s.f, s.term = f, f.term
	f.load.add(s.group, s.size())
	f.send(s)
}

func (f *Finisher) send(s *step) {
	s.req = request.Request{Kind: request.Write, Slot: request.NoSlot, Group: s.group, Owner: s, Write: s.write, ResponseRoom: 256} // for an error
	f.submit(&s.req)
}

// Finished implements [request.Owner].
func (s *step) Finished(*request.Request) {
	f, o := s.f, s.req.Outcome
	switch {
	case s.term != f.term:
	case o.Status != outcome.Committed:
		f.w.Mark("cart.step-refused")
		s.due = f.w.Now.Running + f.w.ElectionTimeout/2
		f.refused = append(f.refused, s)
		return
	case o.Result.Kind != value.Integer:
		s.run.failed = true
		f.report(s)
	case s.part != closing:
		s.run.found[s.part] = cart.Finding(o.Result.N)
	}
	f.end(s)
}

// report tells the operator of a step that has failed, since no client gets its reply.
func (f *Finisher) report(s *step) {
	f.w.Mark("cart.step-failed")
	if f.w.Since(f.warned) >= warnEvery {
		f.warned = f.w.Now.Running
		f.w.Log.Error("a step of a cart has failed, so the cart stays unfinished and will be tried again",
			"cart", s.run.name, "list", string(f.list), "group", s.group, "error", s.req.Reply().Message(), "others", len(f.term.failed))
	}
}

// end takes a step off its run, which goes on if that ends a round of this term.
func (f *Finisher) end(s *step) {
	r, t := s.run, s.term
	f.load.add(s.group, -s.size())
	r.waiting--
	switch {
	case r.waiting > 0 || t != f.term:
	case r.failed:
		t.failed = append(t.failed, r.name)
	case s.part != closing:
		f.advance(r)
	default:
		t.forget(r.name)
		if r.retried { // so the cause may be gone
			t.retryAt = 0
		}
	}
}

// resend sends the refused steps that are due, and drops those of earlier terms.
func (f *Finisher) resend() {
	for len(f.refused) > 0 && (f.refused[0].term != f.term || f.refused[0].due <= f.w.Now.Running) {
		s := f.refused[0]
		f.refused[0], f.refused = nil, f.refused[1:]
		if s.term == f.term {
			f.send(s)
		} else {
			f.end(s)
		}
	}
}
