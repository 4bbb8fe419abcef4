package front

import (
	"container/list"
	"slices"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A subscriber is a connection's part in [Channels].
//
// Invariant: a subscription's messages come after the reply that confirms it, and before the one that ends it.
type subscriber struct {
	driver Driver

	// These belong to the pipeline.
	prefix     syntax.Prefix
	own        [interests]map[string]*subscription
	confirming bool
	taken      int // messages, from the inbox

	// The mutex of Channels guards these.
	starting int // parts that have not begun
	inbox    []delivery
	size     int64
	listed   *list.Element // while the inbox has a message
	cut      bool
}

// A subscription is charged its name twice, subscriptionCost, and partCost for each group. Those of a connection may take maxSubscribed.
const (
	subscriptionCost = 256
	partCost         = 96
	maxSubscribed    = 32 << 20
)

const errManySubscriptions syntax.Failure = "ERR too many subscriptions: those of a connection may take 32 MiB; use another connection"

var (
	subscribeWords = [interests]string{"subscribe", "psubscribe", "ssubscribe"}
	leaveWords     = [interests]string{"unsubscribe", "punsubscribe", "sunsubscribe"}
	messageWords   = [interests]string{"message", "pmessage", "smessage"}
)

// Subscribed reports whether the connection has a subscription.
func (p *Pipeline) Subscribed() bool { return p.subscribed > 0 }

func (p *Pipeline) costOfSubscription(in Interest, name string) int {
	_, groups := p.env.Channels.groupsOf(in, name)
	return subscriptionCost + 2*len(name) + partCost*groups
}

// Subscribe answers SUBSCRIBE or its like, once the subscriptions have begun. It waits for as long as their groups do.
// The connection must not be tagged, and the prefix, which goes before each name, must always be the same.
func (p *Pipeline) Subscribe(in Interest, prefix syntax.Prefix, names [][]byte) error {
	cost := 0
	for _, name := range names {
		cost += p.costOfSubscription(in, string(prefix)+string(name))
	}
	if p.subscribed+cost > maxSubscribed {
		return errManySubscriptions
	}
	p.Barrier()
	if err := p.AwaitRoom(cost, ForInput); err != nil {
		return err
	}
	if p.subscriber == nil {
		p.subscriber = &subscriber{driver: p.driver, prefix: prefix, own: [interests]map[string]*subscription{{}, {}, {}}}
	}
	s, cs := p.subscriber, &p.env.Channels
	var replies []byte
	for _, name := range names {
		if full := string(prefix) + string(name); s.own[in][full] == nil {
			s.own[in][full] = cs.join(s, in, full)
			p.chargeSubscription(p.costOfSubscription(in, full))
		}
		replies = p.appendCount(replies, subscribeWords[in], in, name)
	}
	begun := false
	s.confirming = true
	p.driver.Await(func() bool {
		cs.mu.Lock()
		begun = s.starting == 0 && !s.cut
		cs.mu.Unlock()
		return begun || p.isEnding()
	})
	s.confirming = false
	if !begun {
		p.MustEnd = true
		p.EndSubscriptions()
		return errLeftWaiting
	}
	p.Reply(func(dst []byte) []byte { return append(dst, replies...) })
	return nil
}

func (p *Pipeline) chargeSubscription(cost int) {
	p.subscribed += cost
	p.Account.Aside += int64(cost)
}

// appendCount appends a reply that says how many subscriptions there are now. The name may be nil.
func (p *Pipeline) appendCount(dst []byte, word string, in Interest, name []byte) []byte {
	dst = resp.AppendBulk(p.appendPushHead(dst, 3), word)
	if name == nil {
		dst = p.Version.AppendNull(dst)
	} else {
		dst = resp.AppendBulk(dst, name)
	}
	switch s := p.subscriber; {
	case s == nil:
		return resp.AppendInt(dst, 0)
	case in == InShardChannel:
		return resp.AppendInt(dst, int64(len(s.own[in])))
	default:
		return resp.AppendInt(dst, int64(len(s.own[InChannel])+len(s.own[InPattern])))
	}
}

func (p *Pipeline) appendPushHead(dst []byte, n int) []byte {
	if p.Version == resp.V3 {
		return resp.AppendPush(dst, n)
	}
	return resp.AppendArray(dst, n)
}

// Unsubscribe answers UNSUBSCRIBE or its like. Without names it ends all of that kind. The messages that have come are sent first.
func (p *Pipeline) Unsubscribe(in Interest, names [][]byte) {
	p.Barrier()
	s := p.subscriber
	if len(names) == 0 && s != nil {
		for _, name := range s.names(in) {
			names = append(names, []byte(name)[len(s.prefix):])
		}
	}
	var replies []byte
	for _, name := range names {
		if s != nil {
			p.unsubscribe(in, string(s.prefix)+string(name))
		}
		replies = p.appendCount(replies, leaveWords[in], in, append([]byte{}, name...))
	}
	if len(names) == 0 {
		replies = p.appendCount(nil, leaveWords[in], in, nil)
	}
	if s != nil {
		due := s.taken + s.waiting(&p.env.Channels)
		p.driver.Await(func() bool { return s.taken >= due || s.waiting(&p.env.Channels) == 0 || p.isEnding() })
		if s.taken < due {
			p.EndSubscriptions()
		}
	}
	p.Reply(func(dst []byte) []byte { return append(dst, replies...) })
}

func (s *subscriber) names(in Interest) (names []string) {
	for name := range s.own[in] {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// waiting returns how many messages the inbox has.
func (s *subscriber) waiting(cs *Channels) int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(s.inbox)
}

func (p *Pipeline) unsubscribe(in Interest, name string) {
	own := p.subscriber.own[in]
	if own[name] != nil {
		p.env.Channels.leave(own[name])
		delete(own, name)
		p.chargeSubscription(-p.costOfSubscription(in, name))
	}
}

// EndSubscriptions ends all without a reply, and drops their messages.
func (p *Pipeline) EndSubscriptions() {
	s, cs := p.subscriber, &p.env.Channels
	if s == nil {
		return
	}
	for in := range interests {
		for _, name := range s.names(in) {
			p.unsubscribe(in, name)
		}
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for len(s.inbox) > 0 {
		cs.pop(s)
	}
	p.subscriber = nil
}

// sendMessages moves messages from the inbox to the output, while the client takes that.
func (p *Pipeline) sendMessages() {
	s := p.subscriber
	for !s.confirming && !p.Broken && !p.Revoked.Load() && p.Out.Unsent() < StepOutput {
		d, ok := p.nextMessage()
		if !ok {
			return
		}
		words := [][]byte{[]byte(messageWords[d.interest]), d.pattern[len(s.prefix):], d.channel[len(s.prefix):], d.body}
		if d.interest != InPattern {
			words = slices.Delete(words, 1, 2)
		}
		dst := p.appendPushHead(p.buffer(), len(words))
		for _, word := range words {
			dst = resp.AppendBulk(dst, word)
		}
		p.Account.add(p.Out.extend(dst))
		p.Out.urgent = true
		s.taken++
	}
}

// nextMessage takes one from the inbox, if there is room for its copy.
func (p *Pipeline) nextMessage() (d delivery, ok bool) {
	s, cs := p.subscriber, &p.env.Channels
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(s.inbox) == 0 {
		return d, false
	}
	if !p.Account.Fits(int(s.inbox[0].size())+deliveryCost, ForAnswers) {
		p.env.Budget.NoteShortage()
		p.wantsRecheck = true
		return d, false
	}
	return cs.pop(s), true
}

// CountingForm is [PlainForm] for a PUBLISH, whose reply is to be that number.
func CountingForm(receivers int) Form {
	return func(dst []byte, k *Call) []byte {
		if reply := replyOf(k.Request()); reply.Won() {
			return wording.AppendInts(dst, int64(receivers))
		}
		return PlainForm(dst, k)
	}
}
