package family

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// element draws from few values, so that searches find them. Now and then one is too long to be packed.
func element(dice *rand.Rand) []string {
	if dice.IntN(200) == 0 {
		return []string{strings.Repeat("e", 2100)}
	}
	return []string{oneOf(dice, "a", "b", "", "7", "e"+strconv.Itoa(dice.IntN(30)))}
}

var lists = &Family{
	Type: "list",
	Forms: []string{
		"LPUSH key element", "RPUSH key element", "LPUSH key elements", "RPUSH key elements", "RPUSH key elements", "LPUSHX key elements", "RPUSHX key element",
		"LPOP key", "LPOP key", "RPOP key", "RPOP key", "LPOP key count", "RPOP key count", "LMPOP 2 key alike end COUNT some",
		"LMOVE key alike end end", "LMOVE key key end end", "RPOPLPUSH key alike",
		"LINSERT key side element element", "LINSERT key side element element", "LINSERT key side element element",
		"LSET key index element", "LREM key n element", "LTRIM key start stop",
		"BLPOP key alike 0.001", "BRPOP key 0.001", "BLMOVE key alike end end 0.001", "BRPOPLPUSH key alike 0.001", "BLMPOP 0.001 2 key alike end COUNT some",
		"LLEN key", "LINDEX key index", "LRANGE key index index", "LRANGE key 0 -1", "LPOS key element RANK nth MAXLEN count", "LPOS key element RANK nth MAXLEN count COUNT count",
	},
	OddForms: []string{
		"LPUSH key", "LPOP key odd", "RPOP key 1 1", "LMPOP 1 key end", "LMPOP odd key end", "LMPOP 1 key MIN", "LMPOP 1 key end COUNT odd", "LMPOP 1 key end COUNT 1 COUNT 1", "LMPOP 1 key X COUNT 0",
		"LMOVE key alike X end", "LMOVE key alike end X", "LINSERT key X a b", "LSET key X a", "LREM key odd a", "LTRIM key odd -1", "LTRIM key 0 odd", "LINDEX key odd", "LRANGE key odd odd",
		"LPOS key element", "LPOS key a RANK odd", "LPOS key a COUNT odd", "LPOS key a MAXLEN odd", "LPOS key a RANK", "LPOS key a X 1",
		"BLPOP key never", "BRPOP key key never", "BLMOVE key alike X end never", "BLMOVE key alike end end never", "BRPOPLPUSH key alike never",
		"BLMPOP never 1 key end", "BLMPOP never 0 key end", "BLMPOP 0 1 key X", "BLMPOP 0 1 key end COUNT 0", "BLPOP key key 1e-3",
	},
	Words: map[string]func(*rand.Rand) []string{
		"element": element, "elements": several(element), "end": among("LEFT", "RIGHT"), "side": among("BEFORE", "AFTER"),
		"count": among("0", "1", "2", "5", "70"), "some": among("1", "2", "70"), "n": among("0", "1", "1", "-1", "3", "-3"), "nth": among("1", "1", "2", "-1", "-3"),
		"index": among("0", "1", "3", "-1", "-2", "-70", "70", "999", "-999"), "start": among("0", "0", "0", "1", "3", "-70", "-3"), "stop": among("-1", "-1", "-2", "-5", "140", "3", "-999"),
		"odd": among("0", "-1", "X", "1.5", "", "9223372036854775807", "-9223372036854775808"), "never": wrongTimeout,
	},
	Dump: "LRANGE key 0 -1",
	Commands: map[string]Command{
		"LPUSH": pushing(false, true), "RPUSH": pushing(true, true), "LPUSHX": pushing(false, false), "RPUSHX": pushing(true, false),
		"LPOP": popping(false), "RPOP": popping(true),
		"LMPOP":  {Run: popElements},
		"BLMPOP": {Run: func(m *Model, args []string) Want { return popElements(m, args[1:]) }},
		"BLPOP":  {Run: popKeyAndElement}, "BRPOP": {Run: popKeyAndElement},
		"LMOVE": {Run: move}, "BLMOVE": {Run: move}, "RPOPLPUSH": {Run: move}, "BRPOPLPUSH": {Run: move},
		"LINSERT": onList(func(l *[]string, args []string) Want {
			at := slices.Index(*l, args[1])
			if at < 0 {
				return exactly(integer(-min(len(*l), 1)))
			}
			if args[0] == "AFTER" {
				at++
			}
			*l = slices.Insert(*l, at, args[2])
			return exactly(integer(len(*l)))
		}),
		"LSET": onList(func(l *[]string, args []string) Want {
			i := indexIn(*l, args[0])
			switch {
			case len(*l) == 0:
				return failure("no such key")
			case i < 0 || i >= len(*l):
				return failure("index out of range")
			}
			(*l)[i] = args[1]
			return exactly(okay)
		}),
		"LREM": onList(func(l *[]string, args []string) Want {
			n := int(number(args[0]))
			found := atMost(max(n, -n), indexesOf(*l, args[1], n < 0, 0))
			for _, i := range slices.Backward(slices.Sorted(slices.Values(found))) {
				*l = slices.Delete(*l, i, i+1)
			}
			return exactly(integer(len(found)))
		}),
		"LTRIM": onList(func(l *[]string, args []string) Want {
			*l = between(*l, args)
			return exactly(okay)
		}),

		"LLEN":   reads("list", nil, length),
		"LINDEX": ofList(func(l, args []string) Reply { return valueOf(membersOf(l), strconv.Itoa(indexIn(l, args[0]))) }),
		"LRANGE": ofList(func(l, args []string) Reply { return bulks(between(l, args)) }),
		"LPOS":   ofList(positions),
	},
}

var wrongTimeout = among("-1", "X", "", "nan", "inf", "1e100", "-0.5")

// The Members of a list are its elements by their indexes.

func membersOf(l []string) map[string]string {
	members := make(map[string]string, len(l))
	for i, e := range l {
		members[strconv.Itoa(i)] = e
	}
	return members
}

func elementsOf(members map[string]string) []string {
	l := make([]string, len(members))
	for i := range l {
		l[i] = members[strconv.Itoa(i)]
	}
	return l
}

func ofList(run func(l, args []string) Reply) Command {
	return reads("list", nil, func(members map[string]string, args []string) Want { return exactly(run(elementsOf(members), args)) })
}

func onList(run func(l *[]string, args []string) Want) Command {
	return writes("list", func(members map[string]string, args []string) Want {
		l := elementsOf(members)
		want := run(&l, args)
		clear(members)
		for i, e := range l {
			members[strconv.Itoa(i)] = e
		}
		return want
	})
}

func bulks(texts []string) Reply {
	r := array()
	for _, text := range texts {
		r.Elements = append(r.Elements, bulk(text))
	}
	return r
}

func indexIn(l []string, word string) int {
	if i := int(number(word)); i >= 0 {
		return i
	}
	return len(l) + int(number(word))
}

func between(l, ends []string) []string {
	from, to := max(indexIn(l, ends[0]), 0), min(indexIn(l, ends[1])+1, len(l))
	if from >= to {
		return nil
	}
	return l[from:to]
}

// atMost keeps all if n is 0.
func atMost(n int, indexes []int) []int {
	if n == 0 {
		return indexes
	}
	return indexes[:min(n, len(indexes))]
}

// indexesOf looks at so many elements from one end.
func indexesOf(l []string, e string, fromRight bool, most int) []int {
	indexes := make([]int, len(l))
	for i := range indexes {
		indexes[i] = i
	}
	if fromRight {
		slices.Reverse(indexes)
	}
	return slices.DeleteFunc(atMost(most, indexes), func(i int) bool { return l[i] != e })
}

// positions is LPOS: element RANK n MAXLEN n [COUNT n]
func positions(l, args []string) Reply {
	nth := int(number(args[2]))
	found := indexesOf(l, args[0], nth < 0, int(number(args[4])))
	found = found[min(max(nth, -nth)-1, len(found)):]
	switch {
	case len(args) > 5:
		r := array()
		for _, i := range atMost(int(number(args[6])), found) {
			r.Elements = append(r.Elements, integer(i))
		}
		return r
	case len(found) == 0:
		return null
	}
	return integer(found[0])
}

func give(l *[]string, right bool, e string) {
	if right {
		*l = append(*l, e)
	} else {
		*l = slices.Insert(*l, 0, e)
	}
}

func take(l *[]string, right bool, count int64) (taken []string) {
	for ; count > 0 && len(*l) > 0; count-- {
		i := 0
		if right {
			i = len(*l) - 1
		}
		taken = append(taken, (*l)[i])
		*l = slices.Delete(*l, i, i+1)
	}
	return taken
}

func pushing(right, creates bool) Command {
	return onList(func(l *[]string, elements []string) Want {
		for i := 0; i < len(elements) && (creates || len(*l) > 0); i++ {
			give(l, right, elements[i])
		}
		return exactly(integer(len(*l)))
	})
}

func popping(right bool) Command {
	return onList(func(l *[]string, args []string) Want {
		switch {
		case len(*l) == 0:
			return exactly(null)
		case len(args) == 0:
			return exactly(bulk(take(l, right, 1)[0]))
		}
		return exactly(bulks(take(l, right, number(args[0]))))
	})
}

// onFirst runs a command on the first of the keys that is present. Its only argument is that key.
func onFirst(m *Model, keys []string, c Command) Want {
	i := slices.IndexFunc(keys, func(key string) bool { return m.Keys[key].Type != "" })
	if i < 0 {
		return exactly(null)
	}
	return c.Run(m, []string{"", keys[i], keys[i]})
}

// popElements is LMPOP 2 key key end COUNT n.
func popElements(m *Model, args []string) Want {
	return onFirst(m, args[2:4], onList(func(l *[]string, key []string) Want {
		return exactly(array(bulk(key[0]), bulks(take(l, args[4] == "RIGHT", number(args[6])))))
	}))
}

func popKeyAndElement(m *Model, args []string) Want {
	return onFirst(m, args[1:len(args)-1], onList(func(l *[]string, key []string) Want {
		return exactly(bulks(append(key, take(l, args[0] == "BRPOP", 1)...)))
	}))
}

func move(m *Model, args []string) Want {
	fromRight, toRight := true, false
	if len(args) > 4 {
		fromRight, toRight = args[3] == "RIGHT", args[4] == "RIGHT"
	}
	from := elementsOf(m.Keys[args[1]].Members)
	switch {
	case m.Keys[args[1]].Type == "":
		return exactly(null)
	case !m.allAre("list", args[1:3]):
		return failure("WRONGTYPE")
	}
	e := take(&from, fromRight, 1)[0]
	if args[1] == args[2] { // which keeps its deadline
		return onList(func(l *[]string, _ []string) Want {
			give(l, toRight, take(l, fromRight, 1)[0])
			return exactly(bulk(e))
		}).Run(m, args)
	}
	pushing(toRight, true).Run(m, []string{"", args[2], e})
	return popping(fromRight).Run(m, args[:2])
}
