// Package finisher takes the carts that have begun to their ends. The leader of a record's group does that, by writes to the groups of the
// cart's parts, which its node forwards like any client's. Every step may be repeated or come late, so a new leader just begins again,
// and may run beside a deposed one or an old gateway. Time says only when a refused step is sent again.
package finisher

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Finisher finishes the carts of one list while its node leads that list's group.
//
//  1. In this term, each cart in the list's sorted set up to cursor has had a run.
//  2. load is the size of the runs that have steps under way, also of earlier terms. No run begins while that is over maxLoad.
type Finisher struct {
	w      *world.World
	list   cart.List
	setKey []byte
	submit func(*request.Request)
	eval   *eval.Evaluator

	term    *term // nil unless it leads
	load    int
	refused []*step // in the order in which they were
}

// A term is what a finisher knows while it leads.
type term struct {
	number  uint64
	version uint64 // of the sorted set, when that had no more carts
	cursor  uint64
	running map[string]int // runs, by cart

	// Carts that were opened below level 11 are in no sorted set, so each term also lists the tag once, a page at each tick.
	listing   uint64
	listedAll bool
	listed    time.Duration
}

const (
	maxLoad      = 16 << 20 // bytes; about 8,000 carts of three tags
	stepOverhead = 512

	batch    = 256  // carts that are taken from the sorted set at once
	pageKeys = 1024 // of the listing
)

// New returns a finisher, which shares e with the others of its goroutine. submit hands a request to the node.
// That must tell the request's owner on this goroutine, and later.
func New(w *world.World, list cart.List, e *eval.Evaluator, submit func(*request.Request)) *Finisher {
	return &Finisher{w: w, list: list, setKey: []byte(list.Unfinished()), eval: e, submit: submit}
}

// Follow is Lead for a node that does not lead the group.
func (f *Finisher) Follow() {
	if f.term != nil {
		f.term = nil
		f.resend()
	}
}

// Lead is called after whatever may have changed state, which is what the leader of the given term has applied, and at each tick.
// It reports whether it has more to do at once.
func (f *Finisher) Lead(number uint64, state *kv.State) (more bool) {
	if state.Rules().Level < cluster.CartLevel {
		return false
	}
	if f.term == nil || f.term.number != number {
		f.term = &term{number: number, running: map[string]int{}, listed: world.Never}
	}
	f.resend()
	t := f.term
	if version := state.Get(f.setKey).Version; version != t.version && f.load < maxLoad {
		carts := f.eval.UnfinishedCarts(state, f.list, t.cursor, batch)
		for _, m := range carts {
			if f.load >= maxLoad {
				return false
			}
			f.begin(state, string(m.Name))
			t.cursor = m.Order
		}
		if len(carts) == batch {
			return true
		}
		t.version = version
	}
	if !t.listedAll && f.load < maxLoad && f.w.Since(t.listed) >= f.w.Tick() {
		f.listPage(state)
	}
	return false
}

func (f *Finisher) listPage(state *kv.State) {
	t := f.term
	tag, _ := cluster.Tag([]byte(f.list))
	page := command.NewPage(nil, command.List, command.Page{Tag: tag, KeysOnly: true, Count: pageKeys, Cursor: t.listing})
	items := slices.Collect(state.List(nil, page, 0, 0).All())
	prefix := f.list.Open("")
	for _, it := range items {
		if name, open := strings.CutPrefix(string(it.Value), prefix); open && t.running[name] == 0 {
			if f.load >= maxLoad {
				return
			}
			f.w.Mark("cart.found-by-listing")
			f.begin(state, name)
		}
	}
	t.listing, t.listed = items[len(items)-2].Size, f.w.Now.Running
	t.listedAll = t.listing == 0
}

// begin starts a run, unless the seller has stored something else than a cart.
func (f *Finisher) begin(state *kv.State, name string) {
	key := state.Get([]byte(f.list.Record(name)))
	record, parts := cart.CutRecord(string(key.Value))
	r := &run{name: name, parts: parts, refund: record == cart.Refunding, doubted: key.Version <= state.ReopenedVersion()}
	if record == cart.Open || record == cart.Refunding {
		for _, p := range cart.Parse(parts) {
			r.tags = append(r.tags, p.Tag)
		}
		if r.tags == nil || !cart.ValidName(name) {
			return
		}
	}
	r.found, r.size = make([]cart.Finding, len(r.tags)), max(len(r.tags), 1)*(stepOverhead+len(parts))
	f.load += r.size
	f.term.running[name]++
	f.advance(r)
}

func (f *Finisher) advance(r *run) {
	kind, parts, result := r.next()
	r.waiting = max(len(parts), 1)
	if parts == nil {
		f.send(&step{run: r, part: closing, write: syntax.NewCartClose(f.list, r.name, result)})
	}
	for _, i := range parts {
		f.send(&step{run: r, part: i, write: syntax.NewCartStep(f.list, r.name, r.parts, kind, i, r.tags[i])})
	}
}

// A step is one write of a run, until it has committed.
type step struct {
	f     *Finisher
	term  *term
	run   *run
	part  int // or closing
	write command.Write
	req   request.Request
	due   time.Duration // when to send it again
}

const closing = -1

func (f *Finisher) send(s *step) {
	tag := string(f.list)
	if s.part != closing {
		tag = s.run.tags[s.part]
	}
	s.f, s.term = f, f.term
	s.req = request.Request{Kind: request.Write, Slot: request.NoSlot, Group: cluster.GroupOf(cluster.Slot([]byte(tag)), f.w.Groups), Owner: s, Write: s.write}
	f.submit(&s.req)
}

// Finished implements [request.Owner].
func (s *step) Finished(*request.Request) {
	f, o := s.f, s.req.Outcome
	if s.term == f.term && (o.Status != outcome.Committed || o.Result.Kind != value.Integer) {
		f.w.Mark("cart.step-refused")
		s.due = f.w.Now.Running + f.w.ElectionTimeout/2
		f.refused = append(f.refused, s)
		return
	}
	if s.part != closing {
		s.run.found[s.part] = cart.Finding(o.Result.N)
	}
	f.end(s)
}

// end takes a step off its run, which goes on if that ends a round of this term.
func (f *Finisher) end(s *step) {
	r := s.run
	r.waiting--
	switch {
	case r.waiting > 0:
	case s.term == f.term && s.part != closing:
		f.advance(r)
	default:
		f.load -= r.size
		s.term.running[r.name]--
		if s.term.running[r.name] == 0 {
			delete(s.term.running, r.name)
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
