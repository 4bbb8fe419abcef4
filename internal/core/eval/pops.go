package eval

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the pops that name several keys. Here none blocks: see [syntax.Block].

func init() {
	for _, name := range []string{"blpop", "brpop"} {
		define(name, popFirst(effect.ListType, syntax.ParseBlockingPop, popElement))
	}
	define("lmpop", popFirst(effect.ListType, syntax.ListEnds.ParseMultiPop, popElements))
	define("blmpop", popFirst(effect.ListType, syntax.ListEnds.ParseBlockingMultiPop, popElements))
	for _, name := range []string{"lmove", "rpoplpush", "blmove", "brpoplpush"} {
		define(name, lmove)
	}
	for _, name := range []string{"bzpopmin", "bzpopmax"} {
		define(name, popFirst(effect.SortedSet, syntax.ParseBlockingPop, popScored))
	}
	define("zmpop", popFirst(effect.SortedSet, syntax.ScoreEnds.ParseMultiPop, popPairs))
	define("bzmpop", popFirst(effect.SortedSet, syntax.ScoreEnds.ParseBlockingMultiPop, popPairs))
	defineRow(syntax.WouldPop, wouldPop)
}

// popFirst returns the function of a pop from the first key that is present. take appends what follows that key in the reply.
func popFirst(of effect.Type, parse func([][]byte) (syntax.Pop, error), take func([]byte, *Collection, syntax.Pop) []byte) function {
	return func(t *Tx, args [][]byte) value.Value {
		p, err := parse(args)
		if err != nil {
			return failure(err)
		}
		for _, key := range p.Keys {
			if !t.Get(key).Present() {
				continue
			}
			c, ok := t.Open(key, of)
			if !ok {
				return value.Of(value.WrongType)
			}
			return value.WithBody(value.Array, take(t.shown(key).Append(nil), c, p))
		}
		return value.Of(value.NilArray)
	}
}

func popElement(dst []byte, c *Collection, p syntax.Pop) []byte {
	return deque{c}.popOne(p.FromLast).Append(dst)
}

func popElements(dst []byte, c *Collection, p syntax.Pop) []byte {
	return deque{c}.popMany(p.FromLast, p.Count).Append(dst)
}

func popScored(dst []byte, c *Collection, p syntax.Pop) []byte {
	return append(dst, c.pop(1, p.FromLast, value.Array, showScored).Body...)
}

func popPairs(dst []byte, c *Collection, p syntax.Pop) []byte {
	showNested := func(dst []byte, m Member) []byte { return value.WithBody(value.Array, showScored(nil, m)).Append(dst) }
	return c.pop(p.Count, p.FromLast, value.Array, showNested).Append(dst)
}

// LMOVE source destination LEFT | RIGHT LEFT | RIGHT, and its like
func lmove(t *Tx, args [][]byte) value.Value {
	p, err := syntax.ParseMove(args)
	if err != nil {
		return failure(err)
	}
	from, ok := t.openDeque(args[1])
	if ok && from.Len() == 0 {
		return value.Of(value.Nil)
	}
	to, toOK := t.openDeque(args[2])
	if !ok || !toOK {
		return value.Of(value.WrongType)
	}
	element := from.popOne(p.FromLast)
	to.push(p.ToLast, element.Body)
	return element
}

func wouldPop(t *Tx, args [][]byte) value.Value {
	if slices.ContainsFunc(args[1:], func(key []byte) bool { return t.Get(key).Present() }) {
		return value.Of(value.OK)
	}
	return value.Of(value.NilArray)
}
