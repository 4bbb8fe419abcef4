package eval

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A set's members have only names.

func init() {
	defineOn(effect.Set, "sadd", sadd)
	defineOn(effect.Set, "srem", removeNamed)
	define("spop", spop)
	define("smove", smove)
	defineOn(effect.Set, "scard", length)
	defineOn(effect.Set, "sismember", hexists)
	defineOn(effect.Set, "smismember", forEachName(hexists))
	defineOn(effect.Set, "smembers", listAll(value.Set, showName))
	define("sscan", scanOf(effect.Set, showName))
	define("srandmember", withAtMostACount(sampleOf(effect.Set, "", nil)))
	for name, op := range map[string]setOperation{"sunion": union, "sinter": intersection, "sdiff": difference} {
		define(name, combineSets(combination{op: op}))
		define(name+"store", combineSets(combination{op: op, stores: true}))
	}
	define("sintercard", sinterCard)
}

// SADD key member… has won if it has added one, so that it can be a claim. Otherwise it changes nothing.
func sadd(c *Collection, names [][]byte) value.Value {
	var added int64
	for _, name := range names {
		if _, had := c.Get(name); !had {
			added += one(c.Put(Member{Name: name}))
		}
	}
	return value.Int(added)
}

func withAtMostACount(f function) function {
	return func(t *Tx, args [][]byte) value.Value {
		if len(args) > 3 {
			return failure(syntax.ErrSyntax)
		}
		return f(t, args)
	}
}

var errNegativePops = errNegativeCount

// SPOP key [count] takes the same members on every replica: see [Tx.Random].
func spop(t *Tx, args [][]byte) value.Value {
	count := int64(1)
	switch {
	case len(args) > 3:
		return failure(syntax.ErrSyntax)
	case len(args) == 3:
		var err error
		count, err = syntax.ParseInt(args[2])
		if err != nil || count < 0 {
			return errNegativePops
		}
	}
	c, ok := t.Open(args[1], effect.Set)
	if !ok {
		return value.Of(value.WrongType)
	}
	all := count >= int64(c.Len())
	if !all && !t.mayChange(int(count)) {
		return t.whyStopped()
	}
	taken := slices.Collect(c.sample(count))
	if all {
		c.RemoveRange(0, c.Len())
	} else {
		c.removeEach(taken)
	}
	switch {
	case len(args) == 3:
		return t.list(value.Set, slices.Values(taken), showName)
	case len(taken) == 0:
		return value.Of(value.Nil)
	}
	return value.BytesOf(taken[0].Name)
}

// SMOVE source destination member
func smove(t *Tx, args [][]byte) value.Value {
	from, ok := t.Open(args[1], effect.Set)
	if ok && from.Len() == 0 {
		return value.Int(0)
	}
	to, toOK := t.Open(args[2], effect.Set)
	switch {
	case !ok || !toOK:
		return value.Of(value.WrongType)
	case from == to:
		return hexists(from, args[3:])
	case !from.Remove(args[3]):
		return value.Int(0)
	}
	sadd(to, args[3:])
	return value.Int(1)
}

// openSets makes the sets under keys c's inputs, unless one has another type.
func (c *combination) openSets(t *Tx, keys [][]byte) (ok bool) {
	c.aggregate = sumOfScores
	for _, key := range keys {
		input, ok := t.Open(key, effect.Set)
		if !ok {
			return false
		}
		c.inputs = append(c.inputs, weighted{input, 1})
	}
	return true
}

// combineSets returns the function of SUNION or its like: [destination] key…
func combineSets(form combination) function {
	return func(t *Tx, args [][]byte) value.Value {
		c := form
		if !c.openSets(t, args[1+one(c.stores):]) {
			return value.Of(value.WrongType)
		}
		members := slices.Values(c.members(t))
		if c.stores {
			return t.store(args[1], effect.Set, members)
		}
		return t.list(value.Set, members, showName)
	}
}

// SINTERCARD numkeys key… [LIMIT n]
func sinterCard(t *Tx, args [][]byte) value.Value {
	n, err := syntax.ParseInt(args[1])
	switch {
	case err != nil || n < 1:
		return value.ErrorOf("ERR numkeys should be greater than 0")
	case n > int64(len(args)-2):
		return value.ErrorOf("ERR Number of keys can't be greater than number of args")
	}
	c := combination{op: intersection, counts: true}
	if err := c.parse(args[2+n:]); err != nil {
		return failure(err)
	}
	if !c.openSets(t, args[2:2+n]) {
		return value.Of(value.WrongType)
	}
	return value.Int(int64(len(c.members(t))))
}
