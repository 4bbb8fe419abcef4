package eval

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has XREAD and XREADGROUP. Here they never wait: see [syntax.Block].

func init() {
	define("xread", readStreams(false, readAfter))
	define("xreadgroup", readStreams(true, readInGroup))
	defineRow(syntax.LastIDs, lastIDs)
	defineRow(syntax.WouldDeliver, wouldDeliver)
}

// A consumer reads on from where it stopped. So it gets at most this much at once, and not an error that a backlog would make last.
const (
	maxPortion      = 4096 // entries
	maxPortionBytes = command.MaxValue
)

// A portion gathers the entries of one reply to a consumer.
type portion struct {
	body, scratch  []byte // the first of one stream
	entries, bytes int    // of all streams
}

func (p *portion) isFull() bool { return p.entries >= maxPortion || p.bytes >= maxPortionBytes }

func (p *portion) grow(body []byte) {
	p.body, p.entries, p.bytes = body, p.entries+1, p.bytes+len(body)-len(p.body)
}

func (p *portion) addEntry(e streamEntry) { p.grow(e.show(p.body, &p.scratch)) }
func (p *portion) add(v value.Value)      { p.grow(v.Append(p.body)) }

// take returns what has been added since the last time, which is good until the next is.
func (p *portion) take() value.Value {
	v := value.WithBody(value.Array, p.body)
	p.body = p.body[:0]
	return v
}

// fitting yields of all for as long as p has room.
func fitting[T any](p *portion, all iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		if !p.isFull() {
			all(func(x T) bool { return yield(x) && !p.isFull() })
		}
	}
}

// A streamReader adds to p what r gets of s after the given ID, and reports whether the reply is to name s.
type streamReader func(r *syntax.StreamRead, s *stream, after entryID, p *portion) bool

var (
	errLastIDInGroup = value.ErrorOf("ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying a proper ID, " +
		"or use the > ID to get new messages. The $ ID would just return an empty result set.")
	errNewWithoutGroup = value.ErrorOf("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
)

// startOf returns the ID that word stands for, or an error. For > that is maxEntryID.
func startOf(r *syntax.StreamRead, s *stream, word []byte, inGroup bool) (id entryID, failed value.Value) {
	switch {
	case inGroup && s.group(r.Group) == nil:
		return id, errorf("NOGROUP No such key '%s' or consumer group '%.1024s' in XREADGROUP with GROUP option", s.key, r.Group)
	case string(word) == "$" && inGroup:
		return id, errLastIDInGroup
	case string(word) == "$":
		return s.last, failed
	case string(word) == ">" && inGroup:
		return maxEntryID, failed
	case string(word) == ">":
		return id, errNewWithoutGroup
	}
	id, err := parseEntryID(word, 0)
	if err != nil {
		failed = failure(err)
	}
	return id, failed
}

func readStreams(inGroup bool, read streamReader) function {
	return func(t *Tx, args [][]byte) value.Value {
		r, _ := syntax.ParseStreamRead(args, inGroup)
		var p portion
		var body []byte
		for i := 0; i < len(r.Keys) && !t.stopped(); i++ {
			s, ok := t.openStream(r.Keys[i])
			if !ok {
				return value.Of(value.WrongType)
			}
			after, failed := startOf(&r, &s, r.IDs[i], inGroup)
			if failed.Failed() {
				return failed
			}
			if read(&r, &s, after, &p) {
				body = value.ArrayOf(t.shown(s.key), p.take()).Append(body)
			}
		}
		if len(body) == 0 {
			return value.Of(value.NilArray)
		}
		return value.WithBody(value.Keyed, body)
	}
}

func readAfter(r *syntax.StreamRead, s *stream, after entryID, p *portion) bool {
	for e := range fitting(p, atMost(r.Count, s.after(after))) {
		p.addEntry(e)
	}
	return len(p.body) > 0
}

func readInGroup(r *syntax.StreamRead, s *stream, after entryID, p *portion) bool {
	g := s.group(r.Group)
	c := g.see(r.Consumer)
	if after == maxEntryID {
		g.deliver(r, &c, p)
	} else {
		g.deliverAgain(r, c, after, p)
	}
	g.putConsumer(c)
	return len(p.body) > 0 || after != maxEntryID
}

func (g *consumerGroup) deliver(r *syntax.StreamRead, c *consumer, p *portion) {
	count := r.Count
	if !r.NoAck {
		count = g.countBeyondLimit(count)
	}
	var ids []entryID
	for e := range fitting(p, atMost(count, g.after(g.delivered))) {
		p.addEntry(e)
		ids = append(ids, e.id)
	}
	if len(ids) == 0 {
		return
	}
	first := g.firstID()
	for _, id := range ids {
		if g.read != unknownCount && !g.delivered.before(first) && !g.hasDeletedFrom(g.delivered) {
			g.read++
		} else if g.added > 0 {
			g.read = g.countUpTo(id, first)
		}
		g.delivered = id
		if !r.NoAck && !g.t.stopped() {
			entry, _ := g.pending(id) // there is one if the group has been moved back
			entry.time, entry.deliveries, c.active = c.seen, 1, c.seen
			g.assign(entry, *c)
		}
	}
	g.put()
}

// deliverAgain gives c its own pending entries. It gives at least one, if there is any: none would say that c has seen them all.
func (g *consumerGroup) deliverAgain(r *syntax.StreamRead, c consumer, after entryID, p *portion) {
	count := min(cmp.Or(r.Count, maxPortion), int64(max(maxPortion-p.entries, 1)))
	for _, entry := range slices.Collect(atMost(count, g.pendingBetween(after.next(), maxEntryID, &c))) {
		if e, ok := g.entry(entry.id); ok {
			p.addEntry(e)
			entry.time, entry.deliveries = c.seen, entry.deliveries+1
			g.assign(entry, c)
		} else {
			p.add(value.ArrayOf(entry.id.reply(), value.Of(value.NilArray)))
		}
		if p.isFull() || !g.t.mayReply(p.bytes) {
			return
		}
	}
}

func wouldDeliver(t *Tx, args [][]byte) value.Value {
	allKnown := true
	reply := readStreams(true, func(r *syntax.StreamRead, s *stream, after entryID, _ *portion) bool {
		g := s.group(r.Group)
		_, known := g.consumer(r.Consumer)
		_, hasNew := firstOf(s.after(g.delivered))
		allKnown = allKnown && known
		return hasNew || after != maxEntryID
	})(t, args)
	if reply.Kind == value.NilArray && !allKnown {
		return value.Int(0)
	}
	return reply
}

func lastIDs(t *Tx, args [][]byte) value.Value {
	r, _ := syntax.ParseStreamRead(args, false)
	var body []byte
	for _, key := range r.Keys {
		s, _ := t.openStream(key) // the XREAD tells of another type
		body = s.last.reply().Append(body)
	}
	return value.WithBody(value.Array, body)
}

// hasDeletedFrom reports whether XDEL may have left a gap from id on.
func (s *stream) hasDeletedFrom(id entryID) bool {
	return s.length > 0 && s.maxDeleted != entryID{} && !s.maxDeleted.before(id)
}

// countUpTo returns how many entries were ever added up to id, where that follows from the counters, as in Redis. first is the firstID.
func (s *stream) countUpTo(id, first entryID) uint64 {
	switch noGaps := s.maxDeleted == (entryID{}) || s.maxDeleted.before(first); {
	case s.added == 0, s.length == 0 && !s.last.before(id):
		return s.added
	case id != entryID{} && id.before(s.maxDeleted):
		return unknownCount
	case id == s.last:
		return s.added
	case noGaps && id.before(s.last) && !first.before(id):
		return s.added - s.length + uint64(one(id == first))
	}
	return unknownCount
}

// lag returns how many entries g has yet to deliver, or unknownCount.
func (g *consumerGroup) lag() uint64 {
	read := g.read
	if g.added == 0 || read == unknownCount || g.hasDeletedFrom(g.delivered) {
		read = g.countUpTo(g.delivered, g.firstID())
	}
	if read == unknownCount {
		return unknownCount
	}
	return g.added - read
}
