package front

import (
	"container/list"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// lines is a server's waiters, by the keys that they wait on. However many wait in a group, one lookout reads its feed.
// To rouse a waiter is only to make it look again, so doing that needlessly is safe.
//
// Invariants:
//  1. A group with a parked waiter has a lookout that runs.
//  2. After a change to a key, each of its lines is roused: all of the line without a name, and of any other
//     the first that is sure to look, with those before it.
//  3. When one of those leaves such a line, it is roused again.
type lines struct {
	mu       sync.Mutex
	env      *Shared
	lookouts map[cluster.GroupID]*lookout
}

// A place is a waiter's part in that.
type place struct {
	owner    request.Owner // is told when it is roused while parked
	group    cluster.GroupID
	in       []spot
	parked   bool
	roused   bool // since it was last parked
	mayStall bool // its owner may be slow to hear of that
}

// A spot is a place in the line of one key.
type spot struct {
	*list.Element
	line  *line
	topic *topic
}

type line struct {
	name string
	list.List
}

// A topic is a key that is waited on.
type topic struct {
	key, tag string
	lines    []*line
	since    uint64 // the number of the first read of the feed that covers it
	listed   *list.Element
}

// A lookout follows one group's feed.
type lookout struct {
	all     *lines
	byKey   map[string]*topic
	topics  list.List      // oldest first
	tags    map[string]int // how many topics have each
	running bool

	reads   uint64 // that it has begun
	cursor  feed.Position
	pause   time.Duration
	request request.Request
}

// The pause between two reads of a feed doubles while none of the keys changes.
const (
	leastPause = time.Millisecond
	mostPause  = 16 * time.Millisecond
)

func (ls *lines) join(pl *place, keys iter.Seq[[]byte], name string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.lookouts[pl.group]
	if l == nil {
		l = &lookout{all: ls, byKey: map[string]*topic{}, tags: map[string]int{}, request: request.Request{Group: pl.group}}
		ls.lookouts[pl.group] = l
	}
	for key := range keys {
		t := l.topic(key)
		i := slices.IndexFunc(t.lines, func(ln *line) bool { return ln.name == name })
		if i < 0 {
			i, t.lines = len(t.lines), append(t.lines, &line{name: name})
		}
		pl.in = append(pl.in, spot{t.lines[i].PushBack(pl), t.lines[i], t})
	}
}

func (l *lookout) topic(key []byte) *topic {
	t := l.byKey[string(key)]
	if t == nil {
		tag, _ := cluster.Tag(key)
		t = &topic{key: string(key), tag: string(tag), since: l.reads + 1}
		t.listed, l.byKey[t.key] = l.topics.PushBack(t), t
		l.tags[t.tag]++
	}
	return t
}

func (ls *lines) leave(pl *place) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, s := range pl.in {
		wasFirst := s.isAtFront()
		s.line.Remove(s.Element)
		switch {
		case s.line.Len() == 0:
			ls.lookouts[pl.group].drop(s.topic, s.line)
		case wasFirst && s.line.name != "":
			s.line.rouse()
		}
	}
}

// isAtFront reports whether none is before s that is sure to look.
func (s spot) isAtFront() bool {
	e := s.Prev()
	for e != nil && e.Value.(*place).mayStall {
		e = e.Prev()
	}
	return e == nil
}

func (l *lookout) drop(t *topic, empty *line) {
	t.lines = slices.DeleteFunc(t.lines, func(ln *line) bool { return ln == empty })
	if len(t.lines) > 0 {
		return
	}
	l.topics.Remove(t.listed)
	delete(l.byKey, t.key)
	l.tags[t.tag]--
	if l.tags[t.tag] == 0 {
		delete(l.tags, t.tag)
	}
}

// park has pl's owner told once it is roused, which may have happened.
func (ls *lines) park(pl *place, mayStall bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	couldStall := pl.mayStall
	pl.parked, pl.mayStall = true, mayStall
	if pl.roused {
		pl.rouse()
		if mayStall && !couldStall { // it has stood for those behind it
			for _, s := range pl.in {
				s.line.rouse()
			}
		}
	}
	if l := ls.lookouts[pl.group]; !l.running {
		l.running, l.cursor, l.pause = true, feed.Now, leastPause
		ls.env.After(0, l.read)
	}
}

// stall is told that pl's owner may have become slow. If it has been roused, it has stood for those behind it.
func (ls *lines) stall(pl *place) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	stood := !pl.parked && !pl.mayStall
	pl.mayStall = true
	for _, s := range pl.in {
		if stood && s.line.name != "" && s.isAtFront() {
			s.line.rouse()
		}
	}
}

func (ls *lines) rouse(pl *place) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	pl.rouse()
}

func (pl *place) rouse() {
	pl.roused = !pl.parked
	if pl.parked {
		pl.parked = false
		pl.owner.Finished(nil)
	}
}

func (ln *line) rouse() {
	for e := ln.Front(); e != nil; e = e.Next() {
		pl := e.Value.(*place)
		pl.rouse()
		if ln.name != "" && !pl.mayStall {
			return
		}
	}
}

func (t *topic) rouse() {
	for _, ln := range t.lines {
		ln.rouse()
	}
}

// read asks for the next page of the feed, unless nothing is waited on. While the keys have one tag, it asks only for that.
func (l *lookout) read() {
	l.all.mu.Lock()
	oldest := l.topics.Front()
	if oldest == nil {
		l.running, l.request.Items = false, nil
		l.all.mu.Unlock()
		return
	}
	l.reads++
	page := command.Page{Tag: []byte(oldest.Value.(*topic).tag), WholeGroup: len(l.tags) > 1, KeysOnly: true, Count: 1 << 13, Cursor: l.cursor.Index, Skip: l.cursor.Skip}
	l.all.mu.Unlock()

	r := &l.request
	*r = request.Request{Kind: request.Read, Group: r.Group, Slot: NoSlot, Owner: l, Query: command.NewPage(r.Query, command.Changes, page), Items: r.Items[:0]}
	r.Query.SetLimit(command.PageBytes)
	l.all.env.cluster.Submit([]*request.Request{r})
}

// Finished implements [request.Owner].
func (l *lookout) Finished(*request.Request) { l.all.env.After(0, l.take) }

// take rouses those whose keys have changed, or may have done so where the lookout could not see.
func (l *lookout) take() {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	var page feed.Page
	if r := &l.request; !r.Refused && len(r.Items) > 0 {
		page = r.Items.First().Value
	}
	followed := page.Valid() && page.Status() <= feed.Partial
	l.rouseUnseen(followed && l.cursor == feed.Now || l.all.env.Stopping.Load())
	if !followed {
		l.cursor = feed.Now
		l.all.env.After(mostPause, l.read)
		return
	}
	l.cursor, l.pause = page.Next(), min(2*l.pause, mostPause)
	for change := range page.Changes().All() {
		if t := l.byKey[string(change.Key())]; t != nil {
			t.rouse()
			l.pause = leastPause
		}
	}
	if page.Status() == feed.Partial {
		l.pause = leastPause
	}
	l.all.env.After(l.pause, l.read)
}

// rouseUnseen rouses all topics, or those that the latest read was the first to cover.
func (l *lookout) rouseUnseen(all bool) {
	for e := l.topics.Back(); e != nil; e = e.Prev() {
		switch t := e.Value.(*topic); {
		case all || t.since == l.reads:
			t.rouse()
		case t.since < l.reads:
			return
		}
	}
}
