package eval

import (
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A sorted set's score is a member's order. This file has the commands on single members, and the pops.

func init() {
	define("zadd", zadd)
	define("zincrby", func(t *Tx, args [][]byte) value.Value { return t.addScores(args[1], zaddFlags{incr: true}, args[2:]) })
	defineOn(effect.SortedSet, "zrem", removeNamed)
	define("zpopmin", zpop(false))
	define("zpopmax", zpop(true))

	defineOn(effect.SortedSet, "zcard", length)
	defineOn(effect.SortedSet, "zscore", zscore)
	defineOn(effect.SortedSet, "zmscore", forEachName(zscore))
	define("zrank", zrank(false))
	define("zrevrank", zrank(true))
	define("zscan", scanOf(effect.SortedSet, showScoreText))
	define("zrandmember", sampleOf(effect.SortedSet, "withscores", showScored))
}

// orderOf returns a number that sorts as score does. -0 counts as 0.
func orderOf(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

func scoreOf(m Member) float64 {
	if m.Order < 1<<63 {
		return math.Float64frombits(^m.Order)
	}
	return math.Float64frombits(m.Order &^ (1 << 63))
}

func doubleOf(score float64) value.Value {
	return value.WithBody(value.Double, syntax.AppendScore(nil, score))
}

func appendScore(dst []byte, kind value.Kind, m Member) []byte {
	var text [32]byte
	return value.WithBody(kind, syntax.AppendScore(text[:0], scoreOf(m))).Append(dst)
}

func showScored(dst []byte, m Member) []byte    { return appendScore(showName(dst, m), value.Double, m) }
func showScoreText(dst []byte, m Member) []byte { return appendScore(showName(dst, m), value.Bytes, m) }

type zaddFlags struct{ nx, xx, gt, lt, ch, incr bool }

func (f *zaddFlags) named(word []byte) *bool {
	flags := [...]*bool{&f.nx, &f.xx, &f.gt, &f.lt, &f.ch, &f.incr}
	for i, name := range [...]string{"nx", "xx", "gt", "lt", "ch", "incr"} {
		if syntax.Is(word, name) {
			return flags[i]
		}
	}
	return nil
}

var errScoreNaN = value.ErrorOf("ERR resulting score is not a number (NaN)")

// ZADD key [NX | XX] [GT | LT] [CH] [INCR] (score member)…
func zadd(t *Tx, args [][]byte) value.Value {
	var f zaddFlags
	pairs := args[2:]
	for ; len(pairs) > 0 && f.named(pairs[0]) != nil; pairs = pairs[1:] {
		*f.named(pairs[0]) = true
	}
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return failure(syntax.ErrSyntax)
	case f.nx && f.xx:
		return value.ErrorOf("ERR XX and NX options at the same time are not compatible")
	case one(f.nx)+one(f.gt)+one(f.lt) > 1:
		return value.ErrorOf("ERR GT, LT, and/or NX options at the same time are not compatible")
	case f.incr && len(pairs) > 2:
		return value.ErrorOf("ERR INCR option supports a single increment-element pair")
	}
	return t.addScores(args[1], f, pairs)
}

// addScores has won unless the flags rule out every member.
func (t *Tx) addScores(key []byte, f zaddFlags, pairs [][]byte) value.Value {
	scores := make([]float64, 0, 4)
	for i := 0; i < len(pairs); i += 2 {
		score, ok := syntax.ParseScore(pairs[i])
		if !ok {
			return failure(syntax.ErrNotFloat)
		}
		scores = append(scores, score)
	}
	c, ok := t.Open(key, effect.SortedSet)
	if !ok {
		return value.Of(value.WrongType)
	}
	reply, counted := value.Int(0), int64(0)
	if f.incr {
		reply = value.Of(value.Nil)
	}
	for i, score := range scores {
		name := pairs[2*i+1]
		m, had := c.Get(name)
		if had && f.incr {
			score += scoreOf(m)
		}
		switch {
		case had && f.nx, !had && f.xx:
			continue
		case math.IsNaN(score):
			return errScoreNaN
		case had && (f.gt && score <= scoreOf(m) || f.lt && score >= scoreOf(m)):
			continue
		case !had || score != scoreOf(m):
			c.Put(Member{Name: name, Order: orderOf(score)})
			counted += one(!had || f.ch)
		}
		reply = value.Sum(counted)
		if f.incr {
			reply = doubleOf(score)
		}
	}
	return reply
}

// ZSCORE key member
func zscore(c *Collection, args [][]byte) value.Value {
	if m, ok := c.Get(args[0]); ok {
		return doubleOf(scoreOf(m))
	}
	return value.Of(value.Nil)
}

// ZRANK key member [WITHSCORE], and ZREVRANK
func zrank(backward bool) function {
	return func(t *Tx, args [][]byte) value.Value {
		withScore := len(args) > 3
		switch {
		case len(args) > 4:
			return failure(syntax.ErrArity(string(args[0])))
		case withScore && !syntax.Is(args[3], "withscore"):
			return failure(syntax.ErrSyntax)
		}
		c, ok := t.Open(args[1], effect.SortedSet)
		if !ok {
			return value.Of(value.WrongType)
		}
		m, ok := c.Get(args[2])
		switch {
		case !ok && withScore:
			return value.Of(value.NilArray)
		case !ok:
			return value.Of(value.Nil)
		}
		rank := c.Rank(m.Order, m.Name)
		if backward {
			rank = c.Len() - 1 - rank
		}
		if withScore {
			return value.ArrayOf(value.Int(int64(rank)), doubleOf(scoreOf(m)))
		}
		return value.Int(int64(rank))
	}
}

// pop removes at most count members from one end, and lists them. It has lost if there are none.
func (c *Collection) pop(count int64, backward bool, kind value.Kind, show shower) value.Value {
	s := span{0, c.Len(), backward}.limited(0, count)
	if s.len() == 0 {
		return c.t.judged(value.ArrayOf(), false)
	}
	members := slices.Collect(s.of(c))
	if s.len() == c.Len() {
		c.RemoveRange(s.from, s.to)
	} else if c.t.mayChange(s.len()) {
		c.removeEach(members)
	}
	return c.t.list(kind, slices.Values(members), show)
}

// ZPOPMIN key [count], and ZPOPMAX
func zpop(backward bool) function {
	return func(t *Tx, args [][]byte) value.Value {
		count, kind := int64(1), value.Array
		if len(args) > 3 {
			return failure(syntax.ErrSyntax)
		}
		if len(args) == 3 {
			n, err := syntax.ParseInt(args[2])
			if err != nil || n < 0 {
				return errNegativeCount
			}
			count, kind = n, value.Pairs
		}
		c, ok := t.Open(args[1], effect.SortedSet)
		if !ok {
			return value.Of(value.WrongType)
		}
		return c.pop(count, backward, kind, showScored)
	}
}
