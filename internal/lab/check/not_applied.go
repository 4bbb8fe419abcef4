package check

import "github.com/tallyhoe/verdict/internal/lab/history"

// A notAppliedWrite is a write that was said not to have been applied. Nobody may see it
// until it is sent again, which may be never.
type notAppliedWrite struct {
	*request
	args  []string
	until int64
}

// invisible looks for values that only such a write can have written. One that
// leaves no value of its own, such as a DEL or an INCR, is found by the witness.
func (s *slot) invisible(notAppliedWrites []notAppliedWrite) {
	if len(notAppliedWrites) == 0 {
		return
	}
	forbiddenValues := s.forbiddenValues(notAppliedWrites)
	computed := map[int]bool{} // keys whose values are not spelt out in commands
	for _, e := range s.events {
		for _, u := range e.updates {
			at := keyValue{e.keys[u.key], u.value}
			computed[at.key] = computed[at.key] || u.kind == add || u.kind == lengthen
			if g, ok := forbiddenValues[at]; ok && e.call < g.until {
				g.until = e.call
				forbiddenValues[at] = g
			}
		}
	}
	for _, e := range s.events {
		if e.least < len(e.tests) {
			continue
		}
		for _, t := range e.tests {
			at := keyValue{e.keys[t.key], t.value}
			if g, ok := forbiddenValues[at]; ok && t.kind == isValue && e.ret < g.until && !computed[at.key] {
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

func (s *slot) forbiddenValues(notAppliedWrites []notAppliedWrite) map[keyValue]notAppliedWrite {
	forbiddenValues := map[keyValue]notAppliedWrite{}
	for _, g := range notAppliedWrites {
		a, err := parse(g.args, nil, s.number)
		if err != nil {
			s.fail(Record, "%v:\n%v", err, g.request)
		}
		for _, u := range a.updates {
			if u.kind == put || u.kind == replace {
				forbiddenValues[keyValue{a.keys[u.key], u.value}] = g
			}
		}
	}
	return forbiddenValues
}
