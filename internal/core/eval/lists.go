package eval

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands on one list. Those that choose among several keys are in pops.go.

func init() {
	defineOn(effect.ListType, "lpush", push(false, true))
	defineOn(effect.ListType, "rpush", push(true, true))
	defineOn(effect.ListType, "lpushx", push(false, false))
	defineOn(effect.ListType, "rpushx", push(true, false))
	define("lpop", lpop(false))
	define("rpop", lpop(true))
	define("linsert", linsert)
	defineOn(effect.ListType, "lset", lset)
	define("lrem", lrem)
	define("ltrim", ltrim)

	defineOn(effect.ListType, "llen", length)
	defineOn(effect.ListType, "lindex", lindex)
	define("lrange", lrange)
	define("lpos", lpos)
}

// LPUSH key element…, and its like
func push(atLast, creates bool) func(*Collection, [][]byte) value.Value {
	return func(c *Collection, elements [][]byte) value.Value {
		if creates || c.Len() > 0 {
			deque{c}.push(atLast, elements...)
		}
		return length(c, nil)
	}
}

// LPOP key [count], and RPOP
func lpop(atLast bool) function {
	return func(t *Tx, args [][]byte) value.Value {
		count, counted := int64(1), len(args) > 2
		if len(args) > 3 {
			return failure(syntax.ErrArity(string(args[0])))
		}
		if counted {
			n, err := syntax.ParseInt(args[2])
			if err != nil || n < 0 {
				return errNegativeCount
			}
			count = n
		}
		d, ok := t.openDeque(args[1])
		switch {
		case !ok:
			return value.Of(value.WrongType)
		case d.Len() == 0 && counted:
			return value.Of(value.NilArray)
		case d.Len() == 0:
			return value.Of(value.Nil)
		case counted:
			return t.judged(d.popMany(atLast, count), count > 0)
		}
		return d.popOne(atLast)
	}
}

func (d deque) popMany(atLast bool, count int64) value.Value {
	return d.t.list(value.Array, slices.Values(d.pop(atLast, count)), showPayload)
}

func (d deque) popOne(atLast bool) value.Value {
	if members := d.pop(atLast, 1); len(members) > 0 {
		return value.BytesOf(members[0].Payload)
	}
	return value.Of(value.Nil)
}

// LINSERT key BEFORE | AFTER pivot element
func linsert(t *Tx, args [][]byte) value.Value {
	after := syntax.Is(args[2], "after")
	if !after && !syntax.Is(args[2], "before") {
		return failure(syntax.ErrSyntax)
	}
	d, ok := t.openDeque(args[1])
	switch {
	case !ok:
		return value.Of(value.WrongType)
	case d.Len() == 0:
		return value.Int(0)
	}
	pivot := -1
	for pivot = range d.matches(span{to: d.Len()}, args[3]) {
		break
	}
	if pivot < 0 {
		return t.judged(value.Int(-1), false)
	}
	d.insert(pivot+int(one(after)), args[4])
	return length(d.Collection, nil)
}

// atIndex returns the member at an index, which counts from the right if it is negative.
func atIndex(c *Collection, word []byte) (m Member, ok bool, err error) {
	i, err := syntax.ParseInt(word)
	if i < 0 {
		i += int64(c.Len())
	}
	if err != nil || i < 0 || i >= int64(c.Len()) {
		return m, false, err
	}
	return c.At(int(i)), true, nil
}

// LINDEX key index
func lindex(c *Collection, args [][]byte) value.Value {
	switch m, ok, err := atIndex(c, args[0]); {
	case err != nil && c.Len() > 0:
		return failure(err)
	case ok:
		return value.BytesOf(m.Payload)
	}
	return value.Of(value.Nil)
}

// LSET key index element
func lset(c *Collection, args [][]byte) value.Value {
	m, ok, err := atIndex(c, args[0])
	switch {
	case c.Len() == 0:
		return errNoKey
	case err != nil:
		return failure(err)
	case !ok:
		return value.ErrorOf("ERR index out of range")
	}
	m.Payload = args[1]
	c.Put(m)
	return value.Of(value.OK)
}

// parseSigned reads a number whose sign is a direction.
func parseSigned(word []byte) (n int64, backward bool, failed value.Value) {
	n, err := syntax.ParseInt(word)
	switch {
	case err != nil:
		failed = failure(err)
	case n == math.MinInt64:
		failed = errCountRange
	}
	return max(n, -n), n < 0, failed
}

// LREM key count element
func lrem(t *Tx, args [][]byte) value.Value {
	most, backward, failed := parseSigned(args[2])
	if failed.Failed() {
		return failed
	}
	d, ok := t.openDeque(args[1])
	if !ok {
		return value.Of(value.WrongType)
	}
	var found []Member
	for _, m := range d.matches(span{0, d.Len(), backward}, args[3]) {
		found = append(found, m)
		if int64(len(found)) == most {
			break
		}
	}
	if len(found) > 0 {
		d.remove(d.bounds(), found)
	}
	return value.Int(int64(len(found)))
}

// LRANGE key start stop
func lrange(t *Tx, args [][]byte) value.Value {
	c, s, failed := t.openSpan(args[1], effect.ListType, byRank, args[2], args[3])
	if c == nil {
		return failed
	}
	return t.list(value.Array, s.of(c), showPayload)
}

// LTRIM key start stop makes the list anew if it keeps far less than it removes, unless there is no memory for that.
// It writes many bytes again only if it may not remove so many elements.
func ltrim(t *Tx, args [][]byte) value.Value {
	c, kept, failed := t.openSpan(args[1], effect.ListType, byRank, args[2], args[3])
	if c == nil {
		return failed
	}
	switch d, removed := (deque{c}), c.Len()-kept.len(); {
	case removed == 0:
	case kept.len() == 0:
		d.clear()
	case removed > 2*kept.len() && !t.rules.Full && (removed > t.changesLeft() || d.hasFewBytes(kept)):
		if t.mayChange(kept.len()) {
			d.keepOnly(kept)
		}
	case t.mayChange(removed):
		d.pop(true, int64(c.Len()-kept.to))
		d.pop(false, int64(kept.from))
	}
	return value.Of(value.OK)
}

func (d deque) hasFewBytes(s span) bool {
	left := 256 << 10 // a sixteenth of what a script may write
	for m := range s.of(d.Collection) {
		if left -= len(m.Payload); left < 0 {
			return false
		}
	}
	return true
}

func (d deque) keepOnly(kept span) {
	members := slices.Collect(kept.of(d.Collection))
	d.clear()
	for i := 0; i < len(members) && !d.t.stopped(); i++ {
		d.push(true, members[i].Payload)
	}
}

var errRankZero = value.ErrorOf("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")

// A search is the options of LPOS.
type search struct {
	nth, count, maxLen int64 // the count is -1 if none is given
	backward           bool
}

func parseSearch(words [][]byte) (s search, failed value.Value) {
	natural := func(option string) int64 {
		n, err := syntax.ParseInt(words[1])
		if err != nil || n < 0 {
			failed = value.ErrorOf("ERR " + option + " can't be negative")
		}
		return n
	}
	for s = (search{nth: 1, count: -1}); len(words) > 0 && !failed.Failed(); words = words[2:] {
		switch {
		case len(words) > 1 && syntax.Is(words[0], "rank"):
			s.nth, s.backward, failed = parseSigned(words[1])
			if s.nth == 0 && !failed.Failed() {
				failed = errRankZero
			}
		case len(words) > 1 && syntax.Is(words[0], "count"):
			s.count = natural("COUNT")
		case len(words) > 1 && syntax.Is(words[0], "maxlen"):
			s.maxLen = natural("MAXLEN")
		default:
			return s, failure(syntax.ErrSyntax)
		}
	}
	return s, failed
}

// LPOS key element [RANK n] [COUNT n] [MAXLEN n]
func lpos(t *Tx, args [][]byte) value.Value {
	s, failed := parseSearch(args[3:])
	if failed.Failed() {
		return failed
	}
	d, ok := t.openDeque(args[1])
	if !ok {
		return value.Of(value.WrongType)
	}
	var body []byte
	var seen int64
	for rank := range d.matches(span{0, d.Len(), s.backward}.limited(0, cmp.Or(s.maxLen, -1)), args[2]) {
		seen++
		if seen < s.nth {
			continue
		}
		if s.count < 0 {
			return value.Int(int64(rank))
		}
		body = value.Int(int64(rank)).Append(body)
		if !t.mayReply(len(body)) || seen-s.nth+1 == s.count {
			break
		}
	}
	if s.count < 0 {
		return value.Of(value.Nil)
	}
	return value.WithBody(value.Array, body)
}
