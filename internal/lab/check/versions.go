package check

import (
	"cmp"
	"slices"
)

// A sighting is a version of a key, and the states that it can have been of.
type sighting struct {
	key         int
	version     int64
	first, last int // indexes in the key's timeline
	by          *event
}

// versions checks that each version of a key belongs to one state, and that a
// later state has a higher one.
func (w *witness) versions(reads []placement) {
	all := w.sightings(reads)
	slices.SortStableFunc(all, func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.version, b.version), cmp.Compare(b.first, a.first))
	})
	known := map[*state]sighting{}
	var previous sighting // with first as low as the versions so far allow
	for i, s := range all {
		switch {
		case i == 0 || previous.key != s.key:
		case previous.version == s.version:
			s.first = previous.first
		default:
			s.first = max(s.first, previous.first+1)
		}
		if s.first > s.last && !w.broken[s.key] {
			w.broken[s.key] = true
			w.fail(Versions, "the versions of %s do not rise with its writes:\n%v\n%v", w.keys[s.key], previous.by, s.by)
		} else if s.first == s.last {
			known[&w.timelines[s.key][s.first]] = s
		}
		previous = s
	}
	w.lostOnVersion(known)
}

func (w *witness) sightings(reads []placement) (all []sighting) {
	for _, r := range reads {
		key := r.keys[0]
		tl := w.timelines[key]
		s := sighting{key, r.tests[1].n, tl.at(r.lo), tl.at(r.hi), r.event}
		for s.last > s.first && !r.tests[0].mayHold(tl[s.last].cell, r.span) {
			s.last--
		}
		all = append(all, s)
	}
	for _, e := range w.writes {
		for _, t := range e.tests {
			if key := e.keys[t.key]; t.kind == isVersion && e.least == len(e.tests) {
				i := w.timelines[key].at(e.cut - 1)
				all = append(all, sighting{key, t.n, i, i, e})
			}
		}
	}
	return all
}

// lostOnVersion replays the writes that lost on a version, now that reads have
// shown what the versions were.
func (w *witness) lostOnVersion(known map[*state]sighting) {
	for _, e := range w.writes {
		if e.least == len(e.tests) || !e.has(isVersion) || w.spoilt(e) {
			continue
		}
		cells := make([]cell, len(e.keys))
		for i, key := range e.keys {
			s := &w.timelines[key][w.timelines[key].at(e.cut-1)]
			cells[i] = s.cell
			cells[i].version = known[s].version
		}
		if !w.step(cells, &e.action, e.span) {
			w.fail(Versions, "a write lost though the version was the one that it named:\n%v", e)
		}
	}
}

// absentVersions checks that no write won on an absent key's version, once the key had been written after a read gave that version.
func (w *witness) absentVersions(reads []placement) {
	type version struct {
		key int
		n   int64
	}
	earliest := map[version]placement{}
	for _, r := range reads {
		v := version{r.keys[0], r.tests[1].n}
		if other, seen := earliest[v]; !seen || r.hi < other.hi {
			earliest[v] = r
		}
	}
	for _, e := range w.writes {
		for _, t := range e.tests {
			key := e.keys[t.key]
			r, seen := earliest[version{key, t.n}]
			if t.kind != isUnmade || !seen || e.least < len(e.tests) || w.broken[key] {
				continue
			}
			tl := w.timelines[key]
			since := tl[tl.at(min(r.hi, e.cut-1))+1 : tl.at(e.cut-1)+1]
			if i := slices.IndexFunc(since, func(s state) bool { return s.present }); i >= 0 {
				w.fail(Versions, "an absent key's version held, though the key had been written since:\n%v\n%v\n%v", r.event, since[i].writer, e)
			}
		}
	}
}
