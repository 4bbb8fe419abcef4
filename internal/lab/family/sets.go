package family

import (
	"maps"
	"math/rand/v2"
	"strings"
)

var sets = &Family{
	Type: "set",
	Forms: []string{
		"SADD key member", "SADD key member", "SADD key members", "SADD key members", "SADD key members", "SREM key member", "SREM key members",
		"SMOVE key alike member", "SMOVE key key member", "SPOP key allOrNone",
		"SISMEMBER key member", "SMISMEMBER key members", "SCARD key", "SMEMBERS key", "SSCAN key 0 COUNT 4000 MATCH pattern", "SRANDMEMBER key", "SRANDMEMBER key n",
		"SUNION key alike", "SINTER key alike", "SDIFF key alike", "SINTER key alike key", "SDIFF key", "SINTERCARD 2 key alike LIMIT count",
		"SUNIONSTORE key alike alike", "SINTERSTORE key alike alike", "SDIFFSTORE key alike alike", "SUNIONSTORE key key alike",
	},
	TimedForms: []string{"SPOP key", "SPOP key count", "SSCAN key cursor COUNT few", "SSCAN key cursor COUNT few"},
	OddForms: []string{
		"SADD key", "SADD key 3 1 2", "SPOP key -1", "SPOP key X", "SPOP key 1 1", "SPOP key 9223372036854775807", "SMOVE key key", "SSCAN key X", "SSCAN key 0 COUNT 0",
		"SRANDMEMBER key X", "SRANDMEMBER key 1 WITHVALUES", "SRANDMEMBER key X X", "SRANDMEMBER key -9223372036854775808", "SRANDMEMBER key 9223372036854775807",
		"SINTERCARD 0 key", "SINTERCARD X key", "SINTERCARD 3 key alike", "SINTERCARD 1 key LIMIT -1", "SINTERCARD 1 key LIMIT X", "SINTERCARD 1 key LIMIT", "SINTERCARD 2 key key",
		"SUNION key key", "SDIFF key key", "SINTERSTORE key key key", "SDIFFSTORE key key key",
		"ZUNION 2 key key WEIGHTS 2 3 WITHSCORES", "ZINTER 2 key alike WITHSCORES", "ZDIFF 2 key key WITHSCORES", "ZINTERCARD 2 key alike",
	},
	Words: map[string]func(*rand.Rand) []string{
		"member": memberName, "members": several(memberName), "cursor": cursor, "few": few, "allOrNone": among("0", "0", "0", "1000"),
		"n": among("0", "1", "-1", "3", "-7", "200"), "count": among("0", "1", "3", "40"), "pattern": among("*", "m1*", "m?", "*7"),
	},
	Dump: "SMEMBERS key",
	Commands: map[string]Command{
		"SADD": writes("set", add),
		"SREM": writes("set", remove),
		"SPOP": {Run: popAtRandom, Loosen: unordered(1)},
		"SMOVE": {Run: func(m *Model, args []string) Want {
			from, to := m.Keys[args[1]], m.Keys[args[2]]
			_, had := from.Members[args[3]]
			switch {
			case from.Type != "" && (!isSet(from) || !isSet(to)):
				return failure("WRONGTYPE")
			case had && args[1] != args[2]:
				writes("set", remove).Run(m, []string{"SREM", args[1], args[3]})
				writes("set", add).Run(m, []string{"SADD", args[2], args[3]})
			}
			return exactly(flag(had))
		}},

		"SISMEMBER": reads("set", nil, func(members map[string]string, args []string) Want { return exactly(has(members, args[0])) }),
		"SMISMEMBER": reads("set", nil, func(members map[string]string, names []string) Want {
			flags := array()
			for _, name := range names {
				flags.Elements = append(flags.Elements, has(members, name))
			}
			return exactly(flags)
		}),
		"SCARD":       reads("set", nil, length),
		"SMEMBERS":    reads("set", unordered(1), func(members map[string]string, _ []string) Want { return namesOf(members) }),
		"SSCAN":       scan("set", 1),
		"SRANDMEMBER": reads("set", random, sample),

		"SUNION": listCombined, "SINTER": listCombined, "SDIFF": listCombined,
		"SUNIONSTORE": {Run: storeCombined}, "SINTERSTORE": {Run: storeCombined}, "SDIFFSTORE": {Run: storeCombined},
		"SINTERCARD": {Reads: true, Run: func(m *Model, args []string) Want {
			return combined(m, args[0], args[2:4], func(members map[string]string) Want {
				if limit := number(args[5]); limit > 0 {
					return exactly(integer(min(limit, int64(len(members)))))
				}
				return length(members, nil)
			})
		}},
	},
}

func isSet(k Key) bool { return k.Type == "" || k.Type == "set" }

func has(members map[string]string, name string) Reply {
	_, ok := members[name]
	return flag(ok)
}

func namesOf(members map[string]string) Want { return inAnyOrder(1, matching(members, "*", 0, 1)) }

// add gives each member the score that it has as an input of ZUNION.
func add(members map[string]string, names []string) Want {
	before := len(members)
	for _, name := range names {
		members[name] = "1"
	}
	return exactly(integer(len(members) - before))
}

// popAtRandom removes the members that the reply names, if that is a sample of the right size.
func popAtRandom(m *Model, args []string) Want {
	return func(got Reply) bool {
		taken := []string{"SREM", args[1]}
		for _, r := range append(got.Elements[:len(got.Elements):len(got.Elements)], got) {
			if r.Kind == "$" {
				taken = append(taken, r.Text)
			}
		}
		ok := reads("set", nil, sample).Run(m, args)(got)
		writes("set", remove).Run(m, taken)
		return ok
	}
}

// combined passes the result of the command with that name to use.
func combined(m *Model, name string, keys []string, use func(map[string]string) Want) Want {
	members := map[string]string{}
	for i, key := range keys {
		k := m.Keys[key]
		switch {
		case !isSet(k):
			return failure("WRONGTYPE")
		case i == 0 || strings.HasPrefix(name, "SUNION"):
			maps.Copy(members, k.Members)
		default:
			maps.DeleteFunc(members, func(member, _ string) bool { return (k.Members[member] != "") == strings.HasPrefix(name, "SDIFF") })
		}
	}
	return use(members)
}

var listCombined = Command{Reads: true, Loosen: unordered(1), Run: func(m *Model, args []string) Want { return combined(m, args[0], args[1:], namesOf) }}

func storeCombined(m *Model, args []string) Want {
	return combined(m, args[0], args[2:], func(members map[string]string) Want {
		m.Keys[args[1]] = Key{Type: "set", Members: members}
		if len(members) == 0 {
			delete(m.Keys, args[1])
		}
		return length(members, nil)
	})
}
