package front

import (
	"bytes"
	"container/list"
	"slices"
	"strings"
	"sync"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// An Interest is a kind of subscription.
type Interest uint8

// The kinds of Interest.
const (
	InChannel Interest = iota
	InPattern
	InShardChannel
	interests
)

// Channels is a server's subscriptions. A message is a change in the feed of its channel's group, which one [listener] reads
// for all of them. See journal/361-messages-in-the-log.md.
//
// Invariants:
//  1. A subscription begins, in each of its groups, at the end of a page that was asked for after it came, and that reaches the feed's end.
//  2. From there on its inbox gets each message that it matches, in order, or else its subscriber is cut off and gets nothing more.
//  3. queued is the size of all messages that are in an inbox, each counted once, and of their places there.
type Channels struct {
	mu        sync.Mutex
	env       *Shared
	listeners map[cluster.GroupID]*listener
	named     [interests]map[string]*audience
	patterns  list.List // of those audiences, oldest first
	behind    list.List // subscribers with messages in their inboxes
	queued    int64
}

// An audience is the subscriptions with one name.
type audience struct {
	name []byte
	list.List
	listed *list.Element // in patterns
}

// A subscription is that of one connection to one name.
type subscription struct {
	owner    *subscriber
	interest Interest
	audience *audience
	place    *list.Element
	parts    []part // one for its name's group, or one for every group
}

// A part is a subscription in one group.
type part struct {
	of       *subscription
	listener *listener
	place    *list.Element // in its starting, or once it has begun in its hearing
	since    uint64        // the number of the first read that is late enough
	begun    bool
}

// A message is shared by the inboxes that it is in.
type message struct {
	channel, body []byte
	inboxes       int
}

// A delivery is a message in an inbox.
type delivery struct {
	*message
	interest Interest
	pattern  []byte
}

const (
	deliveryCost = 128 // bytes
	maxInbox     = 32 << 20
)

func (m *message) size() int64 { return int64(len(m.channel) + len(m.body)) }

func (cs *Channels) setUp(env *Shared) {
	cs.env, cs.listeners = env, map[cluster.GroupID]*listener{}
	for i := range cs.named {
		cs.named[i] = map[string]*audience{}
	}
}

// groupsOf returns the range of groups that can have a name's messages. A pattern has one if it begins with its whole tag.
func (cs *Channels) groupsOf(in Interest, name string) (first, count int) {
	if wild := strings.IndexAny(name, `*?[\`); in == InPattern && wild >= 0 {
		name = name[:wild]
		if _, tagged := cluster.Tag([]byte(name)); !tagged {
			return 0, cs.env.Groups
		}
	}
	return int(cluster.GroupOf(cluster.Slot([]byte(name)), cs.env.Groups)), 1
}

func (cs *Channels) join(owner *subscriber, in Interest, name string) *subscription {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	a := cs.named[in][name]
	if a == nil {
		a = &audience{name: []byte(name)}
		cs.named[in][name] = a
		if in == InPattern {
			a.listed = cs.patterns.PushBack(a)
		}
	}
	first, count := cs.groupsOf(in, name)
	s := &subscription{owner: owner, interest: in, audience: a, parts: make([]part, count)}
	s.place = a.PushBack(s)
	for i := range s.parts {
		s.parts[i].of = s
		cs.listenerOf(cluster.GroupID(first + i)).add(&s.parts[i])
	}
	return s
}

func (cs *Channels) leave(s *subscription) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for i := range s.parts {
		s.parts[i].listener.remove(&s.parts[i])
	}
	a := s.audience
	a.Remove(s.place)
	if a.Len() == 0 {
		delete(cs.named[s.interest], string(a.name))
	}
	if a.Len() == 0 && a.listed != nil {
		cs.patterns.Remove(a.listed)
	}
}

// gets reports whether s gets the messages of that group.
func (s *subscription) gets(g cluster.GroupID) bool {
	i := int(g) - int(s.parts[0].listener.group)
	return 0 <= i && i < len(s.parts) && s.parts[i].begun && !s.owner.cut
}

// begun returns how many of a's subscriptions have begun in all their groups.
func (a *audience) begun() (n int) {
	for e := a.Front(); e != nil; e = e.Next() {
		if !slices.ContainsFunc(e.Value.(*subscription).parts, func(p part) bool { return !p.begun }) {
			n++
		}
	}
	return n
}

// audiences calls visit with each that a message on the channel is for.
func (cs *Channels) audiences(channel []byte, sharded bool, visit func(*audience)) {
	in := InChannel
	if sharded {
		in = InShardChannel
	}
	if a := cs.named[in][string(channel)]; a != nil {
		visit(a)
	}
	for e := cs.patterns.Front(); e != nil && !sharded; e = e.Next() {
		if a := e.Value.(*audience); syntax.Match(a.name, channel) {
			visit(a)
		}
	}
}

// deliver puts a message of group g into the inboxes that it is for.
func (cs *Channels) deliver(g cluster.GroupID, c feed.Change) {
	var m *message
	cs.audiences(c.Key(), c.Kind() == feed.ShardPublished, func(a *audience) {
		for e := a.Front(); e != nil; e = e.Next() {
			s := e.Value.(*subscription)
			if !s.gets(g) {
				continue
			}
			if m == nil {
				body, _ := c.Value()
				m = &message{channel: bytes.Clone(c.Key()), body: bytes.Clone(body)}
			}
			cs.push(s.owner, delivery{m, s.interest, a.name})
		}
	})
	for cs.queued > cs.limit() {
		cs.cutOff(cs.furthestBehind())
	}
}

// limit bounds queued.
func (cs *Channels) limit() int64 { return cs.env.Budget.Total / 4 }

func (cs *Channels) push(to *subscriber, d delivery) {
	if d.inboxes == 0 {
		cs.queued += d.size()
	}
	d.inboxes++
	to.inbox, to.size, cs.queued = append(to.inbox, d), to.size+d.size()+deliveryCost, cs.queued+deliveryCost
	if len(to.inbox) == 1 {
		to.listed = cs.behind.PushBack(to)
		to.driver.Wake()
	}
	if to.size > maxInbox {
		cs.cutOff(to)
	}
}

// pop takes the first message from an inbox, which has one.
func (cs *Channels) pop(from *subscriber) delivery {
	d := from.inbox[0]
	d.inboxes--
	if d.inboxes == 0 {
		cs.queued -= d.size()
	}
	from.inbox[0], from.inbox = delivery{}, from.inbox[1:]
	from.size, cs.queued = from.size-d.size()-deliveryCost, cs.queued-deliveryCost
	if len(from.inbox) == 0 {
		from.inbox = nil
		cs.behind.Remove(from.listed)
	}
	return d
}

func (cs *Channels) furthestBehind() (s *subscriber) {
	for e := cs.behind.Front(); e != nil; e = e.Next() {
		if other := e.Value.(*subscriber); s == nil || other.size > s.size {
			s = other
		}
	}
	return s
}

// cutOff ends a connection that has missed a message, or must. Nothing else could tell its client.
func (cs *Channels) cutOff(s *subscriber) {
	for len(s.inbox) > 0 {
		cs.pop(s)
	}
	if !s.cut {
		s.cut = true
		s.driver.HangUp()
	}
}

// Receivers returns how many of the server's subscriptions a message on the channel is for.
func (cs *Channels) Receivers(channel []byte, sharded bool) (n int) {
	g := cluster.GroupOf(cluster.Slot(channel), cs.env.Groups)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.audiences(channel, sharded, func(a *audience) {
		for e := a.Front(); e != nil; e = e.Next() {
			if e.Value.(*subscription).gets(g) {
				n++
			}
		}
	})
	return n
}

// Count returns how many subscriptions with that name have begun.
func (cs *Channels) Count(in Interest, name []byte) int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if a := cs.named[in][string(name)]; a != nil {
		return a.begun()
	}
	return 0
}

// Names returns those of the subscriptions that have begun, in order.
func (cs *Channels) Names(in Interest) (names []string) {
	cs.mu.Lock()
	for name, a := range cs.named[in] {
		if a.begun() > 0 {
			names = append(names, name)
		}
	}
	cs.mu.Unlock()
	slices.Sort(names)
	return names
}
