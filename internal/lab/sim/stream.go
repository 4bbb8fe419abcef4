package sim

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// playConnections runs stock clients against package front, as bytes. They begin in a whole
// cluster, where they may only be slowed down, and then meet its faults.
func (s *sim) playConnections() {
	c := &connections{s: s, doors: map[*process]*door{}}
	defer c.stop()
	for _, n := range s.nodes {
		n.start()
	}
	s.await("the cluster to become whole", s.whole)
	s.publish(1)
	s.pass(4 * timeout)
	forgetting := s.forgetting // which is a fault too
	c.calm, s.forgetting = true, 0
	for range 3 {
		c.begin()
	}
	s.await("the first pipelines to be answered", s.quiet)
	c.calm, s.forgetting = false, forgetting
	for range 3 {
		for range 4 {
			s.later(16*timeout, c.begin)
		}
		pick(s.rand, s.storm, s.storm, c.crawl)()
		s.calm()
	}
	s.conclude()
	c.judge()
}

// connections is the clients of that script, and the doors that they have used.
type connections struct {
	s       *sim
	doors   map[*process]*door
	batches []*batch
	opened  int64
	calm    bool
}

// crawl is a spell in which every disk is so slow that libraries give up on their pipelines.
func (c *connections) crawl() {
	s := c.s
	s.note("spell.crawl")
	for _, n := range s.nodes {
		s.faults = append(s.faults, setFor(&n.diskDelay, timeout))
	}
	c.begin()
	s.pass(16 * timeout)
}

func (c *connections) stop() {
	for _, b := range c.batches {
		for _, st := range b.streams {
			st.port.stop()
		}
	}
}

// A batch is one pipeline of a program. Its keys are its own, and are logs of its tokens.
type batch struct {
	prefix   string // ONCE, REQ or none
	commands []order
	calm     bool
	patience time.Duration // after which its library hangs up, unless that is 0
	resends  bool
	pushed   func(resp.Reply) // if its command subscribes
	streams  []*stream        // its copies
}

// An order is one command of a batch.
type order struct {
	words      []string
	key, token string // the latter if it appends that
}

func (c *connections) begin() {
	s, b := c.s, &batch{prefix: pick(c.s.rand, "", "", "ONCE", "REQ"), calm: c.calm}
	keys := 1 + s.rand.IntN(3)
	reads, padding := pick(s.rand, 0, 0.3, 0.7), pick(s.rand, 1, 40, 900)
	confirms := pick(s.rand, 0, 0.15)
	for i := range pick(s.rand, 3, 12, 60) {
		o := order{key: fmt.Sprintf("{b%d.%d}log", len(c.batches), s.rand.IntN(keys))}
		switch {
		case s.chance(0.03):
			o = order{words: []string{"BARRIER"}}
		case s.chance(confirms):
			o = order{words: b.write(s, "DELIFEQ", o.key, "no log")}
		case s.chance(reads):
			o.words = pick(s.rand, []string{"GET", o.key}, []string{"GET", o.key}, []string{"GETRANGE", o.key, "0", "-1"})
		case s.chance(0.1):
			o.words = b.write(s, "GETEX", o.key, "PERSIST") // whose reply may have to be fetched
		default:
			o.token = fmt.Sprintf("<%d%s>", i, strings.Repeat(" ", s.rand.IntN(padding)))
			o.words = b.write(s, "APPEND", o.key, o.token)
		}
		b.commands = append(b.commands, o)
	}
	if !b.calm && s.chance(0.7) {
		b.patience, b.resends = pick(s.rand, 1+s.upTo(2*timeout), s.between(6*timeout, 8*timeout)), s.chance(0.7)
	}
	c.batches = append(c.batches, b)
	c.dial(b, s.anyNode())
}

func (b *batch) write(s *sim, words ...string) []string {
	if b.prefix == "" {
		return words
	}
	id := s.newID(0)
	s.streamed = append(s.streamed, id)
	return append([]string{b.prefix, id.String()}, words...)
}

// A stream is a client's end of a connection, on which it sends one copy of its batch.
type stream struct {
	all    *connections
	batch  *batch
	port   *port
	tagged bool
	slow   time.Duration // to take replies

	unparsed []byte
	replies  map[int]resp.Reply // by command
	writes   []begunWrite

	ended  time.Duration // or 0
	gaveUp bool
	owed   bool // its server still had calls of it then
}

// A begunWrite is one that the core has answered.
type begunWrite struct {
	group cluster.GroupID
	id    outcome.ID
}

func (c *connections) dial(b *batch, n *node) {
	s, p := c.s, n.process
	if p == nil {
		return
	}
	if c.doors[p] == nil {
		c.doors[p] = newDoor(p)
	}
	st := &stream{all: c, batch: b, slow: pick(s.rand, 0, 0, timeout/4), replies: map[int]resp.Reply{}}
	st.tagged = !c.doors[p].Proxy && !b.resends && b.pushed == nil && s.chance(0.25)
	c.opened++
	st.port, b.streams = c.doors[p].accept(st, c.opened), append(b.streams, st)
	s.plans++
	var wire []byte
	for _, o := range b.commands {
		wire = resp.AppendBulks(wire, o.words)
	}
	most := pick(s.rand, len(wire)/8, len(wire))
	if len(b.streams) == 1 && b.resends { // a sender that pauses can make two pipelines of one
		most = math.MaxInt32
	}
	st.send(wire, most)
	if b.patience != 0 && len(b.streams) == 1 {
		s.after(b.patience, st.giveUp)
	}
}

// send writes the rest in pieces, with pauses between them.
func (st *stream) send(rest []byte, most int) {
	s := st.all.s
	s.after(s.upTo(timeout/8), func() {
		if n := min(1+most/2+s.rand.IntN(1+most/2), len(rest)); n > 0 && st.ended == 0 {
			st.port.arrive(rest[:n])
			st.send(rest[n:], most)
		}
	})
}

// deliver takes replies, and calls done when its machine has them or has answered with a reset.
func (st *stream) deliver(replies []byte, done func(taken bool)) {
	s := st.all.s
	s.after(s.net.latency()+s.upTo(st.slow), func() {
		taken := !st.gaveUp
		if st.ended == 0 {
			s.absorb(replies)
			st.receive(replies)
		}
		done(taken)
	})
}

func (st *stream) receive(replies []byte) {
	s := st.all.s
	for st.unparsed = append(st.unparsed, replies...); ; {
		size, err := resp.ReplySize(st.unparsed)
		if err != nil {
			s.fail("one-reply", "%.100q is no reply", st.unparsed)
		}
		if size == 0 || size > len(st.unparsed) {
			break
		}
		reply, i := resp.Reply(st.unparsed[:size]), len(st.replies)
		st.unparsed = st.unparsed[size:]
		if reply[0] == '>' { // a push
			if st.batch.pushed != nil {
				st.batch.pushed(reply)
			}
			continue
		}
		if st.tagged {
			reply.Next()
			i = int(reply.Next().N) - 1
		}
		if st.replies[i] != nil || i < 0 || i >= len(st.batch.commands) {
			s.fail("one-reply", "%.100q is for command %d of %d", reply, i, len(st.batch.commands))
		}
		st.replies[i] = reply
	}
	if len(st.replies) == len(st.batch.commands) {
		if b := st.batch; b.prefix == "ONCE" && b.resends { // as if its library had yet to read them
			st.lose()
		} else {
			st.end()
		}
		st.port.closed = true
	}
}

func (st *stream) end() {
	st.ended = st.all.s.now
	st.all.s.plans--
}

// giveUp hangs up. The server may not see that for a while.
func (st *stream) giveUp() {
	s, pt := st.all.s, st.port
	if st.ended != 0 {
		return
	}
	s.note("stream.gave-up", pt.door.p.n)
	st.gaveUp, st.owed, pt.hungUp = true, pt.Owed() > 0, pt.door.leaseNow()
	st.lose()
	s.after(pick(s.rand, 0, s.upTo(2*lease.Bound)), func() { pt.closed, pt.closedAt = true, s.now })
}

// lose ends a connection that has not had all its replies.
func (st *stream) lose() {
	s, b, n := st.all.s, st.batch, st.port.door.p.n
	if st.ended != 0 {
		return
	}
	st.end()
	if b.prefix != "" && s.chance(0.5) {
		n = s.anyNode()
	}
	if b.resends && len(b.streams) == 1 {
		s.later(timeout, func() { st.all.dial(b, n) })
	}
}
