package eval

import (
	"bytes"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands by which a consumer takes over pending entries. They have won if they have taken any.

func init() {
	define("xclaim", xclaim)
	define("xautoclaim", xautoclaim)
}

// onGroup runs f on the group that is named by "command key group…".
func (t *Tx) onGroup(args [][]byte, f func(g *consumerGroup) value.Value) value.Value {
	return t.onStream(args[1], func(s *stream) value.Value {
		if g := s.group(args[2]); g != nil {
			return f(g)
		}
		return errorf("NOGROUP No such key '%s' or consumer group '%.1024s'", args[1], args[2])
	})
}

// A claim is one XCLAIM or XAUTOCLAIM.
type claim struct {
	minIdle       int64
	time          int64 // of the deliveries
	deliveries    int64 // their new count, unless it is negative
	force, justID bool
	lastID        entryID

	by consumer
	portion
}

// take gives the entry p to the claimant if it has been idle for long enough. If the stream no longer has it, it is no longer pending.
func (c *claim) take(g *consumerGroup, p pendingEntry) (taken, deleted bool) {
	e, ok := g.entry(p.id)
	if !ok {
		return false, g.acknowledge(p.id)
	}
	if p.owner.number != 0 && g.t.idleSince(p.time) < c.minIdle {
		return false, false
	}
	p.time, p.deliveries, c.by.active = uint64(c.time), p.deliveries+uint64(one(!c.justID)), c.by.seen
	if c.deliveries >= 0 {
		p.deliveries = uint64(c.deliveries)
	}
	g.assign(p, c.by)
	if c.justID {
		c.add(p.id.reply())
	} else {
		c.addEntry(e)
	}
	return true, false
}

func parseClaimNumber(word []byte, what, command string) (int64, error) {
	n, err := syntax.ParseInt(word)
	if err != nil {
		err = syntax.Failf("ERR Invalid %s argument for %s", what, command)
	}
	return n, err
}

func (c *claim) parseOptions(words [][]byte, now int64) (err error) {
	for ; len(words) > 0 && err == nil; words = words[1:] {
		option := words[0]
		number := func() (n int64) {
			words = words[1:]
			n, err = parseClaimNumber(words[0], string(bytes.ToUpper(option))+" option", "XCLAIM")
			return n
		}
		switch more := len(words) > 1; {
		case syntax.Is(option, "force"):
			c.force = true
		case syntax.Is(option, "justid"):
			c.justID = true
		case syntax.Is(option, "idle") && more:
			c.time = now - number()
		case syntax.Is(option, "time") && more:
			c.time = number()
		case syntax.Is(option, "retrycount") && more:
			c.deliveries = number()
		case syntax.Is(option, "lastid") && more:
			words = words[1:]
			c.lastID, err = parseEntryID(words[0], 0)
		default:
			err = syntax.Failf("ERR Unrecognized XCLAIM option '%.1024s'", option)
		}
	}
	if c.time < 0 || c.time > now {
		c.time = now
	}
	return err
}

// XCLAIM key group consumer min-idle id… [IDLE ms] [TIME ms] [RETRYCOUNT n] [FORCE] [JUSTID] [LASTID id]
func xclaim(t *Tx, args [][]byte) value.Value {
	return t.onGroup(args, func(g *consumerGroup) value.Value {
		c := claim{time: -1, deliveries: -1}
		ids, _ := parseEntryIDs(args[5:])
		var err error
		c.minIdle, err = parseClaimNumber(args[4], "min-idle-time", "XCLAIM")
		if err == nil {
			err = c.parseOptions(args[5+len(ids):], int64(t.now()))
		}
		if err != nil {
			return failure(err)
		}
		if g.delivered.before(c.lastID) {
			g.delivered = c.lastID
			g.put()
		}
		c.by = g.see(args[3])
		for i := 0; i < len(ids) && t.mayReply(c.bytes); i++ {
			p, ok := g.pending(ids[i])
			if !ok {
				p.deliveries = 1
			}
			if !ok && c.force && t.guardsCarts() { // it makes an entry pending
				t.knownConsumer = false
			}
			if ok || c.force {
				c.take(g, p)
			}
		}
		g.putConsumer(c.by)
		return t.judged(c.portion.take(), c.entries > 0)
	})
}

// XAUTOCLAIM key group consumer min-idle start [COUNT n] [JUSTID]
func xautoclaim(t *Tx, args [][]byte) value.Value {
	c, count := claim{time: int64(t.now()), deliveries: -1}, int64(100)
	var start entryID
	var err error
	c.minIdle, err = parseClaimNumber(args[4], "min-idle-time", "XAUTOCLAIM")
	if err == nil {
		start, _, err = parseInterval(args[5], []byte("+"))
	}
	for words := args[6:]; len(words) > 0 && err == nil; words = words[1:] {
		switch {
		case syntax.Is(words[0], "count") && len(words) > 1:
			words = words[1:]
			count, _ = syntax.ParseInt(words[0])
			if count < 1 || count > math.MaxInt64/16 {
				err = syntax.Failure("ERR COUNT must be > 0")
			}
		case syntax.Is(words[0], "justid"):
			c.justID = true
		default:
			err = syntax.ErrSyntax
		}
	}
	if err != nil {
		return failure(err)
	}
	return t.onGroup(args, func(g *consumerGroup) value.Value {
		c.by = g.see(args[3])
		return c.takeFrom(g, start, min(count, maxPortion))
	})
}

// takeFrom takes or drops up to count entries, and looks at up to ten times as many.
func (c *claim) takeFrom(g *consumerGroup, start entryID, count int64) value.Value {
	var next entryID
	var gone []byte
	looks := min(10*count, 4*maxPortion) // more would pass the limit on reads
	for _, p := range slices.Collect(atMost(looks+1, g.pendingBetween(start, maxEntryID, nil))) {
		if looks == 0 || count == 0 || c.isFull() || g.t.stopped() {
			next = p.id
			break
		}
		taken, deleted := c.take(g, p)
		if deleted {
			gone = p.id.reply().Append(gone)
		}
		looks, count = looks-1, count-one(taken || deleted)
	}
	g.putConsumer(c.by)
	return g.t.judged(value.ArrayOf(next.reply(), c.portion.take(), value.WithBody(value.Array, gone)), c.entries > 0)
}
