package family

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Numbers are multiples of a quarter, which a float64 holds exactly.
var fieldValue = func(dice *rand.Rand) []string {
	if dice.IntN(150) == 0 {
		return []string{strings.Repeat("v", 2100)}
	}
	return []string{oneOf(dice, "0", "7", "-12", "2.5", "", "ann", fmt.Sprint("v", dice.IntN(1e6)), strings.Repeat("w", dice.IntN(40)))}
}

var hashes = &Family{
	Type: "hash",
	Forms: []string{
		"HSET key field value", "HSET key field value", "HSET key pairs", "HMSET key pairs", "HSETNX key field value",
		"HDEL key field", "HDEL key fields", "HINCRBY key field n", "HINCRBYFLOAT key field x",
		"HGET key field", "HMGET key fields", "HEXISTS key field", "HSTRLEN key field", "HLEN key", "HGETALL key", "HKEYS key", "HVALS key",
		"HSCAN key 0 COUNT 4000 MATCH pattern", "HRANDFIELD key", "HRANDFIELD key n", "HRANDFIELD key n WITHVALUES",
	},
	TimedForms: []string{"HSCAN key cursor COUNT few", "HSCAN key cursor COUNT few"},
	OddForms: []string{
		"HSET key field", "HSET key field value field", "HMSET key field value field", "HGET key", "HSET key field odd", "HSET key field odd", "HSET key odd odd",
		"HINCRBY key field odd", "HINCRBYFLOAT key field odd", "HSCAN key X", "HSCAN key 0 COUNT 0", "HSCAN key 0 COUNT X", "HSCAN key 0 MATCH", "HSCAN key 0 nonsense 1",
		"HRANDFIELD key X", "HRANDFIELD key 1 nonsense", "HRANDFIELD key 1 WITHVALUES 1", "HRANDFIELD key -9223372036854775808",
		"HRANDFIELD key 9223372036854775807", "HRANDFIELD key -9223372036854775807 WITHVALUES",
	},
	Words: map[string]func(*rand.Rand) []string{
		"cursor": cursor, "few": few,
		"field": memberName, "value": fieldValue, "fields": several(memberName), "pairs": several(memberName, fieldValue),
		"n": among("0", "1", "-1", "3", "-7", "12", "200"), "x": among("0", "0.25", "-2.5", "10"), "pattern": among("*", "m1*", "m?", "*7", "m[2-4]0"),
		"odd": among("9223372036854775807", "-9223372036854775808", "007", "+1", " 1", "1e3", "0.1", "1e300", "1e5000", "inf", "nan", "a\r\nb\x00"),
	},
	Dump: "HGETALL key",
	Commands: map[string]Command{
		"HSET": writes("hash", func(fields map[string]string, args []string) Want {
			return exactly(integer(setFields(fields, args)))
		}),
		"HMSET": writes("hash", func(fields map[string]string, args []string) Want {
			setFields(fields, args)
			return exactly(okay)
		}),
		"HSETNX": writes("hash", func(fields map[string]string, args []string) Want {
			if _, ok := fields[args[0]]; ok {
				return exactly(integer(0))
			}
			return exactly(integer(setFields(fields, args)))
		}),
		"HDEL": writes("hash", remove),
		"HINCRBY": writes("hash", func(fields map[string]string, args []string) Want {
			n, err := strconv.ParseInt(numberIn(fields, args[0]), 10, 64)
			if err != nil {
				return failure("not an integer")
			}
			n += number(args[1])
			fields[args[0]] = fmt.Sprint(n)
			return exactly(integer(n))
		}),
		"HINCRBYFLOAT": writes("hash", func(fields map[string]string, args []string) Want {
			x, err := strconv.ParseFloat(numberIn(fields, args[0]), 64)
			if err != nil {
				return failure("not a float")
			}
			by, _ := strconv.ParseFloat(args[1], 64)
			fields[args[0]] = strconv.FormatFloat(x+by, 'f', -1, 64)
			return exactly(bulk(fields[args[0]]))
		}),

		"HGET":  reads("hash", nil, func(fields map[string]string, args []string) Want { return exactly(valueOf(fields, args[0])) }),
		"HMGET": reads("hash", nil, valuesOf),
		"HEXISTS": reads("hash", nil, func(fields map[string]string, args []string) Want {
			_, ok := fields[args[0]]
			return exactly(flag(ok))
		}),
		"HSTRLEN":    reads("hash", nil, func(fields map[string]string, args []string) Want { return exactly(integer(len(fields[args[0]]))) }),
		"HLEN":       reads("hash", nil, length),
		"HGETALL":    reads("hash", unordered(2), func(fields map[string]string, _ []string) Want { return inAnyOrder(2, matching(fields, "*", 0, 2)) }),
		"HKEYS":      reads("hash", unordered(1), func(fields map[string]string, _ []string) Want { return inAnyOrder(1, matching(fields, "*", 0, 1)) }),
		"HVALS":      reads("hash", unordered(1), func(fields map[string]string, _ []string) Want { return inAnyOrder(1, matching(fields, "*", 1, 2)) }),
		"HSCAN":      scan("hash", 2),
		"HRANDFIELD": reads("hash", random, sample),
	},
}

func setFields(fields map[string]string, pairs []string) (added int) {
	before := len(fields)
	for pair := range slices.Chunk(pairs, 2) {
		fields[pair[0]] = pair[1]
	}
	return len(fields) - before
}

func numberIn(fields map[string]string, name string) string {
	if text, ok := fields[name]; ok {
		return text
	}
	return "0"
}

func valueOf(members map[string]string, name string) Reply {
	if text, ok := members[name]; ok {
		return bulk(text)
	}
	return null
}

func valuesOf(members map[string]string, names []string) Want {
	values := array()
	for _, name := range names {
		values.Elements = append(values.Elements, valueOf(members, name))
	}
	return exactly(values)
}

// matching returns a range of the pair (name, value) for each member whose name fits the pattern.
func matching(members map[string]string, pattern string, from, to int) (elements []Reply) {
	for name, text := range members {
		if ok, _ := path.Match(pattern, name); ok {
			elements = append(elements, []Reply{bulk(name), bulk(text)}[from:to]...)
		}
	}
	return elements
}

// cursor draws the start of a scan of a hash or a set, or a place within one.
func cursor(dice *rand.Rand) []string {
	return []string{fmt.Sprint(oneOf(dice, 0, dice.Int64N(1<<48)))}
}

var few = among("1", "3", "10", "70")

// page is one step of a scan: members that there are, each once. One from 0 to 0 has them all, and one that does not end has its COUNT.
func page(members map[string]string, stride int, args []string) Want {
	return func(got Reply) bool {
		if len(got.Elements) != 2 {
			return false
		}
		seen := map[string]bool{}
		for group := range slices.Chunk(got.Elements[1].Elements, stride) {
			payload, ok := members[group[0].Text]
			if !ok || seen[group[0].Text] || stride == 2 && group[len(group)-1].Text != payload {
				return false
			}
			seen[group[0].Text] = true
		}
		if got.Elements[0].Text != "0" {
			return len(seen) >= int(number(args[2]))
		}
		return args[0] != "0" || len(seen) == len(members)
	}
}

// scan is HSCAN or its like. With a pattern, which comes last, its COUNT leaves nothing for a second step.
func scan(typeName string, stride int) Command {
	loosen := func(r *Reply, _ []string) { r.Elements[1].sort(stride) }
	return reads(typeName, loosen, func(members map[string]string, args []string) Want {
		if !slices.Contains(args, "MATCH") {
			return page(members, stride, args)
		}
		all := inAnyOrder(stride, matching(members, args[len(args)-1], 0, stride))
		return func(got Reply) bool {
			return len(got.Elements) == 2 && got.Elements[0].Text == "0" && all(got.Elements[1])
		}
	})
}
