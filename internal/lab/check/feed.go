package check

import (
	"slices"
	"sort"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A feedChange is a change that the feed has given.
type feedChange struct {
	kind, key string
	value     history.Item
	version   int64
}

// An expected is a change that a write calls for.
type expected struct {
	by      *event
	key     string
	removes bool   // which is no change if the key is absent
	value   string // otherwise
	creates bool   // the write found the key absent
	interim bool   // the write changes the key again, so the value is not known, and the feed may leave it out
}

// judgeFeed follows each reader from page to page. Readers that stand at one cursor are interchangeable.
func (w *witness) judgeFeed() {
	type place struct{ tag, cursor string }
	waiting, byTag := map[place][]*feedReader{}, map[string][]expected{}
	bounds := w.bounds()
	for _, page := range w.pages {
		if len(page.Args) != 3 || len(page.Result)%history.ChangeItems != 1 {
			w.fail(Record, "%v:\n%v", errResult, page)
			continue
		}
		at := place{tagOf(page.Args[1]), page.Args[2]}
		var r *feedReader
		switch {
		case at.cursor == history.FeedStart:
			if byTag[at.tag] == nil {
				byTag[at.tag] = w.expectedOf(at.tag)
			}
			r = newFeedReader(w, byTag[at.tag], bounds(w.span(page)))
		case len(waiting[at]) == 0:
			w.fail(Record, "no earlier page gave this cursor:\n%v", page)
			continue
		default:
			r, waiting[at] = waiting[at][0], waiting[at][1:]
		}
		r.takePage(page)
		at.cursor = page.Result[0].Text
		waiting[at] = append(waiting[at], r)
	}
}

// knows reports whether the witness has the whole story of a key.
func (w *witness) knows(key int) bool { return w.placed[key] && !w.broken[key] }

// expectedOf returns the changes to a tag's known keys, in the order of the log.
func (w *witness) expectedOf(tag string) (all []expected) {
	for _, e := range w.writes {
		for i, u := range e.updates {
			key := e.keys[u.key]
			if !w.knows(key) || tagOf(w.keys[key]) != tag {
				continue
			}
			sameKey := func(other update) bool { return other.key == u.key }
			foundAbsent := e.least == len(e.tests) && slices.Contains(e.tests, test{key: u.key, kind: isAbsent})
			all = append(all, expected{
				by: e, key: w.keys[key], removes: u.kind == remove, value: w.cellAt(key, e.cut).value,
				creates: foundAbsent && !slices.ContainsFunc(e.updates[:i], sameKey), interim: slices.ContainsFunc(e.updates[i+1:], sameKey),
			})
		}
	}
	return all
}

func (w *witness) cellAt(key, cut int) cell { return w.timelines[key][w.timelines[key].at(cut)].cell }

// A feedReader compares what one reader was given with what the writes call for. Changes carry no
// positions, and values may repeat, so it keeps every place that explains the changes so far.
// Of a key with a write that has no position, it judges only the versions.
type feedReader struct {
	w        *witness
	expected []expected
	places   []int                 // each is how many of expected lie behind the reader, in order; none after a violation
	latest   map[string]feedChange // by key
}

func newFeedReader(w *witness, all []expected, start window) *feedReader {
	r := &feedReader{w: w, expected: all, latest: map[string]feedChange{}}
	for cut := start.lo; cut <= start.hi; cut++ {
		r.places = append(r.places, sort.Search(len(all), func(i int) bool { return all[i].by.cut > cut }))
	}
	r.places = slices.Compact(r.places)
	return r
}

func (r *feedReader) takePage(page *history.Op) {
	at := r.w.span(page)
	for it := range slices.Chunk(page.Result[1:], history.ChangeItems) {
		c := feedChange{it[0].Text, it[1].Text, it[2], it[3].Int}
		key, written := r.w.numbers[c.key]
		switch {
		case !r.followsLatest(c):
			r.fail(page, "a change is repeated, or its version does not follow its key's last", it)
		case !written && !r.w.isPool(c.key) && !r.w.isCollection(c.key):
			r.fail(page, "a change is of a key that nobody wrote", it)
		case written && r.w.knows(key):
			r.w.saw(Feed, 1)
			if places := r.placesAfter(c, key, at); places != nil {
				r.places = places
			} else {
				r.fail(page, "a change is not the next one: there is a gap, a repeat or an invention", it)
			}
		}
		r.latest[c.key] = c
	}
	if page.Final && len(page.Result) == 1 && !r.hasAll(at) {
		r.fail(page, "the feed ends without a change, or an expiry", nil)
	}
}

// fail reports a reader's first violation.
func (r *feedReader) fail(page *history.Op, why string, change []history.Item) {
	if len(r.places) == 0 {
		return
	}
	next := "none"
	if i := r.nextRequired(r.places[0]); i < len(r.expected) {
		next = r.expected[i].by.String()
	}
	r.w.fail(Feed, "%s: %v\n%v\nthe next write: %s", why, change, page, next)
	r.places = nil
}

func (r *feedReader) followsLatest(c feedChange) bool {
	last, seen := r.latest[c.key]
	if c.kind == "set" {
		return c.version > last.version
	}
	return !seen || last.kind == "set" && c.version == last.version
}

func (r *feedReader) showsPresent(key string) bool { return r.latest[key].kind == "set" }

// nextRequired returns the first of the expected changes after a place that the feed cannot leave out.
func (r *feedReader) nextRequired(place int) int {
	for i, x := range r.expected[place:] {
		if !x.interim && (!x.removes || r.showsPresent(x.key)) {
			return place + i
		}
	}
	return len(r.expected)
}

// placesAfter returns where the reader can be once it has been given c.
func (r *feedReader) placesAfter(c feedChange, key int, at span) (places []int) {
	for _, place := range r.places {
		if c.kind == "expired" && place > 0 && r.w.cellAt(key, r.expected[place-1].by.cut).mayExpire(at) {
			places = append(places, place)
		}
		for i, x := range r.expected[place:min(r.nextRequired(place)+1, len(r.expected))] {
			if x.key == c.key && x.by.call <= at.ret && r.matches(x, c) {
				places = append(places, place+i+1)
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func (r *feedReader) matches(x expected, c feedChange) bool {
	switch {
	case x.removes:
		return c.kind == "del" && !x.creates
	case x.creates && r.showsPresent(x.key):
		return false
	}
	return c.kind == "set" && (x.interim || c.value.Type == history.BulkType && c.value.Text == x.value)
}

// hasAll reports whether the reader has been given every change that was due when it read.
func (r *feedReader) hasAll(at span) bool {
	for name := range r.latest {
		key, written := r.w.numbers[name]
		if written && r.w.knows(key) && r.showsPresent(name) {
			if c := r.w.latest(key); !c.present || c.overdue(at) {
				return false
			}
		}
	}
	return slices.ContainsFunc(r.places, func(place int) bool { return r.nextRequired(place) == len(r.expected) })
}

func (s *slot) isPool(key string) bool {
	return slices.ContainsFunc(s.poolEvents, func(e *event) bool {
		return slices.ContainsFunc(e.pools, func(step poolStep) bool { return step.pool == key })
	})
}
