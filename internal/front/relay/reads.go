package relay

import (
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// joinReads returns one read for the keys of several: first those whose values are wanted, and then
// the others. It sees one instant, so no read shows an older state than the one before it.
func joinReads(reads []*request.Request) *request.Request {
	all, size := 0, 0
	for _, r := range reads {
		values, _ := countKeys(r.Query)
		all, size = all+values, size+len(r.Query)
	}
	q := command.NewMixed(make([]byte, 0, size), all)
	for _, values := range [...]bool{true, false} {
		for _, r := range reads {
			i := 0
			for key := range r.Query.Keys() {
				if r.Query.WantsValue(i) == values {
					q = q.With(key)
				}
				i++
			}
		}
	}
	return &request.Request{Kind: request.Read, Query: q}
}

func countKeys(q command.Query) (values, facts int) {
	for range q.Keys() {
		if q.WantsValue(values + facts) {
			values++
		} else {
			facts++
		}
	}
	return values, facts
}

// endReads shares out the answer to [joinReads].
func (b *Batch) endReads(report Report, items []byte) {
	served := report.Status == outcome.Committed
	if served && len(items) == 0 { // together they are too large
		b.line.done(0)
		return
	}
	all := 0
	for _, r := range b.reqs {
		values, _ := countKeys(r.Query)
		all += values
	}
	valueItems, factItems := command.Items(items).Cut(all)
	for _, r := range b.reqs {
		var first, second command.Items
		values, facts := countKeys(r.Query)
		first, valueItems = valueItems.Cut(values)
		second, factItems = factItems.Cut(facts)
		b.finishRead(r, served, first, second)
	}
	b.line.done(len(b.reqs))
}

func isEvaluated(r *request.Request) bool { return r.Query.Kind() == command.Evaluated }

// isJoined reports whether r is a transaction's reads, which cannot be joined with others again.
func isJoined(r *request.Request) bool {
	return isEvaluated(r) && r.Query.Call().Number() == syntax.Joined.Number
}

// joinEvaluated is [joinReads] for reads of which some are in the general form.
func joinEvaluated(reads []*request.Request) *request.Request {
	queries := make([]command.Query, len(reads))
	for i, r := range reads {
		queries[i] = r.Query
	}
	return &request.Request{Kind: request.Read, Query: syntax.Join(queries)}
}

// endEvaluated shares out the answer to that, which may cover only the first reads. If there
// is none, as below the level of [syntax.Joined], the first read goes alone and gets its own answer.
func (b *Batch) endEvaluated(report Report, items []byte) {
	var reply value.Value
	if report.Status == outcome.Committed && len(items) > 0 {
		reply = syntax.Joined.Reply(items)
	}
	n := 0
	for e := range reply.Elements() {
		if reply.Kind != value.Array || n == len(b.reqs) {
			break
		}
		b.finishRead(b.reqs[n], true, e.Body)
		n++
	}
	b.line.done(n)
}

// A splitRead owns a read for each slot of one that names several.
type splitRead struct {
	whole *request.Request
	parts map[int]*request.Request // by slot

	mu      sync.Mutex
	left    int
	size    int // of the parts' items, which are dropped once it is over the whole's limit
	refused bool
}

// split returns the reads whose answers will finish whole, which wants values for all of its keys or for none.
func split(whole *request.Request, groups int) (parts []*request.Request) {
	s := &splitRead{whole: whole, parts: map[int]*request.Request{}}
	for key := range whole.Query.Keys() {
		slot := cluster.Slot(key)
		part := s.parts[slot]
		if part == nil {
			part = &request.Request{
				Kind: request.Read, Group: cluster.GroupOf(slot, groups), Slot: int16(slot), Source: whole.Source, Waited: whole.Waited, Owner: s,
				Query: command.NewQuery(nil, whole.Query.Kind()),
			}
			part.Query.SetLimit(whole.Query.Limit())
			s.parts[slot], parts = part, append(parts, part)
		}
		part.Query = part.Query.With(key)
	}
	s.left = len(parts)
	return parts
}

// Finished implements [request.Owner].
func (s *splitRead) Finished(part *request.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	whole, limit := s.whole, s.whole.Query.Limit()
	s.left, s.size, s.refused = s.left-1, s.size+len(part.Items), s.refused || part.Refused
	if len(part.Items) == 0 || s.size > limit {
		s.size, part.Items = limit+1, nil
	}
	if s.left > 0 {
		return
	}
	whole.Refused = s.refused
	if s.size <= limit {
		whole.Items = slices.Grow(whole.Items[:0], s.size)
		for key := range whole.Query.Keys() {
			var item command.Items
			from := s.parts[cluster.Slot(key)]
			item, from.Items = from.Items.Cut(1)
			whole.Items = append(whole.Items, item...)
		}
	}
	whole.Owner.Finished(whole)
}
