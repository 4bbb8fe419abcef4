package eval

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A hash's field is a member's name, and its value the payload.

func init() {
	defineOn(effect.Hash, "hset", hset)
	defineOn(effect.Hash, "hmset", hmset)
	defineOn(effect.Hash, "hsetnx", hsetNX)
	defineOn(effect.Hash, "hdel", removeNamed)
	define("hincrby", hincrBy)
	define("hincrbyfloat", hincrByFloat)

	defineOn(effect.Hash, "hget", hget)
	defineOn(effect.Hash, "hmget", forEachName(hget))
	defineOn(effect.Hash, "hexists", hexists)
	defineOn(effect.Hash, "hstrlen", hstrlen)
	defineOn(effect.Hash, "hlen", length)
	defineOn(effect.Hash, "hgetall", listAll(value.Map, showBoth))
	defineOn(effect.Hash, "hkeys", listAll(value.Array, showName))
	defineOn(effect.Hash, "hvals", listAll(value.Array, showPayload))
	define("hscan", scanOf(effect.Hash, showBoth))
	define("hrandfield", sampleOf(effect.Hash, "withvalues", showBoth))
}

// HSET key field value… has won even if no field is new.
func hset(c *Collection, pairs [][]byte) value.Value {
	var added int64
	for ; len(pairs) > 0; pairs = pairs[2:] {
		added += one(c.Put(Member{Name: pairs[0], Payload: pairs[1]}))
	}
	return value.Sum(added)
}

// HMSET key field value…
func hmset(c *Collection, pairs [][]byte) value.Value {
	hset(c, pairs)
	return value.Of(value.OK)
}

// HSETNX key field value
func hsetNX(c *Collection, args [][]byte) value.Value {
	if _, ok := c.Get(args[0]); ok {
		return value.Int(0)
	}
	return hset(c, args)
}

// numberAt returns the text of the number in a field. An absent one counts as 0.
func numberAt(c *Collection, field []byte) []byte {
	if m, ok := c.Get(field); ok {
		return m.Payload
	}
	return []byte("0")
}

var (
	errFieldNotInteger = value.ErrorOf("ERR hash value is not an integer")
	errFieldNotFloat   = value.ErrorOf("ERR hash value is not a float")
	errInfiniteStep    = value.ErrorOf("ERR value is NaN or Infinity")
)

// HINCRBY key field n
func hincrBy(t *Tx, args [][]byte) value.Value {
	by, err := syntax.ParseInt(args[3])
	if err != nil {
		return failure(err)
	}
	c, ok := t.Open(args[1], effect.Hash)
	if !ok {
		return value.Of(value.WrongType)
	}
	old, err := syntax.ParseInt(numberAt(c, args[2]))
	sum := old + by
	switch {
	case err != nil:
		return errFieldNotInteger
	case (sum > old) != (by > 0):
		return value.Of(value.Overflow)
	}
	var digits [maxDigits]byte
	c.Put(Member{Name: args[2], Payload: strconv.AppendInt(digits[:0], sum, 10)})
	return value.Sum(sum)
}

// HINCRBYFLOAT key field x
func hincrByFloat(t *Tx, args [][]byte) value.Value {
	by, err := t.parseFloat(args[3])
	switch {
	case err != nil:
		return failure(err)
	case by.IsInf():
		return errInfiniteStep
	}
	c, ok := t.Open(args[1], effect.Hash)
	if !ok {
		return value.Of(value.WrongType)
	}
	old, err := t.parseFloat(numberAt(c, args[2]))
	if err != nil {
		return errFieldNotFloat
	}
	sum := t.addFloats(old, by)
	if !sum.Failed() {
		c.Put(Member{Name: args[2], Payload: sum.Body})
	}
	return sum
}

// HGET key field
func hget(c *Collection, args [][]byte) value.Value {
	if m, ok := c.Get(args[0]); ok {
		return value.BytesOf(m.Payload)
	}
	return value.Of(value.Nil)
}

// HEXISTS key field
func hexists(c *Collection, args [][]byte) value.Value {
	_, ok := c.Get(args[0])
	return value.Int(one(ok))
}

// HSTRLEN key field
func hstrlen(c *Collection, args [][]byte) value.Value {
	m, _ := c.Get(args[0])
	return value.Int(int64(len(m.Payload)))
}

// listAll returns the function of HGETALL or its like.
func listAll(kind value.Kind, show shower) func(*Collection, [][]byte) value.Value {
	return func(c *Collection, _ [][]byte) value.Value { return c.t.list(kind, c.Range(0, c.Len()), show) }
}
