package family

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

var (
	score = among("0", "1", "1", "2", "-3", "2.5", "-0.25", "7", "100")
	edge  = among("-inf", "+inf", "-inf", "+inf", "0", "(0", "1", "(1", "2.5", "(7", "-3")
)

// Ranges by name mean something only if all scores are equal, so they have keys apart.
var sortedSets = &Family{
	Type: "zset",
	Forms: []string{
		"ZADD key score name", "ZADD key pairs", "ZADD key pairs", "ZADD key pairs", "ZADD key flags pairs", "ZADD key flags INCR score name", "ZINCRBY key score name",
		"ZREM key names", "ZPOPMIN key", "ZPOPMAX key count", "ZMPOP 2 key key end COUNT 2", "BZPOPMIN key alike 0.001", "BZPOPMAX key 0.001", "BZMPOP 0.001 2 key alike end COUNT 2",
		"ZCARD key", "ZSCORE key name", "ZMSCORE key names", "ZRANK key name", "ZREVRANK key name WITHSCORE",
		"ZSCAN key 0 COUNT 4000 MATCH pattern", "ZRANDMEMBER key", "ZRANDMEMBER key rank WITHSCORES",
		"ZRANGE key rank rank", "ZRANGE key rank rank REV WITHSCORES", "ZREVRANGE key rank rank", "ZRANGE key edge edge BYSCORE LIMIT count rank",
		"ZRANGEBYSCORE key edge edge WITHSCORES", "ZREVRANGEBYSCORE key edge edge LIMIT count rank", "ZRANGESTORE key key rank rank", "ZCOUNT key edge edge",
		"ZREMRANGEBYRANK key rank rank", "ZREMRANGEBYSCORE key edge edge",
		"ZADD apart level", "ZRANGEBYLEX apart word word", "ZREVRANGEBYLEX apart word word LIMIT count rank", "ZLEXCOUNT apart word word", "ZREMRANGEBYLEX apart word word",
		"ZUNION 2 key key WEIGHTS 1 2 WITHSCORES", "ZINTER 2 key key AGGREGATE how WITHSCORES", "ZDIFF 2 key key", "ZINTERCARD 2 key key LIMIT count",
		"ZUNIONSTORE key 2 key key AGGREGATE MAX", "ZINTERSTORE key 2 key key AGGREGATE MIN", "ZDIFFSTORE key 2 key key",
	},
	OddForms: []string{
		"ZADD key odd name", "ZADD key odd name", "ZINCRBY key odd name", "ZADD key flags flags score name", "ZADD key INCR pairs", "ZADD key NX score", "ZADD key score name score",
		"ZPOPMIN key odd", "ZPOPMAX key", "ZPOPMIN key count", "ZPOPMIN key 1 1", "ZMPOP 1 key end", "ZMPOP odd key end", "ZMPOP 1 key X", "ZMPOP 1 key end COUNT odd", "ZMPOP 1 key end COUNT 1 COUNT 1",
		"BZPOPMIN key never", "BZMPOP never 1 key end", "BZMPOP 0 1 key LEFT",
		"ZRANK key name WITHSCORE", "ZRANK key name X", "ZRANK key name WITHSCORE X", "ZRANDMEMBER key rank", "ZRANDMEMBER key 1 X", "ZSCAN key X",
		"ZRANGE key odd odd", "ZRANGE key 0 -1 LIMIT rank rank", "ZRANGE key 0 1 REV REV", "ZRANGE key edge edge BYSCORE REV WITHSCORES", "ZRANGE key 0 1 BYSCORE BYLEX",
		"ZRANGE apart word word BYLEX REV", "ZRANGE apart word word BYLEX WITHSCORES", "ZRANGEBYLEX apart odd word", "ZRANGEBYSCORE key odd odd", "ZRANGEBYSCORE key 0 1 REV",
		"ZRANGEBYSCORE key 0 9 LIMIT count odd", "ZRANGEBYSCORE key 0 9 LIMIT X 1", "ZRANGESTORE key key edge edge BYSCORE REV LIMIT count rank", "ZRANGESTORE key key 0 1 WITHSCORES", "ZCOUNT key ( odd", "ZREMRANGEBYRANK key X 1",
		"ZUNION odd key", "ZUNION 1 key WEIGHTS X", "ZUNION 2 key key WEIGHTS 1", "ZINTER 1 key AGGREGATE X", "ZDIFF 1 key WEIGHTS 1", "ZDIFF 3 key key key WITHSCORES", "ZINTER 3 key key key",
		"ZUNION 2 key key", "ZINTERCARD 1 key LIMIT odd", "ZINTERCARD 1 key WITHSCORES", "ZUNIONSTORE key odd key", "ZINTERSTORE key 1 key WITHSCORES", "ZUNIONSTORE key 2 key key WEIGHTS 1 2",
	},
	Words: map[string]func(*rand.Rand) []string{
		"name": memberName, "names": several(memberName), "score": score, "pairs": several(score, memberName), "level": several(among("0"), memberName),
		"flags": among("NX", "XX", "GT", "LT", "CH", "CH"), "end": among("MIN", "MAX"), "how": among("SUM", "MIN", "MAX"),
		"rank": among("0", "0", "1", "3", "-1", "-1", "-2", "-70", "70", "999"), "count": among("0", "1", "2", "70"), "edge": edge, "never": wrongTimeout,
		"word": among("-", "+", "-", "+", "[m2", "(m2", "[m3", "(m100", "[", "[n"), "pattern": hashes.Words["pattern"],
		"odd": among("0", "-1", "X", "inf", "-inf", "nan", "1e400", "1e3", "1e21", "1e30", "1.5e-7", "0.001", "1234567.125", "9223372036854775807", "-9223372036854775808"),
	},
	Dump: "ZRANGE key 0 -1 WITHSCORES",
	Commands: map[string]Command{
		"ZADD":    writes("zset", addScores),
		"ZINCRBY": writes("zset", func(z map[string]string, args []string) Want { return addScores(z, append([]string{"INCR"}, args...)) }),
		"ZREM":    writes("zset", remove),
		"ZPOPMIN": writes("zset", func(z map[string]string, _ []string) Want { return exactly(listed(pop(z, false, 1), true)) }),
		"ZPOPMAX": writes("zset", func(z map[string]string, args []string) Want {
			return exactly(listed(pop(z, true, number(args[0])), true))
		}),
		"ZMPOP":    {Run: popFromFirst},
		"BZMPOP":   {Run: func(m *Model, args []string) Want { return popFromFirst(m, args[1:]) }},
		"BZPOPMIN": {Run: popKeyAndMember}, "BZPOPMAX": {Run: popKeyAndMember},

		"ZCARD":       reads("zset", nil, length),
		"ZSCORE":      reads("zset", nil, func(z map[string]string, args []string) Want { return exactly(valueOf(z, args[0])) }),
		"ZMSCORE":     reads("zset", nil, valuesOf),
		"ZRANK":       reads("zset", nil, rankOf(false)),
		"ZREVRANK":    reads("zset", nil, rankOf(true)),
		"ZSCAN":       scanOfScores(),
		"ZRANDMEMBER": reads("zset", random, sample),

		"ZRANGE": ranging(), "ZREVRANGE": ranging("REV"), "ZRANGEBYSCORE": ranging("BYSCORE"), "ZREVRANGEBYSCORE": ranging("BYSCORE", "REV"),
		"ZRANGEBYLEX": ranging("BYLEX"), "ZREVRANGEBYLEX": ranging("BYLEX", "REV"),
		"ZCOUNT": counting("BYSCORE"), "ZLEXCOUNT": counting("BYLEX"),
		"ZREMRANGEBYRANK": removing(), "ZREMRANGEBYSCORE": removing("BYSCORE"), "ZREMRANGEBYLEX": removing("BYLEX"),
		"ZRANGESTORE": {Run: func(m *Model, args []string) Want {
			if !m.allAre("zset", args[2:3]) {
				return failure("WRONGTYPE")
			}
			return m.store(args[1], inRange(m.Keys[args[2]].Members, args[3:]))
		}},

		"ZUNION": combining, "ZINTER": combining, "ZDIFF": combining, "ZINTERCARD": combining,
		"ZUNIONSTORE": {Run: combine}, "ZINTERSTORE": {Run: combine}, "ZDIFFSTORE": {Run: combine},
	},
}

type scored struct {
	name  string
	score float64
}

func float(text string) float64 {
	x, _ := strconv.ParseFloat(text, 64)
	return x
}

func decimal(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

func sorted(z map[string]string, backward bool) (all []scored) {
	for name, text := range z {
		all = append(all, scored{name, float(text)})
	}
	slices.SortFunc(all, func(a, b scored) int { return cmp.Or(cmp.Compare(a.score, b.score), strings.Compare(a.name, b.name)) })
	if backward {
		slices.Reverse(all)
	}
	return all
}

func listed(members []scored, withScores bool) Reply {
	r := array()
	for _, m := range members {
		r.Elements = append(r.Elements, bulk(m.name))
		if withScores {
			r.Elements = append(r.Elements, bulk(decimal(m.score)))
		}
	}
	return r
}

// option returns the words after the given one, or nil.
func option(args []string, word string) []string {
	if i := slices.Index(args, word); i >= 0 {
		return args[i+1:]
	}
	return nil
}

func addScores(z map[string]string, args []string) Want {
	first := slices.IndexFunc(args, func(word string) bool { return word < "A" })
	has := func(flag string) bool { return slices.Contains(args[:first], flag) }
	counted, last := 0, null
	for pair := range slices.Chunk(args[first:], 2) {
		text, had := z[pair[1]]
		old, score := float(text), float(pair[0])
		if has("INCR") {
			score += old
		}
		if had && (has("NX") || has("GT") && score <= old || has("LT") && score >= old) || !had && has("XX") {
			continue
		}
		if !had || has("CH") && score != old {
			counted++
		}
		z[pair[1]], last = decimal(score), bulk(decimal(score))
	}
	if has("INCR") {
		return exactly(last)
	}
	return exactly(integer(counted))
}

func pop(z map[string]string, backward bool, count int64) []scored {
	popped := sorted(z, backward)[:min(int(count), len(z))]
	for _, m := range popped {
		delete(z, m.name)
	}
	return popped
}

// popFromFirst is ZMPOP 2 key key MIN|MAX COUNT n.
func popFromFirst(m *Model, args []string) Want {
	return onFirst(m, args[2:4], writes("zset", func(z map[string]string, key []string) Want {
		pairs := array()
		for _, m := range pop(z, args[4] == "MAX", number(args[6])) {
			pairs.Elements = append(pairs.Elements, listed([]scored{m}, true))
		}
		return exactly(array(bulk(key[0]), pairs))
	}))
}

func popKeyAndMember(m *Model, args []string) Want {
	return onFirst(m, args[1:len(args)-1], writes("zset", func(z map[string]string, key []string) Want {
		return exactly(array(append([]Reply{bulk(key[0])}, listed(pop(z, args[0] == "BZPOPMAX", 1), true).Elements...)...))
	}))
}

// scanOfScores is ZSCAN, in which Valkey writes the scores of a large set with more digits than elsewhere.
func scanOfScores() Command {
	c := scan("zset", 2)
	sort := c.Loosen
	c.Loosen = func(r *Reply, args []string) {
		sort(r, args)
		for pair := range slices.Chunk(r.Elements[1].Elements, 2) {
			pair[1].Text = decimal(float(pair[1].Text))
		}
	}
	return c
}

func rankOf(backward bool) func(map[string]string, []string) Want {
	return func(z map[string]string, args []string) Want {
		switch rank := slices.IndexFunc(sorted(z, backward), func(m scored) bool { return m.name == args[0] }); {
		case rank < 0:
			return exactly(null)
		case len(args) > 1:
			return exactly(array(integer(rank), valueOf(z, args[0])))
		default:
			return exactly(integer(rank))
		}
	}
}

// inRange returns the members that ZRANGE gives for: start stop option…
func inRange(z map[string]string, args []string) (members []scored) {
	backward, low, high := slices.Contains(args, "REV"), args[0], args[1]
	byScore, byName := slices.Contains(args, "BYSCORE"), slices.Contains(args, "BYLEX")
	if backward && (byScore || byName) {
		low, high = high, low
	}
	for rank, m := range sorted(z, backward) {
		side := func(end string) int {
			switch {
			case byScore:
				return cmp.Compare(m.score, float(strings.TrimPrefix(end, "(")))
			case byName && (end == "-" || end == "+"):
				return strings.Compare(end, ",") // which lies between the two
			case byName:
				return strings.Compare(m.name, end[1:])
			case end[0] == '-':
				return rank - len(z) - int(number(end))
			}
			return rank - int(number(end))
		}
		if (side(low) > 0 || side(low) == 0 && low[0] != '(') && (side(high) < 0 || side(high) == 0 && high[0] != '(') {
			members = append(members, m)
		}
	}
	if limit := option(args, "LIMIT"); limit != nil {
		offset, count := int(number(limit[0])), int(number(limit[1]))
		if offset < 0 || offset > len(members) {
			return nil
		}
		members = members[offset:]
		if count >= 0 {
			members = members[:min(count, len(members))]
		}
	}
	return members
}

func ranging(options ...string) Command {
	return reads("zset", nil, func(z map[string]string, args []string) Want {
		return exactly(listed(inRange(z, slices.Concat(args, options)), slices.Contains(args, "WITHSCORES")))
	})
}

func counting(options ...string) Command {
	return reads("zset", nil, func(z map[string]string, args []string) Want {
		return exactly(integer(len(inRange(z, slices.Concat(args, options)))))
	})
}

func removing(options ...string) Command {
	return writes("zset", func(z map[string]string, args []string) Want {
		var names []string
		for _, m := range inRange(z, slices.Concat(args, options)) {
			names = append(names, m.name)
		}
		return remove(z, names)
	})
}

func (m *Model) allAre(typeName string, keys []string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return cmp.Or(m.Keys[key].Type, typeName) != typeName })
}

func (m *Model) store(key string, members []scored) Want {
	z := map[string]string{}
	for _, member := range members {
		z[member.name] = decimal(member.score)
	}
	m.Keys[key] = Key{Type: "zset", Members: z}
	if len(z) == 0 {
		delete(m.Keys, key)
	}
	return exactly(integer(len(z)))
}

var combining = Command{Reads: true, Run: combine}

// combine is ZUNION or its like, on two keys.
func combine(m *Model, args []string) Want {
	op, stores := strings.CutSuffix(strings.TrimSuffix(args[0], "CARD"), "STORE")
	keys := option(args, "2")[:2]
	if !m.allAre("zset", slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return isSet(m.Keys[key]) })) {
		return failure("WRONGTYPE")
	}
	first, second := m.Keys[keys[0]].Members, m.Keys[keys[1]].Members
	weights := append(slices.Clone(option(args, "WEIGHTS")), "1", "1")
	z := maps.Clone(first)
	if op == "ZUNION" {
		z = map[string]string{}
		maps.Copy(z, first)
		maps.Copy(z, second)
	}
	for name := range z {
		a, b := float(first[name])*float(weights[0]), float(second[name])*float(weights[1])
		both := first[name] != "" && second[name] != ""
		switch {
		case op == "ZINTER" && !both, op == "ZDIFF" && both:
			delete(z, name)
		case both && slices.Contains(args, "MIN"):
			z[name] = decimal(math.Min(a, b))
		case both && slices.Contains(args, "MAX"):
			z[name] = decimal(math.Max(a, b))
		default:
			z[name] = decimal(a + b)
		}
	}
	switch limit := option(args, "LIMIT"); {
	case stores:
		return m.store(args[1], sorted(z, false))
	case limit != nil:
		return exactly(integer(min(len(z), cmp.Or(int(number(limit[0])), len(z)))))
	}
	return exactly(listed(sorted(z, false), slices.Contains(args, "WITHSCORES")))
}
