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
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A Finisher finishes the carts of one list while its node leads that list's group.
//
//  1. In this term, each cart in the list's sorted set up to cursor has had a run, or is parked or has failed.
//  2. load has the steps that are under way, also of earlier terms. No run begins without room there.
//  3. A cart that is parked, or has failed, takes no room: only its name is kept.
type Finisher struct {
	w      *world.World
	list   cart.List
	setKey []byte
	submit func(*request.Request)
	eval   *eval.Evaluator

	term    *term // nil unless it leads
	load    load
	refused []*step // in the order in which they were
	warned  time.Duration
}

// A term is what a finisher knows while it leads.
type term struct {
	number  uint64
	version uint64 // of the sorted set, when that had no more carts
	cursor  uint64
	midway  bool           // the last batch was full
	running map[string]int // runs, by cart; also those that are parked or have failed

	parked    [][]string // by the group whose load they wait for, oldest first
	allParked int

	// Carts whose runs have met an error begin again one at a time, since the step that fails may be a heavy one.
	failed  []string
	retryAt time.Duration

	// Carts that were opened below level 11 are in no sorted set, so each term also lists the tag once, a page at each tick.
	listing   uint64
	listedAll bool
	listed    time.Duration
}

const (
	batch    = 256  // carts that are taken from the sorted set at once
	pageKeys = 1024 // of the listing

	warnEvery = 10 * time.Second
)

// New returns a finisher, which shares e with the others of its goroutine. submit hands a request to the node.
// That must tell the request's owner on this goroutine, and later.
func New(w *world.World, list cart.List, e *eval.Evaluator, submit func(*request.Request)) *Finisher {
	return &Finisher{w: w, list: list, setKey: []byte(list.Unfinished()), eval: e, submit: submit, load: load{byGroup: make([]int, w.Groups)}, warned: world.Never}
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
		f.term = &term{number: number, running: map[string]int{}, parked: make([][]string, f.w.Groups), listed: world.Never}
	}
	f.resend()
	t := f.term
	if len(t.failed) > 0 && f.w.Now.Running >= t.retryAt && !f.load.isFull() {
		name := t.failed[0]
		t.failed, t.retryAt = t.failed[1:], f.w.Now.Running+f.w.ElectionTimeout/2
		f.begin(state, name, retried)
	}
	more = f.unpark(state) || f.takeNew(state)
	if !more && !t.listedAll && !f.load.isFull() && f.w.Since(t.listed) >= f.w.Tick() {
		f.listPage(state)
	}
	return more
}

// unpark begins the carts whose groups have room again.
func (f *Finisher) unpark(state *kv.State) (more bool) {
	t, left := f.term, batch
	for g := 0; g < len(t.parked) && t.allParked > 0; g++ {
		for ; len(t.parked[g]) > 0 && f.load.hasRoom(cluster.GroupID(g), fresh) && !f.load.isFull(); left-- {
			if left == 0 {
				return true
			}
			name := t.parked[g][0]
			t.parked[g], t.allParked = t.parked[g][1:], t.allParked-1
			f.begin(state, name, unparked)
		}
	}
	return false
}

// takeNew begins the carts that have joined the sorted set. A program can write any score there, so the cursor
// stays behind those that later carts will get, and starts over whenever nothing is under way.
func (f *Finisher) takeNew(state *kv.State) (more bool) {
	t, version := f.term, state.Get(f.setKey).Version
	if version == t.version || f.load.isFull() {
		return false
	}
	if len(t.running) == 0 && !t.midway {
		t.cursor = 0
	}
	newest := eval.OrderOfCart(state.Version())
	carts := f.eval.UnfinishedCarts(state, f.list, t.cursor, batch)
	for _, m := range carts {
		if f.load.isFull() {
			return false
		}
		more = m.Order <= newest
		if more {
			t.cursor = m.Order
		}
		if name := string(m.Name); more || t.running[name] == 0 {
			f.begin(state, name, fresh)
		}
	}
	t.midway = more && len(carts) == batch
	if !t.midway {
		t.version = version
	}
	return t.midway
}

func (f *Finisher) listPage(state *kv.State) {
	t := f.term
	tag, _ := cluster.Tag([]byte(f.list))
	page := command.NewPage(nil, command.List, command.Page{Tag: tag, KeysOnly: true, Count: pageKeys, Cursor: t.listing})
	items := slices.Collect(state.List(nil, page, 0, 0).All())
	prefix := f.list.Open("")
	for _, it := range items {
		if name, open := strings.CutPrefix(string(it.Value), prefix); open && t.running[name] == 0 {
			if f.load.isFull() {
				return
			}
			f.w.Mark("cart.found-by-listing")
			f.begin(state, name, fresh)
		}
	}
	t.listing, t.listed = items[len(items)-2].Size, f.w.Now.Running
	t.listedAll = t.listing == 0
}

// An origin says where a run's cart has come from. Any but a fresh one is in running already.
type origin uint8

const (
	fresh origin = iota
	unparked
	retried
)

// begin starts a run or parks its cart, unless the seller has stored something else than a cart.
func (f *Finisher) begin(state *kv.State, name string, from origin) {
	if from == fresh {
		f.term.running[name]++
	}
	key := state.Get([]byte(f.list.Record(name)))
	record, parts := cart.CutRecord(string(key.Value))
	r := &run{name: name, parts: parts, refund: record == cart.Refunding, doubted: key.Version <= state.ReopenedVersion(), retried: from == retried}
	if record == cart.Open || record == cart.Refunding {
		for _, p := range cart.Parse(parts) {
			r.tags = append(r.tags, p.Tag)
		}
		if r.tags == nil || !cart.ValidName(name) {
			f.term.forget(name)
			return
		}
	}
	for _, tag := range r.tags {
		if g := f.groupOf(tag); !f.load.hasRoom(g, from) {
			f.park(name, g)
			return
		}
	}
	r.found = make([]cart.Finding, len(r.tags))
	f.advance(r)
}

func (f *Finisher) park(name string, g cluster.GroupID) {
	f.w.Mark("cart.parked")
	f.term.parked[g], f.term.allParked = append(f.term.parked[g], name), f.term.allParked+1
}

func (t *term) forget(name string) {
	t.running[name]--
	if t.running[name] == 0 {
		delete(t.running, name)
	}
}

func (f *Finisher) groupOf(tag string) cluster.GroupID {
	return cluster.GroupOf(cluster.Slot([]byte(tag)), f.w.Groups)
}

func (f *Finisher) advance(r *run) {
	kind, parts, result := r.next()
	if parts != nil && f.load.isOverfull() {
		f.park(r.name, f.groupOf(r.tags[parts[0]]))
		return
	}
	r.waiting = max(len(parts), 1)
	if parts == nil {
		f.start(&step{run: r, part: closing, group: f.groupOf(string(f.list)), write: syntax.NewCartClose(f.list, r.name, result)})
	}
	for _, i := range parts {
		f.start(&step{run: r, part: i, group: f.groupOf(r.tags[i]), write: syntax.NewCartStep(f.list, r.name, r.parts, kind, i, r.tags[i])})
	}
}
