package chaos

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A rawBuyer talks to any node, leader or not, in every form that the contract
// allows. It settles each request before it begins another.
type rawBuyer struct {
	*buyer
	conns []*conn
	home  int

	term    uint64 // of termTag's group, as last heard; it may well be stale
	termTag tag

	memory   *history.Op // a settled request, to be asked about long afterwards
	recallAt time.Time
}

func newRawBuyer(b *buyer) *rawBuyer {
	// One buyer in a section outwaits any fault, and so hears what a node says
	// when it wakes up. The others go elsewhere, and race their own attempts.
	timeout := 4 * b.cluster.Config().ElectionTimeout
	if b.number == 0 {
		timeout *= 4
	}
	r := &rawBuyer{buyer: b, conns: b.connsToAll(timeout)}
	r.move()
	return r
}

// move goes to another node.
func (r *rawBuyer) move() *conn {
	r.home = (r.home + 1 + r.IntN(len(r.conns)-1)) % len(r.conns)
	return r.conns[r.home]
}

func (r *rawBuyer) act() {
	if r.IntN(50) == 0 {
		r.move()
	}
	if r.memory != nil && time.Now().After(r.recallAt) {
		r.recall()
	}
	switch n := r.IntN(1000); {
	case n < 3:
		op := r.request(r.section.write(r.buyer))
		r.conns[r.home].abandon(op)
		r.settle(op)
	case n < 15:
		r.twice()
	case n < 16:
		r.untimely()
	}
	r.pipeline()
}

func (r *rawBuyer) pipeline() {
	ops := make([]*history.Op, 1+r.IntN(longestBatch))
	for i := range ops {
		if args, write := r.next(); write && (!r.section.plain || r.IntN(2) == 0) {
			ops[i] = r.request(args)
		} else {
			ops[i] = &history.Op{Args: args}
		}
	}
	if !r.conns[r.home].exchange(ops...) {
		r.move()
	}
	for _, op := range ops {
		if op.Answer == history.Served {
			r.learn(op.Args, op.Result)
		} else if op.Form == history.Plain && !op.IsRead() && op.Answer != history.Committed {
			r.section.retire(r.tag)
		}
	}
	for _, op := range ops {
		if op.Form != history.Plain {
			r.settle(op)
		}
	}
}

// request wraps a write in one of the forms of REQ, under a new ID.
func (r *rawBuyer) request(args []string) *history.Op {
	op := &history.Op{Form: history.FailFast, ID: history.ID(client.NewID()), Args: args}
	switch r.IntN(3) {
	case 0:
		op.Form = history.Resendable
	case 1:
		if r.termTag != r.tag || r.term == 0 {
			r.term, r.termTag = r.conns[r.home].locate(r.tag.counter()), r.tag
		}
		op.Term = r.term
	}
	return op
}

// settle follows an attempt up until its request has a definite outcome. Half
// of the requests that were not applied are sent again under their IDs.
func (r *rawBuyer) settle(first *history.Op) {
	op := first
	for fence := first.Term; !decided(op) && r.ctx.Err() == nil; {
		if op != first {
			sleep.For(r.ctx, between(r.Rand, 0, 2*beat))
		}
		op = r.followUp(first, fence)
		if op.Form == history.Resendable {
			fence = 0
		}
		r.move().exchange(op)
	}
	if op.Answer == history.NotApplied {
		r.term = 0
	}
	if op.Answer == history.NotApplied && r.IntN(2) == 0 {
		again := r.request(first.Args)
		again.ID = first.ID
		r.conns[r.home].exchange(again)
		r.settle(again)
	} else if decided(op) && (r.memory == nil || op != first && r.IntN(2) == 0) {
		r.memory = &history.Op{ID: first.ID, Args: first.Args, Answer: op.Answer, Position: op.Position}
		r.recallAt = time.Now().Add(between(r.Rand, 0, retention/4))
	}
}

// followUp asks about a request, cancels it or sends it again. FATE speaks for
// all its attempts only if they are fenced.
func (r *rawBuyer) followUp(of *history.Op, fence uint64) *history.Op {
	key := []string{keyOf(of.Args)}
	switch n := r.IntN(4); {
	case n < 2 && fence != 0:
		return &history.Op{Form: history.Fate, ID: of.ID, Term: fence, Args: key}
	case n%2 == 0:
		return &history.Op{Form: history.Cancel, ID: of.ID, Args: key}
	}
	return &history.Op{Form: history.Resendable, ID: of.ID, Args: of.Args}
}

func keyOf(args []string) string {
	if history.OnCollections(args[0]) {
		return family.KeyOf(args)
	}
	if history.HasParts(args[0]) {
		args = args[1:]
	}
	if args[0] == "TXN" || args[0] == "MSETEX" {
		return args[2]
	}
	return args[1]
}

// twice sends one request to two nodes at once, or races it with its CANCEL.
func (r *rawBuyer) twice() {
	op := &history.Op{Form: history.Resendable, ID: history.ID(client.NewID()), Args: r.section.write(r.buyer)}
	rival := r.followUp(op, 0)
	here := r.conns[r.home]
	there := r.move()
	var both sync.WaitGroup
	both.Go(func() { there.exchange(rival) })
	here.exchange(op)
	both.Wait()
	r.settle(op)
}

// recall asks about a request that was settled some faults ago.
func (r *rawBuyer) recall() {
	m := r.memory
	r.memory = nil
	op := &history.Op{Form: history.Cancel, ID: m.ID, Args: []string{keyOf(m.Args)}}
	if m.Answer == history.Committed {
		op = r.followUp(m, m.Position.Term)
		if r.IntN(4) == 0 {
			op = &history.Op{Form: history.Resendable, ID: m.ID, Args: []string{"SET", keyOf(m.Args), r.value()}}
		}
	}
	r.conns[r.home].exchange(op)
}

// untimely uses an ID that is dated an hour ago, or an hour from now.
func (r *rawBuyer) untimely() {
	op := r.request(r.section.write(r.buyer))
	date := time.Now().Add(time.Duration(2*r.IntN(2)-1) * time.Hour)
	binary.BigEndian.PutUint64(op.ID[:], uint64(date.UnixMilli())<<16|uint64(binary.BigEndian.Uint16(op.ID[6:])))
	if r.IntN(2) == 0 {
		op = r.followUp(op, op.Term)
	}
	r.conns[r.home].exchange(op)
}
