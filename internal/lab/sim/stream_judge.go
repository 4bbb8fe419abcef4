package sim

import (
	"math"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/refusal"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file holds the bytes that streams got against the logs that their keys have in the end.

// A telling is what one reply says of its command.
type telling struct {
	ran   bool // and value is its result
	value resp.Token
	error refusal.Effect // otherwise
	text  string
}

func (st *stream) told(i int) (t telling) {
	reply := st.replies[i]
	if reply == nil {
		return telling{error: refusal.Perhaps}
	}
	t.text = string(reply)
	t.value = reply.Next()
	if t.value.Kind == '*' {
		switch string(reply.Next().Text) {
		case "not-applied":
			t.error = refusal.None
			return t
		case "unknown":
			t.error = refusal.Perhaps
			return t
		}
		for range 5 { // its position, and then its result
			t.value = reply.Next()
		}
	}
	t.ran = t.value.Kind != '-'
	if t.ran {
		return t
	}
	r, listed := refusal.Of(string(t.value.Text))
	if !listed || r.Resend == refusal.Mended && r.Code != "IDAHEAD" {
		st.all.s.fail("stream-reply", "%.40q got %s", st.batch.commands[i].words, t.text)
	}
	t.error = r.Effect
	return t
}

// judgeAccounts checks that connections which have ended hold nothing.
func (c *connections) judgeAccounts() {
	s := c.s
	s.await("the connections to end", func() bool {
		for p, d := range c.doors {
			if p.n.process == p && d.Budget.Conns.Load() > 0 {
				return false
			}
		}
		return true
	})
	for _, n := range s.nodes {
		if d := c.doors[n.process]; d != nil {
			d.Stints.Expire(math.MaxInt64)
			if held, open := d.Budget.All.Load()+d.Budget.Overcommitted.Load(), d.Gate.Figures().Outstanding; held != 0 || open != 0 {
				s.fail("account", "without connections, %v is charged %d bytes and a cost of %d", n, held, open)
			}
		}
	}
}

func (c *connections) judge() {
	s := c.s
	c.judgeAccounts()
	for _, b := range c.batches {
		if len(b.streams) == 0 {
			continue
		}
		logs := map[string]string{}
		for _, o := range b.commands {
			logs[o.key] = s.valueOf(o.key)
		}
		for i, o := range b.commands {
			c.judgeCopies(b, i, logs[o.key])
		}
		c.judgeOrder(b.streams[0], logs, false)
		if b.prefix == "ONCE" && len(b.streams) > 1 {
			c.judgeOrder(b.streams[1], logs, true)
		}
		c.judgeHangUp(b)
	}
}

func (s *sim) valueOf(key string) string {
	state := s.groups[cluster.GroupOf(cluster.Slot([]byte(key)), len(s.groups))].state
	q := command.NewQuery(nil, command.Values).With([]byte(key))
	return string(state.Read(nil, q, state.Stopwatch()).First().Value)
}

// judgeCopies checks that each reply to a command is true, and that it has run no more often than it may.
func (c *connections) judgeCopies(b *batch, i int, log string) {
	s, o := c.s, b.commands[i]
	least, most := 0, 0
	for n, st := range b.streams {
		t := st.told(i)
		if b.calm && !t.ran {
			s.fail("needless-refusal", "with no fault, %.40q got %q", o.words, t.text)
		}
		switch {
		case strings.Contains(t.text, "COPYREFUSED"):
			s.mark("stream.copy-refused")
		case !t.ran && strings.Contains(t.text, " late"):
			s.mark("stream.late")
		case t.ran && n > 0 && b.prefix != "":
			s.mark("stream.copy-answered")
		}
		isEnd := func(n int64) bool { return n <= int64(len(log)) && strings.HasSuffix(log[:n], o.token) }
		if t.ran && o.key != "" && (o.token != "" && !isEnd(t.value.N) || o.token == "" && !strings.HasPrefix(log, string(t.value.Text))) {
			s.fail("stream-reply", "%.40q got %.200q, and the key ends as %.200q", o.words, t.text, log)
		}
		if t.error == refusal.None && b.prefix != "" && o.token != "" && strings.Contains(log, o.token) {
			s.fail("not-applied", "%.40q got %q, and has run", o.words, t.text)
		}
		if t.ran || t.error == refusal.Done {
			least = 1
		}
		if t.error != refusal.None && t.error != refusal.NotThisCopy {
			most++
		}
	}
	if b.prefix != "" || c.copyIsKnown(b) {
		most = min(most, 1)
	}
	if runs := strings.Count(log, o.token); o.token != "" && (runs < least || runs > most) {
		s.fail("at-most-once", "%.40q has run %d times, and its %d copies allow %d to %d", o.words, runs, len(b.streams), least, most)
	}
}

// copyIsKnown reports whether a batch was resent in the way that a server promises to recognise.
func (c *connections) copyIsKnown(b *batch) bool {
	if len(b.streams) < 2 {
		return false
	}
	first, second := b.streams[0], b.streams[1]
	d, slow := first.port.door, first.owed && first.port.firstRun != 0 && first.ended-first.port.firstRun > time.Second+timeout
	known := slow && second.port.door == d && !d.paused && second.ended-first.ended < 9*time.Second
	if known {
		c.s.mark("stream.copy-judged")
	}
	return known
}

// judgeOrder checks that the commands which a copy had answers for took effect in their order, on each key.
// The reads of a resent copy are made anew, and so may see any write of the first.
func (c *connections) judgeOrder(st *stream, logs map[string]string, resent bool) {
	if st.tagged {
		return
	}
	lengths := map[string]int{} // as the latest of them left or saw it
	for i, o := range st.batch.commands {
		t := st.told(i)
		if !t.ran || o.key == "" || resent && o.token == "" {
			continue
		}
		before, after := len(t.value.Text), len(t.value.Text)
		if o.token != "" {
			before, after = int(t.value.N)-len(o.token), int(t.value.N)
		}
		if before < lengths[o.key] {
			c.s.fail("slot-order", "command %d, %.40q, met %d bytes of %.200q, after one that met or left %d", i, o.words, before, logs[o.key], lengths[o.key])
		}
		lengths[o.key] = after
		c.s.mark("stream.ordered")
	}
}

// judgeHangUp checks that no plain write has entered a log long after its only client hung up.
func (c *connections) judgeHangUp(b *batch) {
	st := b.streams[0]
	if !st.gaveUp || b.prefix == "REQ" || len(b.streams) > 1 || b.prefix == "ONCE" && st.port.door.Proxy { // which allows it more
		return
	}
	for _, w := range st.writes {
		c.s.mark("stream.hang-up-judged")
		e := c.s.groups[w.group].appendTimes
		for _, entry := range e.entries[w.id] {
			since := gap{st.ended, e.at[entry]}
			if since.to-since.from > st.port.door.p.contactLog.bound(since) {
				c.s.fail("late-write", "%v entered a log %v after its client hung up", w.id, since.to-since.from)
			}
		}
	}
}
