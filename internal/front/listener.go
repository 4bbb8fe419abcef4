package front

import (
	"cmp"
	"container/list"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A listener reads the messages in one group's feed, for as long as a subscription has a part in that group.
// Unlike a [lookout] it may skip nothing, so it keeps its cursor while the group does not answer.
type listener struct {
	all               *Channels
	group             cluster.GroupID
	starting, hearing list.List // of parts, oldest first
	running           bool

	reads    uint64 // that it has begun
	cursor   feed.Position
	large    bool // the next message does not fit a usual page
	pause    time.Duration
	fetching time.Duration // since when the replica has lacked the messages at the cursor, or 0
	request  request.Request
}

// FetchTimeout is how long a reader of the feed waits for a replica to get older changes. A member that may have them can be down for good.
const FetchTimeout = 5 * time.Second

func (cs *Channels) listenerOf(g cluster.GroupID) *listener {
	if cs.listeners[g] == nil {
		cs.listeners[g] = &listener{all: cs, group: g}
	}
	return cs.listeners[g]
}

func (l *listener) add(p *part) {
	p.listener, p.since, p.place = l, l.reads+1, l.starting.PushBack(p)
	p.of.owner.starting++
	if !l.running {
		l.running = true
		l.all.env.After(0, l.read)
	}
}

func (l *listener) remove(p *part) {
	if p.begun {
		l.hearing.Remove(p.place)
	} else {
		l.starting.Remove(p.place)
		p.of.owner.starting--
	}
}

func (l *listener) read() {
	l.all.mu.Lock()
	if l.starting.Len()+l.hearing.Len() == 0 {
		l.running, l.request.Items = false, nil
		l.all.mu.Unlock()
		return
	}
	if l.hearing.Len() == 0 {
		l.cursor = feed.Now
	}
	l.reads++
	page := command.Page{WholeGroup: true, Messages: true, Count: 1 << 13, Cursor: l.cursor.Index, Skip: l.cursor.Skip}
	l.all.mu.Unlock()

	r := &l.request
	*r = request.Request{Kind: request.Read, Group: l.group, Slot: NoSlot, Owner: l, Query: command.NewPage(r.Query, command.Changes, page), Items: r.Items[:0]}
	if !l.large {
		r.Query.SetLimit(command.PageBytes)
	}
	l.all.env.cluster.Submit([]*request.Request{r})
}

// Finished implements [request.Owner].
func (l *listener) Finished(*request.Request) { l.all.env.After(0, l.take) }

func (l *listener) take() {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	var page feed.Page
	r, wasLarge := &l.request, l.large
	if !r.Refused && len(r.Items) > 0 {
		page = r.Items.First().Value
	}
	l.large, l.pause = !r.Refused && len(r.Items) == 0, min(max(2*l.pause, leastPause), mostPause)
	lost := page.Valid() && l.isLost(page)
	switch {
	case l.large && !wasLarge:
		l.pause = 0
	case !page.Valid() || page.Status() == feed.Fetching && !lost:
		l.pause = mostPause
	case lost:
		for e := l.hearing.Front(); e != nil; e = e.Next() {
			l.all.cutOff(e.Value.(*part).of.owner)
		}
		l.cursor = feed.Now
	default:
		l.hear(page)
	}
	if wasLarge {
		r.Items = nil
	}
	l.all.env.After(l.pause, l.read)
}

// isLost is told of each page, and reports whether the messages at the cursor are not to be had.
func (l *listener) isLost(page feed.Page) bool {
	if page.Status() != feed.Fetching {
		l.fetching = 0
		return page.Status() == feed.Trimmed
	}
	now := l.all.env.Clock()
	l.fetching = cmp.Or(l.fetching, now)
	return now-l.fetching >= FetchTimeout
}

// hear delivers a page, and then begins the subscriptions that have waited for it. What a
// burst for many subscribers would add to their inboxes stays in the feed, so that those who keep up are not cut off.
func (l *listener) hear(page feed.Page) {
	l.cursor = page.Next()
	full := max(l.all.limit()/2, l.all.queued+l.all.limit()/64)
	for c := range page.Changes().All() {
		if l.all.queued > full {
			l.cursor, l.pause = c.Start(), mostPause
			return
		}
		if c.Kind().IsMessage() { // a node of the last release gives the changes to keys
			l.all.deliver(l.group, c)
			l.pause = leastPause
		}
	}
	if page.Status() == feed.Partial {
		l.pause = 0
		return
	}
	for e := l.starting.Front(); e != nil; e = l.starting.Front() {
		p := e.Value.(*part)
		l.pause = leastPause
		if p.since > l.reads {
			return
		}
		l.remove(p)
		p.begun, p.place = true, l.hearing.PushBack(p)
		if p.of.owner.starting == 0 {
			p.of.owner.driver.Wake()
		}
	}
}
