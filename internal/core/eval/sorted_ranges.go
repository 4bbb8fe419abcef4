package eval

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands on ranges of a sorted set. A range by rank, score or name first becomes a span of ranks.

func init() {
	define("zrange", zrange(rangeForm{free: true}))
	define("zrangestore", zrange(rangeForm{free: true, stores: true}))
	define("zrevrange", zrange(rangeForm{backward: true}))
	define("zrangebyscore", zrange(rangeForm{by: byScore}))
	define("zrevrangebyscore", zrange(rangeForm{by: byScore, backward: true}))
	define("zrangebylex", zrange(rangeForm{by: byName}))
	define("zrevrangebylex", zrange(rangeForm{by: byName, backward: true}))

	define("zcount", onSpan(byScore, false))
	define("zlexcount", onSpan(byName, false))
	define("zremrangebyrank", onSpan(byRank, true))
	define("zremrangebyscore", onSpan(byScore, true))
	define("zremrangebylex", onSpan(byName, true))
}

// A span is the ranks from one up to another, to be taken in some direction.
type span struct {
	from, to int
	backward bool
}

func (s span) len() int { return max(s.to-s.from, 0) }

func (s span) of(c *Collection) iter.Seq[Member] {
	if s.backward {
		return c.Backward(s.from, s.to)
	}
	return c.Range(s.from, s.to)
}

// limited skips offset members, and keeps count of the others, or all if that is negative.
func (s span) limited(offset, count int64) span {
	if offset < 0 || offset >= int64(s.len()) {
		return span{}
	}
	if left := int64(s.len()) - offset; count < 0 || count > left {
		count = left
	}
	if s.backward {
		return span{s.to - int(offset+count), s.to - int(offset), true}
	}
	return span{s.from + int(offset), s.from + int(offset+count), false}
}

// A measure says what the ends of a range are.
type measure uint8

const (
	byRank measure = iota
	byScore
	byName // of members that all have one score
)

// A bound is one end of a range. It gives the rank at which that begins, or the one after its last.
type bound func(c *Collection) int

func (by measure) parse(word []byte, upper bool) (bound, error) {
	open := len(word) > 0 && word[0] == '('
	after := open != upper // it lies after the members that are equal to it
	switch {
	case by == byRank:
		n, err := syntax.ParseInt(word)
		return func(c *Collection) int {
			size, rank := int64(c.Len()), n
			if rank < 0 {
				rank += size
			}
			return int(max(min(rank, size-one(upper))+one(upper), 0))
		}, err
	case by == byScore:
		score, err := syntax.ParseScoreBound(word[one(open):])
		return func(c *Collection) int { return c.Rank(orderOf(score)+uint64(one(after)), nil) }, err
	case string(word) == "-":
		return func(*Collection) int { return 0 }, nil
	case string(word) == "+":
		return (*Collection).Len, nil
	case !open && (len(word) == 0 || word[0] != '['):
		return nil, syntax.Failure("ERR min or max not valid string range item")
	}
	name := word[1:]
	if after {
		name = append(slices.Clip(name), 0)
	}
	return func(c *Collection) int {
		if c.Len() == 0 {
			return 0
		}
		return c.Rank(c.At(0).Order, name)
	}, nil
}

// openSpan returns the collection under key, and its span between two words. If c is nil, failed is the reply.
func (t *Tx) openSpan(key []byte, of effect.Type, by measure, low, high []byte) (c *Collection, s span, failed value.Value) {
	from, badLow := by.parse(low, false)
	to, badHigh := by.parse(high, true)
	if err := cmp.Or(badLow, badHigh); err != nil {
		return nil, s, failure(err)
	}
	c, ok := t.Open(key, of)
	if !ok {
		return nil, s, value.Of(value.WrongType)
	}
	return c, span{from: from(c), to: to(c)}, failed
}

// onSpan returns the function of a command that counts a range, or removes it: key low high
func onSpan(by measure, removes bool) function {
	return func(t *Tx, args [][]byte) value.Value {
		c, s, failed := t.openSpan(args[1], effect.SortedSet, by, args[2], args[3])
		if c == nil {
			return failed
		}
		if removes {
			c.RemoveRange(s.from, s.to)
		}
		return value.Int(int64(s.len()))
	}
}

// A rangeForm is what the name of ZRANGE or its like says, and then its options.
type rangeForm struct {
	free   bool // options may choose the measure and the direction
	stores bool

	by                   measure
	backward, withScores bool
	offset, count        int64
}

func (f *rangeForm) parse(options [][]byte) (err error) {
	for f.count = -1; len(options) > 0 && err == nil; options = options[1:] {
		switch word := options[0]; {
		case syntax.Is(word, "withscores") && !f.stores:
			f.withScores = true
		case syntax.Is(word, "limit") && len(options) > 2:
			var badOffset error
			f.offset, badOffset = syntax.ParseInt(options[1])
			f.count, err = syntax.ParseInt(options[2])
			options, err = options[2:], cmp.Or(badOffset, err)
		case syntax.Is(word, "rev") && f.free && !f.backward:
			f.backward = true
		case syntax.Is(word, "byscore") && f.free && f.by == byRank:
			f.by = byScore
		case syntax.Is(word, "bylex") && f.free && f.by == byRank:
			f.by = byName
		default:
			err = syntax.ErrSyntax
		}
	}
	switch {
	case err == nil && f.count != -1 && f.by == byRank:
		return syntax.Failure("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case err == nil && f.withScores && f.by == byName:
		return syntax.Failure("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return err
}

// zrange returns the function of ZRANGE or its like: [destination] key start stop option…
func zrange(form rangeForm) function {
	return func(t *Tx, args [][]byte) value.Value {
		f, words := form, args[1+one(form.stores):]
		if err := f.parse(words[3:]); err != nil {
			return failure(err)
		}
		low, high := words[1], words[2]
		if f.backward && f.by != byRank {
			low, high = high, low
		}
		c, s, failed := t.openSpan(words[0], effect.SortedSet, f.by, low, high)
		s.backward = f.backward
		switch {
		case c == nil:
			return failed
		case f.by != byRank:
			s = s.limited(f.offset, f.count)
		case f.backward: // its ranks count from the end
			s.from, s.to = c.Len()-s.to, c.Len()-s.from
		}
		if f.stores {
			return t.store(args[1], effect.SortedSet, s.of(c))
		}
		return t.listSorted(s.of(c), f.withScores)
	}
}

func (t *Tx) listSorted(members iter.Seq[Member], withScores bool) value.Value {
	if withScores {
		return t.list(value.Pairs, members, showScored)
	}
	return t.list(value.Array, members, showName)
}

// store replaces key by a sorted set of the members, and returns their number. It has won even if that is 0.
func (t *Tx) store(key []byte, of effect.Type, members iter.Seq[Member]) value.Value {
	all := slices.Collect(members)
	if t.mayChange(len(all)) {
		c := t.Replace(key, of)
		for i := 0; i < len(all) && !t.stopped(); i++ {
			c.Put(all[i])
		}
	}
	return value.Sum(int64(len(all)))
}
