package eval

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the unions, intersections and differences of sorted sets. A member of a set has the score 1 in them.

func init() {
	for name, op := range map[string]setOperation{"zunion": union, "zinter": intersection, "zdiff": difference} {
		define(name, combine(combination{op: op}))
		define(name+"store", combine(combination{op: op, stores: true}))
	}
	define("zintercard", combine(combination{op: intersection, counts: true}))
}

type setOperation uint8

const (
	union setOperation = iota
	intersection
	difference
)

// A combination is what the name of ZUNION or its like says, and then its arguments.
type combination struct {
	op             setOperation
	stores, counts bool

	inputs     []weighted
	aggregate  func(a, b float64) float64
	withScores bool
	limit      int64 // of a count, or 0
}

type weighted struct {
	*Collection
	weight float64
}

// orZero stands in for a score that is not a number, as Redis does.
func orZero(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

func (w weighted) score(m Member) float64 {
	if w.of == effect.Set {
		return w.weight
	}
	return orZero(scoreOf(m) * w.weight)
}

// intersect adds the member m of a further input to its score. Here Redis does not take a product that is no number for 0:
// that makes a sum 0, and is passed over by MIN and MAX.
func (c *combination) intersect(t *Tx, score float64, input weighted, m Member) float64 {
	if t.rules.Level < cluster.ZInterLevel || input.of == effect.Set {
		return c.aggregate(score, input.score(m))
	}
	if product := scoreOf(m) * input.weight; !math.IsNaN(product) || !math.IsNaN(c.aggregate(0, product)) {
		return c.aggregate(score, product)
	}
	return score
}

func sumOfScores(a, b float64) float64 { return orZero(a + b) }

// combine returns the function of ZUNION or its like: [destination] numkeys key… option…
func combine(form combination) function {
	return func(t *Tx, args [][]byte) value.Value {
		c, words := form, args[1+one(form.stores):]
		n, err := syntax.ParseInt(words[0])
		switch {
		case err != nil:
			return failure(err)
		case n < 1:
			return failure(syntax.Failf("ERR at least 1 input key is needed for '%s' command", args[0]))
		case n >= int64(len(words)):
			return failure(syntax.ErrSyntax)
		}
		for _, key := range words[1 : 1+n] {
			input, ok := t.Open(key, effect.SortedSet)
			if !ok {
				input, ok = t.Open(key, effect.Set)
			}
			if !ok {
				return value.Of(value.WrongType)
			}
			c.inputs = append(c.inputs, weighted{input, 1})
		}
		if err := c.parse(words[1+n:]); err != nil {
			return failure(err)
		}
		members := c.members(t)
		if c.counts || t.stopped() {
			return value.Int(int64(len(members)))
		}
		slices.SortFunc(members, func(a, b Member) int { return cmp.Or(cmp.Compare(a.Order, b.Order), bytes.Compare(a.Name, b.Name)) })
		if c.stores {
			return t.store(args[1], effect.SortedSet, slices.Values(members))
		}
		return t.listSorted(slices.Values(members), c.withScores)
	}
}

func (c *combination) parse(options [][]byte) error {
	c.aggregate = sumOfScores
	for weighs := c.op != difference && !c.counts; len(options) > 0; {
		switch word := options[0]; {
		case weighs && syntax.Is(word, "weights") && len(options) > len(c.inputs):
			for i := range c.inputs {
				weight, ok := syntax.ParseScore(options[1+i])
				if !ok {
					return syntax.Failure("ERR weight value is not a float")
				}
				c.inputs[i].weight = weight
			}
			options = options[1+len(c.inputs):]
		case weighs && syntax.Is(word, "aggregate") && len(options) > 1:
			switch how := options[1]; {
			case syntax.Is(how, "sum"):
				c.aggregate = sumOfScores
			case syntax.Is(how, "min"):
				c.aggregate = math.Min
			case syntax.Is(how, "max"):
				c.aggregate = math.Max
			default:
				return syntax.ErrSyntax
			}
			options = options[2:]
		case syntax.Is(word, "withscores") && !c.stores && !c.counts:
			c.withScores, options = true, options[1:]
		case syntax.Is(word, "limit") && c.counts && len(options) > 1:
			limit, err := syntax.ParseInt(options[1])
			if err != nil || limit < 0 {
				return syntax.Failure("ERR LIMIT can't be negative")
			}
			c.limit, options = limit, options[2:]
		default:
			return syntax.ErrSyntax
		}
	}
	return nil
}

// members returns the result, unsorted. An intersection reads only its smallest input whole, and a difference only its first.
func (c *combination) members(t *Tx) (members []Member) {
	if c.op != difference {
		slices.SortStableFunc(c.inputs, func(a, b weighted) int { return cmp.Compare(a.Len(), b.Len()) })
	}
	if c.op == union {
		return c.union(t)
	}
	first := c.inputs[0]
	for m := range first.Range(0, first.Len()) {
		t.charge(keptWork * len(m.Name) * len(c.inputs))
		score, wanted := first.score(m), true
		for i := 1; i < len(c.inputs) && wanted && !t.stopped(); i++ {
			other, ok := c.inputs[i].Get(m.Name)
			wanted = ok == (c.op == intersection)
			if ok {
				score = c.intersect(t, score, c.inputs[i], other)
			}
		}
		if wanted {
			members = c.keep(t, members, Member{Name: m.Name, Order: orderOf(score)})
		}
		if t.stopped() || c.limit > 0 && int64(len(members)) == c.limit {
			break
		}
	}
	return members
}

// keep adds m to the result. To index and sort that takes far longer than to read it, so one that is too large fails before it is whole.
func (c *combination) keep(t *Tx, members []Member, m Member) []Member {
	if !c.counts {
		t.chargeForReads(searchReads)
	}
	if c.stores {
		t.mayChange(len(members) + 1)
	}
	return append(members, m)
}

func (c *combination) union(t *Tx) (members []Member) {
	places := map[string]int{}
	for _, input := range c.inputs {
		for m := range input.Range(0, input.Len()) {
			t.charge(keptWork * len(m.Name))
			if t.stopped() {
				return nil
			}
			if i, ok := places[string(m.Name)]; ok {
				members[i].Order = orderOf(c.aggregate(scoreOf(members[i]), input.score(m)))
			} else {
				places[string(m.Name)] = len(members)
				members = c.keep(t, members, Member{Name: m.Name, Order: orderOf(input.score(m))})
			}
		}
	}
	return members
}
