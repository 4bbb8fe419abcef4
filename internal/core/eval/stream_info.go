package eval

import (
	"iter"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has XPENDING and XINFO.

func init() {
	define("xpending", xpending)
	defineWithSubcommands("xinfo", []subcommand{
		{"stream", -3, describing(describeStream)},
		{"groups", 3, describing(describeGroups)},
		{"consumers", 4, describing(describeConsumers)},
	})
}

// arrayOf returns an array with an element for each of all, but for those that show gives none.
func arrayOf[T any](t *Tx, all iter.Seq[T], show func(T) value.Value) value.Value {
	var body []byte
	for x := range all {
		if v := show(x); v.Kind != 0 {
			body = v.Append(body)
		}
		if !t.mayReply(len(body)) {
			break
		}
	}
	return value.WithBody(value.Array, body)
}

// A record is the body of a map whose keys are fixed.
type record []byte

func (r record) with(key string, v value.Value) record {
	return v.Append(value.BytesOf([]byte(key)).Append(r))
}

func (r record) reply() value.Value { return value.WithBody(value.Map, r) }

func named(name []byte) record { return record(nil).with("name", value.BytesOf(name)) }

func integerOf[N int | uint64](n N) value.Value { return value.Int(int64(n)) }

func countOrNil(n uint64) value.Value {
	if n == unknownCount {
		return value.Of(value.Nil)
	}
	return integerOf(n)
}

// XPENDING key group [[IDLE ms] start end count [consumer]]
func xpending(t *Tx, args [][]byte) value.Value {
	words := args[3:]
	if len(words) == 0 {
		return t.onGroup(args, summarize)
	}
	var minIdle, count int64
	var first, last entryID
	var err error
	if len(words) >= 3 && len(words) <= 6 && syntax.Is(words[0], "idle") {
		minIdle, err = syntax.ParseInt(words[1])
		words = words[2:]
	}
	if err == nil && (len(words) < 3 || len(args) > 9) {
		err = syntax.ErrSyntax
	}
	if err == nil {
		count, err = syntax.ParseInt(words[2])
	}
	if err == nil {
		first, last, err = parseInterval(words[0], words[1])
	}
	if err != nil {
		return failure(err)
	}
	return t.onGroup(args, func(g *consumerGroup) value.Value {
		var owner *consumer
		if len(words) > 3 {
			c, _ := g.consumer(words[3]) // an absent one has the number 0, which owns nothing
			owner = &c
		}
		idle := func(yield func(pendingEntry) bool) {
			for p := range g.pendingBetween(first, last, owner) {
				if count <= 0 || t.idleSince(p.time) >= minIdle && !yield(p) {
					return
				}
			}
		}
		return arrayOf(t, atMost(count, idle), func(p pendingEntry) value.Value {
			return value.ArrayOf(p.id.reply(), value.BytesOf(p.owner.name), value.Int(t.idleSince(p.time)), integerOf(p.deliveries))
		})
	})
}

func summarize(g *consumerGroup) value.Value {
	pending := g.pendingRun()
	from, to := pending.bounds()
	if from >= to {
		return value.ArrayOf(value.Int(0), value.Of(value.Nil), value.Of(value.Nil), value.Of(value.NilArray))
	}
	owners := arrayOf(g.t, g.consumers(), func(c consumer) (owner value.Value) {
		if n := g.ownedBy(c).len(); n > 0 {
			owner = value.ArrayOf(value.BytesOf(c.name), value.BytesOf([]byte(strconv.Itoa(n))))
		}
		return owner
	})
	return value.ArrayOf(integerOf(to-from), idInName(pending.At(from).Name).reply(), idInName(pending.At(to-1).Name).reply(), owners)
}

// describing returns the function of XINFO subcommand key…
func describing(f func(s *stream, args [][]byte) value.Value) function {
	return func(t *Tx, args [][]byte) value.Value {
		return t.onStream(args[2], func(s *stream) value.Value {
			if !s.exists() {
				return errNoKey
			}
			return f(s, args)
		})
	}
}

// XINFO CONSUMERS key group
func describeConsumers(s *stream, args [][]byte) value.Value {
	g := s.group(args[3])
	if g == nil {
		return errNoGroup(args[2], args[3])
	}
	return arrayOf(s.t, g.consumers(), func(c consumer) value.Value {
		inactive := int64(-1)
		if c.active != unknownCount {
			inactive = s.t.idleSince(c.active)
		}
		return named(c.name).with("pending", integerOf(s.ownedBy(c).len())).
			with("idle", value.Int(s.t.idleSince(c.seen))).with("inactive", value.Int(inactive)).reply()
	})
}

// XINFO GROUPS key
func describeGroups(s *stream, _ [][]byte) value.Value {
	return arrayOf(s.t, s.groups(), func(g *consumerGroup) value.Value {
		return g.withProgress(named(g.name).with("consumers", integerOf(g.consumerRun().len())).with("pending", integerOf(g.pendingRun().len()))).reply()
	})
}

func (g *consumerGroup) withProgress(r record) record {
	return r.with("last-delivered-id", g.delivered.reply()).with("entries-read", countOrNil(g.read)).with("lag", countOrNil(g.lag()))
}

// XINFO STREAM key [FULL [COUNT n]] gives the number of blocks for both figures of Redis's tree.
func describeStream(s *stream, args [][]byte) value.Value {
	blocks := integerOf(s.Len() + min(len(s.tail), 1))
	r := record(nil).with("length", integerOf(s.length)).with("radix-tree-keys", blocks).with("radix-tree-nodes", blocks).
		with("last-generated-id", s.last.reply()).with("max-deleted-entry-id", s.maxDeleted.reply()).
		with("entries-added", integerOf(s.added)).with("recorded-first-entry-id", s.firstID().reply())
	all := s.between(entryID{}, maxEntryID)
	count, err := int64(-1), error(nil)
	switch words := args[3:]; {
	case len(words) == 0:
		return r.with("groups", integerOf(s.Part(groupsPart).Len())).
			with("first-entry", firstOrNil(all)).with("last-entry", firstOrNil(s.backwardBetween(entryID{}, maxEntryID))).reply()
	case len(words) == 3 && syntax.Is(words[0], "full") && syntax.Is(words[1], "count"):
		count, err = syntax.ParseInt(words[2])
	case len(words) > 1 || !syntax.Is(words[0], "full"):
		err = errSubcommandSyntax(args)
	}
	if err != nil {
		return failure(err)
	}
	if count < 0 {
		count = 10
	}
	groups := arrayOf(s.t, s.groups(), func(g *consumerGroup) value.Value { return g.describe(count) })
	return r.with("entries", s.list(atMost(count, all))).with("groups", groups).reply()
}

func firstOrNil(entries iter.Seq[streamEntry]) value.Value {
	e, ok := firstOf(entries)
	if !ok {
		return value.Of(value.Nil)
	}
	v, _ := value.Cut(e.show(nil, new([]byte)))
	return v
}

// describe shows up to count pending entries of g, and of each consumer.
func (g *consumerGroup) describe(count int64) value.Value {
	pending := func(owner *consumer) value.Value {
		return arrayOf(g.t, atMost(count, g.pendingBetween(entryID{}, maxEntryID, owner)), func(p pendingEntry) value.Value {
			if owner != nil {
				return value.ArrayOf(p.id.reply(), integerOf(p.time), integerOf(p.deliveries))
			}
			return value.ArrayOf(p.id.reply(), value.BytesOf(p.owner.name), integerOf(p.time), integerOf(p.deliveries))
		})
	}
	consumers := arrayOf(g.t, g.consumers(), func(c consumer) value.Value {
		return named(c.name).with("seen-time", integerOf(c.seen)).with("active-time", integerOf(c.active)).
			with("pel-count", integerOf(g.ownedBy(c).len())).with("pending", pending(&c)).reply()
	})
	return g.withProgress(named(g.name)).with("pel-count", integerOf(g.pendingRun().len())).with("pending", pending(nil)).with("consumers", consumers).reply()
}
