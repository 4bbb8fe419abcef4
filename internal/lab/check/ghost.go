package check

import "github.com/tallyhoe/verdict/internal/lab/history"

// A ghost is a write that was said not to have been applied. Nobody may see it
// until it is sent again, which may be never.
type ghost struct {
	*request
	args  []string
	until int64
}

// invisible looks for values that only a ghost can have written. A ghost that
// leaves no value of its own, such as a DEL or an INCR, is found by the witness.
func (s *slot) invisible(ghosts []ghost) {
	if len(ghosts) == 0 {
		return
	}
	haunted := s.haunted(ghosts)
	computed := map[int]bool{} // keys whose values are not spelt out in commands
	for _, e := range s.events {
		for _, u := range e.updates {
			at := keyValue{e.keys[u.key], u.value}
			computed[at.key] = computed[at.key] || u.kind == add || u.kind == lengthen
			if g, ok := haunted[at]; ok && e.call < g.until {
				g.until = e.call
				haunted[at] = g
			}
		}
	}
	for _, e := range s.events {
		if e.least < len(e.tests) {
			continue
		}
		for _, t := range e.tests {
			at := keyValue{e.keys[t.key], t.value}
			if g, ok := haunted[at]; ok && t.kind == isValue && e.ret < g.until && !computed[at.key] {
				s.fail(NotApplied, "%s was seen in %s, though its write was not applied:\n%v\nseen by %v",
					history.Quote(t.value), s.keys[at.key], g.request, e)
			}
		}
	}
}

type keyValue struct {
	key   int
	value string
}

func (s *slot) haunted(ghosts []ghost) map[keyValue]ghost {
	haunted := map[keyValue]ghost{}
	for _, g := range ghosts {
		a, err := parse(g.args, nil, s.number)
		if err != nil {
			s.fail(Record, "%v:\n%v", err, g.request)
		}
		for _, u := range a.updates {
			if u.kind == put || u.kind == replace {
				haunted[keyValue{a.keys[u.key], u.value}] = g
			}
		}
	}
	return haunted
}
