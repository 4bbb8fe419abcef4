package twin

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Subscription is one connection's messages from one tag's channel.
type Subscription struct {
	Tag, Door string
	Confirmed int64
	Messages  []Message
	Lasted    bool // it was still open well after the last write
}

// A Message is what a subscriber got, and when.
type Message struct {
	Token string
	At    int64
}

// lastMessage is published when the faults have ended.
const lastMessage = "last"

// subscribe listens to a channel, at one door after another, until it gets the last message or ctx ends.
func (l *Load) subscribe(ctx context.Context, s *shelf, restless bool) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		c := conn{addr: pick(l.doorsOf(s)...), timeout: 2 * time.Second}
		channel := s.prefix() + "news"
		if elements(c.do(pick(words("SUBSCRIBE %s", channel), words("PSUBSCRIBE %s*", channel), words("PSUBSCRIBE %sne?s", s.prefix())))) == nil {
			c.close()
			continue
		}
		sub := &Subscription{Tag: s.tag, Door: c.addr, Confirmed: now()}
		socket := c.socket
		socket.SetDeadline(time.Time{})
		if restless {
			socket.SetDeadline(time.Now().Add(rand.N(3 * time.Second)))
		}
		stop := context.AfterFunc(ctx, func() { socket.Close() })
		token := ""
		for token != lastMessage {
			message := elements(c.last(1))
			if message == nil {
				break
			}
			token, _ = message[len(message)-1].(string)
			sub.Messages = append(sub.Messages, Message{token, now()})
		}
		sub.Lasted = !stop() && !restless
		c.close()
		l.note(func(r *Record) { r.Subscriptions = append(r.Subscriptions, sub) })
		if token == lastMessage {
			return
		}
	}
}

// checkMessages checks that each subscriber got an unbroken run of the messages that committed, which lacks none that was
// sent after it had subscribed. It returns when each write's message first arrived.
func checkMessages(tag string, writes []*Call, subscriptions []*Subscription, expect Expect) map[*Call]int64 {
	var tokens []string
	var senders []*Call
	for _, w := range writes {
		for i, command := range w.Commands {
			if command[0] == "PUBLISH" && !w.hadNoEffect(w.verdict().Result) && !tooNew(elements(w.verdict().Result), i) {
				tokens, senders = append(tokens, command[2]), append(senders, w)
			}
		}
	}
	received := map[*Call]int64{}
	for _, s := range subscriptions {
		if s.Tag != tag {
			continue
		}
		next := slices.IndexFunc(senders, func(w *Call) bool { return w.Sent > s.Confirmed })
		if next < 0 {
			next = len(tokens)
		}
		if len(s.Messages) > 0 {
			if i := slices.Index(tokens[:next], s.Messages[0].Token); i >= 0 {
				next = i
			}
		}
		held := true
		for _, m := range s.Messages {
			held = next < len(tokens) && tokens[next] == m.Token
			expect("messages", held, "%s at %s: %v came where %q was due", tag, s.Door, m, tokens[next:min(next+1, len(tokens))])
			if !held {
				break
			}
			received[senders[next]] = min(m.At, cmp.Or(received[senders[next]], math.MaxInt64))
			next++
		}
		if s.Lasted && held {
			expect("messages", next == len(tokens), "%s at %s: the connection stayed open, and lacks the last %d messages", tag, s.Door, len(tokens)-next)
		}
	}
	return received
}
