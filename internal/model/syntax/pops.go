package syntax

import (
	"math"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the pops that can block, and the words of all pops that name several keys.

// blockingPops have the numbers from 40 to 47, and their twins in [Hiding] those from 49 to 55.
var blockingPops = since(cluster.ListLevel, []*Command{
	{Name: "blpop", Number: 40, Arity: -3, Keys: beforeTimeout, Blocks: popBlock(ParseBlockingPop)},
	{Name: "brpop", Number: 41, Arity: -3, Keys: beforeTimeout, Blocks: popBlock(ParseBlockingPop)},
	{Name: "blmpop", Number: 42, Arity: -5, Keys: Movable, FindKeys: countedKeysAfterTimeout, Blocks: popBlock(ListEnds.ParseBlockingMultiPop)},
	{Name: "blmove", Number: 43, Arity: 6, Keys: twoKeys, Blocks: popBlock(ParseMove)},
	{Name: "brpoplpush", Number: 44, Arity: 4, Keys: twoKeys, Blocks: popBlock(ParseMove)},
	{Name: "bzpopmin", Number: 45, Arity: -3, Keys: beforeTimeout, Blocks: popBlock(ParseBlockingPop)},
	{Name: "bzpopmax", Number: 46, Arity: -3, Keys: beforeTimeout, Blocks: popBlock(ParseBlockingPop)},
	{Name: "bzmpop", Number: 47, Arity: -5, Keys: Movable, FindKeys: countedKeysAfterTimeout, Blocks: popBlock(ScoreEnds.ParseBlockingMultiPop)},
})

// WouldPop is the probe of those: a null if all its keys are absent. No words give it.
var WouldPop = &Command{Name: "blpop", Number: 48, Arity: -2, Keys: AllKeys, Reads: true, Level: cluster.ListLevel}

var beforeTimeout = KeyRange{First: 1, Last: -2, Step: 1}

func countedKeysAfterTimeout(args [][]byte) (KeyRange, error) {
	return KeyRange{First: 3, Last: 2 + max(keyCount(args[2:]), 1), Step: 1}, nil
}

// A Pop is the arguments of a command that takes from the first of its keys that is present.
type Pop struct {
	Keys     [][]byte
	FromLast bool // it takes from the right, or the highest scores
	ToLast   bool // a move adds on the right
	Count    int64

	millis int64
}

// Ends are the words for the first and the last end of a type of collection.
type Ends [2]string

// Those of lists and of sorted sets.
var (
	ListEnds  = Ends{"left", "right"}
	ScoreEnds = Ends{"min", "max"}
)

func (e Ends) isLast(word []byte) (bool, error) {
	if !Is(word, e[0]) && !Is(word, e[1]) {
		return false, ErrSyntax
	}
	return Is(word, e[1]), nil
}

// ParseMultiPop reads: name numkeys key… end [COUNT n]
func (e Ends) ParseMultiPop(args [][]byte) (p Pop, err error) {
	n, err := ParseInt(args[1])
	if err != nil || n < 1 {
		return p, Failure("ERR numkeys should be greater than 0")
	}
	if n > int64(len(args)-3) {
		return p, ErrSyntax
	}
	p.Keys, p.Count = args[2:2+n], 1
	p.FromLast, err = e.isLast(args[2+n])
	options := args[3+n:]
	if err == nil && len(options) > 1 && Is(options[0], "count") {
		p.Count, err = ParseInt(options[1])
		if err != nil || p.Count < 1 {
			return p, Failure("ERR count should be greater than 0")
		}
		options = options[2:]
	}
	if len(options) > 0 {
		return p, ErrSyntax
	}
	return p, err
}

// ParseBlockingMultiPop is that with a timeout before numkeys.
func (e Ends) ParseBlockingMultiPop(args [][]byte) (Pop, error) {
	p, err := e.ParseMultiPop(args[1:])
	if err == nil {
		p.millis, err = parseSeconds(args[1])
	}
	return p, err
}

// ParseBlockingPop reads: name key… timeout
func ParseBlockingPop(args [][]byte) (p Pop, err error) {
	p = Pop{Keys: args[1 : len(args)-1], FromLast: Is(args[0], "brpop") || Is(args[0], "bzpopmax"), Count: 1}
	p.millis, err = parseSeconds(args[len(args)-1])
	return p, err
}

// ParseMove reads: name source destination [end end] [timeout]
func ParseMove(args [][]byte) (p Pop, err error) {
	p = Pop{Keys: args[1:2], FromLast: true, Count: 1}
	rest := args[3:]
	if len(rest) >= 2 {
		p.FromLast, err = ListEnds.isLast(rest[0])
		if err == nil {
			p.ToLast, err = ListEnds.isLast(rest[1])
		}
		rest = rest[2:]
	}
	if err == nil && len(rest) > 0 {
		p.millis, err = parseSeconds(rest[0])
	}
	return p, err
}

// parseSeconds returns a timeout in milliseconds.
func parseSeconds(word []byte) (int64, error) {
	seconds, ok := ParseScore(word)
	switch ms := math.Ceil(seconds * 1000); {
	case !ok:
		return 0, Failure("ERR timeout is not a float or out of range")
	case ms < 0:
		return 0, errNegativeTimeout
	case ms > maxTimeout:
		return 0, errLongTimeout
	default:
		return int64(ms), nil
	}
}

// popBlock returns the Blocks of a pop. All pops of a key wait in one line.
func popBlock(parse func([][]byte) (Pop, error)) func([][]byte) *Block {
	return func(args [][]byte) *Block {
		p, err := parse(args)
		if err != nil {
			return nil
		}
		probe, _ := WouldPop.Query(nil, append(args[:1:1], p.Keys...))
		isEmpty := func(reply value.Value) bool { return reply.Kind == value.Nil || isNull(reply) }
		return &Block{Millis: p.millis, IsEmpty: isEmpty, Probe: probe, Line: "pop"}
	}
}
