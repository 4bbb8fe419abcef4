package judge

import (
	"fmt"
	"maps"
	"math"

	"github.com/tallyhoe/verdict/audit/record"
)

// An event is a change that the feed must give. It happened between earliest and latest.
type event struct {
	record.Change    // without a version
	cause            *write
	earliest, latest record.Time
	due              record.Time // from then on, a page that lacks it is late
}

func eventOf(w *write, key, value string) event {
	change := record.Change{Kind: "set", Key: key, Value: value}
	if value == "" {
		change.Kind = "del"
	}
	e := event{change, w, w.suspects[0].Sent, math.MaxInt64, math.MaxInt64}
	if w.answer != nil {
		e.latest = w.firstAnswer().Done
		e.due = e.latest + recoveryTime
	}
	return e
}

// holdEvents returns the changes of a seat whose holds are left to expire.
func holdEvents(holds []*hold) (events []event) {
	for _, h := range holds {
		words := h.request().Commands[0]
		expiry := event{record.Change{Kind: "expired", Key: words[1]}, nil, h.earliest - expiryEarly, math.MaxInt64, h.latest + expiryLate}
		events = append(events, eventOf(h.write, words[1], words[2]), expiry)
	}
	return events
}

// checkFeeds holds the feeds of one tag against its events. A listing may fit several
// points, since a seat can be free again, so the changes after it choose among those.
func (j *judge) checkFeeds(feeds []record.Feed, events []event) {
	for _, f := range feeds {
		starts := listedAt(f.Listing, events)
		j.expect("listing", len(starts) > 0, fmt.Sprintf("a listing fits no instant of its call: %+v", f.Listing))
		if len(starts) == 0 {
			continue
		}
		best := starts[0]
		for _, start := range starts[1:] {
			if matching(f.Pages, events[start:]) >= matching(f.Pages, events[best:]) {
				best = start
			}
		}
		j.checkPages(f, events[best:])
	}
}

// listedAt returns each number of events after which the listing can have been made.
func listedAt(listing record.Page, events []event) (starts []int) {
	listed, values := map[string]string{}, map[string]string{}
	for _, c := range listing.Changes {
		listed[c.Key] = c.Value
	}
	for i := 0; ; i++ {
		whole := i == 0 || i == len(events) || events[i].cause != events[i-1].cause
		if whole && maps.Equal(values, listed) {
			starts = append(starts, i)
		}
		if i == len(events) || events[i].earliest > listing.Done {
			return starts
		}
		e := events[i]
		if e.latest < listing.Sent {
			starts = nil
		}
		values[e.Key] = e.Value
		if e.Kind != "set" {
			delete(values, e.Key)
		}
	}
}

func (e event) is(c record.Change) bool {
	c.Version = 0
	return c == e.Change
}

// matching returns how many of the pages' changes are the first of events.
func matching(pages []record.Page, events []event) (n int) {
	for _, page := range pages {
		for _, c := range page.Changes {
			if n == len(events) || !events[n].is(c) {
				return n
			}
			n++
		}
	}
	return n
}

// checkPages checks that the feed's changes are the first of next, with the right versions.
func (j *judge) checkPages(f record.Feed, next []event) {
	versions := map[string]uint64{}
	for _, c := range f.Listing.Changes {
		versions[c.Key] = c.Version
	}
	for _, page := range f.Pages {
		for _, c := range page.Changes {
			if len(next) == 0 || !next[0].is(c) || next[0].earliest > page.Done {
				j.expect("feed", false, fmt.Sprintf("%q gave %+v at %d, where the log has %+v", page.Node, c, page.Done, next[:min(2, len(next))]))
				return
			}
			j.expect("feed", true, "")
			right := c.Kind == "set" && c.Version > versions[c.Key] || c.Kind != "set" && c.Version == versions[c.Key]
			j.expect("feed-versions", right, fmt.Sprintf("%+v follows version %d", c, versions[c.Key]))
			versions[c.Key], next = c.Version, next[1:]
		}
		if len(page.Changes) == 0 {
			current := len(next) == 0 || next[0].due > page.Sent
			j.expect("feed-keeps-up", current, fmt.Sprintf("%q gave an empty page of %s at %d, long after a change", page.Node, f.Tag, page.Sent))
		}
	}
}
