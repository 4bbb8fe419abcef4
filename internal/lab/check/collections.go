package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A collectionCall is a command of package family, with its reply.
type collectionCall struct {
	args  []string
	reply family.Reply
}

// collections parses what [history.Collections] gives.
func (p *parser) collections() {
	commands := history.Queued(p.args)
	p.args, p.keyless = nil, true
	for _, args := range commands {
		if len(args) < 2 || family.Lookup(args[0]).Run == nil {
			p.err = errSyntax
			return
		}
		p.calls = append(p.calls, collectionCall{args: args})
	}
	if p.open {
		return
	}
	reply, err := family.ParseReply(p.result[0].Text)
	replies := reply.Elements
	if len(commands) == 1 {
		replies = []family.Reply{reply}
	}
	if err != nil || len(replies) != len(commands) {
		p.reject()
		return
	}
	for i := range replies {
		p.calls[i].reply = replies[i]
	}
}

// isCollection reports whether a command on collections has named key.
func (s *slot) isCollection(key string) bool {
	return slices.ContainsFunc(s.collectionEvents, func(e *event) bool { return e.names(key) })
}

func (e *event) names(key string) bool {
	return slices.ContainsFunc(e.calls, func(c collectionCall) bool { return slices.Contains(c.args[1:], key) })
}

// judgeCollections replays the writes on a slot's collections in the order of their positions, and fits the reads between
// them. Where a key may or may not have expired it follows both cases, until a reply tells them apart.
func (s *slot) judgeCollections() {
	slices.SortStableFunc(s.collectionEvents, func(a, b *event) int { return cmp.Compare(a.call, b.call) })
	j := replayJudge{slot: s, check: Collections}
	for _, e := range s.collectionEvents {
		j.add(e)
	}
	if !j.sortWrites() {
		j.undecided("a committed write on collections has no position")
		return
	}
	s.saw(Collections, len(j.writes)+len(j.reads))
	cases := []family.Model{{}}
	for cut := 0; ; cut++ {
		if e := j.placeReads(cut, func(e *event) bool { return len(s.casesAfter(cases, e)) > 0 }); e != nil {
			j.unexplained("no cut explains a read; at the last that it can have, the keys are %.2000v:\n%v", cases[0].Keys, e)
			return
		}
		if cut == len(j.writes) {
			return
		}
		next := s.casesAfter(cases, j.writes[cut])
		if len(next) == 0 {
			j.unexplained("a reply does not follow from the writes before it, which leave %.2000v:\n%v", cases[0].Keys, j.writes[cut])
			return
		}
		cases = next
	}
}

// casesAfter returns the models that e can have left, given its replies.
func (s *slot) casesAfter(cases []family.Model, e *event) (next []family.Model) {
	for _, before := range cases {
		for _, m := range expiries(before, e) {
			m.Deadline = func(ttl int64) (int64, int64) { return after(e.call-s.early, ttl), s.deadline(e.ret, ttl) }
			wrong := slices.ContainsFunc(e.calls, func(c collectionCall) bool { return !m.Do(c.args, c.reply) })
			if !wrong && !slices.ContainsFunc(next, m.Equal) {
				next = append(next, m)
			}
		}
	}
	return next
}

// expiries returns a copy of m for each set of e's keys that can have expired when e took effect.
func expiries(m family.Model, e *event) []family.Model {
	cases := []family.Model{m.Clone()}
	for _, name := range slices.Sorted(maps.Keys(m.Keys)) {
		k := m.Keys[name]
		if k.Latest == 0 || e.ret < k.Soonest || !e.names(name) {
			continue
		}
		for _, gone := range cases {
			if e.call <= k.Latest {
				cases = append(cases, gone.Clone())
			}
			delete(gone.Keys, name)
		}
	}
	return cases
}
