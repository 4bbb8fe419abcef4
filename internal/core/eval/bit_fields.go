package eval

import (
	"bytes"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	define("bitfield", func(t *Tx, args [][]byte) value.Value { return bitField(t, args, false) })
	define("bitfield_ro", func(t *Tx, args [][]byte) value.Value { return bitField(t, args, true) })
}

// A fieldStep is a GET, SET or INCRBY of an integer in a string's bits.
type fieldStep struct {
	writes, adds  bool
	signed        bool
	width, offset int
	operand       int64
	overflow      overflowRule
}

type overflowRule int

const (
	wrapAround overflowRule = iota
	saturate
	failStep
)

var overflowNames = []string{wrapAround: "wrap", saturate: "sat", failStep: "fail"}

func parseFieldSteps(words [][]byte) (steps []fieldStep, err error) {
	for overflow := wrapAround; len(words) > 0; {
		s, length := fieldStep{overflow: overflow, adds: syntax.Is(words[0], "incrby")}, 3
		switch {
		case syntax.Is(words[0], "overflow") && len(words) > 1:
			overflow = overflowRule(slices.IndexFunc(overflowNames, func(name string) bool { return syntax.Is(words[1], name) }))
			if overflow < 0 {
				return nil, syntax.Failure("ERR Invalid OVERFLOW type specified")
			}
			words = words[2:]
			continue
		case (s.adds || syntax.Is(words[0], "set")) && len(words) > 3:
			s.writes, length = true, 4
		case !syntax.Is(words[0], "get") || len(words) < length:
			return nil, syntax.ErrSyntax
		}
		if err := s.parse(words[1:length]); err != nil {
			return nil, err
		}
		steps, words = append(steps, s), words[length:]
	}
	return steps, nil
}

// parse reads: type offset [operand]
func (s *fieldStep) parse(words [][]byte) error {
	s.signed = bytes.HasPrefix(words[0], []byte("i"))
	width, err := syntax.ParseInt(words[0][min(len(words[0]), 1):])
	if err != nil || !s.signed && words[0][0] != 'u' || width < 1 || width > 63+one(s.signed) {
		return syntax.Failure("ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.")
	}
	s.width = int(width)
	if index, ok := bytes.CutPrefix(words[1], []byte("#")); ok {
		s.offset, err = parseBitOffset(index, s.width)
	} else {
		s.offset, err = parseBitOffset(words[1], 1)
	}
	if err == nil && s.writes {
		s.operand, err = syntax.ParseInt(words[2])
	}
	return err
}

// number returns what the low bits of n stand for.
func (s fieldStep) number(n uint64) int64 {
	spare := 64 - s.width
	if s.signed {
		return int64(n<<spare) >> spare
	}
	return int64(n << spare >> spare)
}

// after returns the field's new number, unless that does not fit and the step is to fail.
func (s fieldStep) after(old int64) (n int64, ok bool) {
	least, most := int64(0), int64(math.MaxInt64)>>(63-s.width+int(one(s.signed)))
	if s.signed {
		least = -most - 1
	}
	n = s.operand
	if s.adds {
		n += old
	}
	wrapped := s.adds && (n < old) != (s.operand < 0)
	switch {
	case !wrapped && least <= n && n <= most, s.overflow == wrapAround:
		return s.number(uint64(n)), true
	case s.overflow == failStep:
		return old, false
	case s.operand < 0 && (s.signed || s.adds): // Redis takes a negative number for a large one when it sets an unsigned field
		return least, true
	}
	return most, true
}

// BITFIELD key [GET type offset | SET type offset n | INCRBY type offset n | OVERFLOW rule]… has lost if each of its writes has failed.
func bitField(t *Tx, args [][]byte, readOnly bool) value.Value {
	steps, err := parseFieldSteps(args[2:])
	if err != nil {
		return failure(err)
	}
	end := 0 // of the bits that are written
	for _, s := range steps {
		if s.writes {
			end = max(end, s.offset+s.width)
		}
	}
	key := args[1]
	switch k := t.Get(key); {
	case end > 0 && readOnly:
		return value.ErrorOf("ERR BITFIELD_RO only supports the GET subcommand")
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case end > 8*command.MaxValue:
		return value.Of(value.TooLarge)
	case end > 8*len(k.Value): // as in Redis, the string grows even for a step that fails
		t.setBits(key, k, end-1, 1, 0)
	}
	var body []byte
	won := end == 0
	for i := 0; i < len(steps) && !t.stopped(); i++ {
		t.charge(keyWork)
		s, k := steps[i], t.Get(key)
		old := s.number(bitsAt(k.Value, s.offset, s.width))
		reply := value.Int(old)
		if n, ok := s.after(old); s.writes && !ok {
			reply = value.Of(value.Nil)
		} else if s.writes {
			t.setBits(key, k, s.offset, s.width, uint64(n))
			won = true
			if s.adds {
				reply = value.Int(n)
			}
		}
		body = reply.Append(body)
	}
	return t.judged(value.WithBody(value.Array, body), won)
}
