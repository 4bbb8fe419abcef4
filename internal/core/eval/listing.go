package eval

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has what the commands of several types of collection share: lists of members, scans and samples.

// A shower appends the elements of a reply that stand for m.
type shower func(dst []byte, m Member) []byte

func showName(dst []byte, m Member) []byte    { return value.BytesOf(m.Name).Append(dst) }
func showPayload(dst []byte, m Member) []byte { return value.BytesOf(m.Payload).Append(dst) }
func showBoth(dst []byte, m Member) []byte    { return showPayload(showName(dst, m), m) }

// list returns an aggregate of the members.
func (t *Tx) list(kind value.Kind, members iter.Seq[Member], show shower) value.Value {
	var body []byte
	for m := range members {
		body = show(body, m)
		if !t.mayReply(len(body)) {
			break
		}
	}
	return value.WithBody(kind, body)
}

// mayReply reports whether a reply may have that size. If not, the command fails.
func (t *Tx) mayReply(size int) bool {
	if size > command.MaxResponse {
		t.passed = &errLargeListing
	}
	return !t.stopped()
}

// forEachName returns the function of HMGET or its like, given that for one name.
func forEachName(get func(*Collection, [][]byte) value.Value) func(*Collection, [][]byte) value.Value {
	return func(c *Collection, names [][]byte) value.Value {
		var body []byte
		for ; c.t.mayReply(len(body)) && len(names) > 0; names = names[1:] {
			body = get(c, names).Append(body)
		}
		return value.WithBody(value.Array, body)
	}
}

func length(c *Collection, _ [][]byte) value.Value { return value.Int(int64(c.Len())) }

// removeNamed has won if it has removed a member.
func removeNamed(c *Collection, names [][]byte) value.Value {
	var n int64
	for _, name := range names {
		n += one(c.Remove(name))
	}
	return value.Int(n)
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

var errBadCursor = value.ErrorOf("ERR invalid cursor")

// A step of a scan pauses after so many members, or so many bytes of reply, whatever its COUNT.
const (
	maxScanCount = 4096
	maxScanBytes = command.MaxValue
)

// scanOf returns the function of HSCAN or its like: key cursor [MATCH pattern] [COUNT n]
func scanOf(of effect.Type, show shower) function {
	return func(t *Tx, args [][]byte) value.Value {
		cursor, err := strconv.ParseUint(string(args[2]), 10, 64)
		if err != nil {
			return errBadCursor
		}
		c, ok := t.Open(args[1], of)
		if !ok {
			return value.Of(value.WrongType)
		}
		pattern, count, err := syntax.ParseScanOptions(args[3:])
		if err != nil && c.Len() > 0 { // Redis reads the options last
			return failure(err)
		}
		var body []byte
		_, retried, _ := bytes.Cut(pattern, []byte("*"))
		next := c.Scan(cursor, int(min(count, maxScanCount)), func(m Member) (roomy bool) {
			t.charge(patternWork * (len(pattern) + len(retried)*len(m.Name)))
			if t.mayReply(len(body)) && (pattern == nil || syntax.Match(pattern, m.Name)) {
				body = show(body, m)
			}
			return len(body) < maxScanBytes
		})
		return value.ArrayOf(value.BytesOf(strconv.AppendUint(nil, next, 10)), value.WithBody(value.Array, body))
	}
}

// Random returns a number below n. In the log it depends only on the request's ID and the group's version.
func (t *Tx) Random(n int) int {
	t.draws++
	return int(xxh3.HashSeed(t.id[:], t.view.Version()<<20+t.draws) % uint64(n))
}

// sample yields count different members, or all if there are fewer. If count is negative, it yields -count that may repeat.
func (c *Collection) sample(count int64) iter.Seq[Member] {
	n := c.Len()
	if count >= int64(n) || n == 0 {
		return c.Range(0, n)
	}
	return func(yield func(Member) bool) {
		moved := map[int]int{} // by a shuffle of the ranks, plus one
		rankAt := func(i int) int { return cmp.Or(moved[i], i+1) - 1 }
		for i := 0; int64(i) < max(count, -count) && !c.t.stopped(); i++ {
			rank := c.t.Random(n)
			if count > 0 {
				j := i + c.t.Random(n-i)
				rank, moved[j] = rankAt(j), rankAt(i)+1
			}
			if !yield(c.At(rank)) {
				return
			}
		}
	}
}

var (
	errCountRange    = value.ErrorOf("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
	errNegativeCount = value.ErrorOf("ERR value is out of range, must be positive")
	errOutOfRange    = value.ErrorOf("ERR value is out of range")
)

// sampleOf returns the function of HRANDFIELD or its like: key [count [option]], where the option asks for pairs.
func sampleOf(of effect.Type, option string, showPair shower) function {
	return func(t *Tx, args [][]byte) value.Value {
		count, paired := int64(1), len(args) > 3
		if len(args) > 2 {
			var err error
			count, err = syntax.ParseInt(args[2])
			switch {
			case err != nil:
				return failure(err)
			case count == math.MinInt64:
				return errCountRange
			case len(args) > 4 || paired && !syntax.Is(args[3], option):
				return failure(syntax.ErrSyntax)
			case paired && max(count, -count) > math.MaxInt64/2:
				return errOutOfRange
			}
		}
		c, ok := t.Open(args[1], of)
		switch {
		case !ok:
			return value.Of(value.WrongType)
		case paired:
			return t.list(value.Pairs, c.sample(count), showPair)
		case len(args) > 2:
			return t.list(value.Array, c.sample(count), showName)
		case c.Len() == 0:
			return value.Of(value.Nil)
		}
		return value.BytesOf(c.At(t.Random(c.Len())).Name)
	}
}
