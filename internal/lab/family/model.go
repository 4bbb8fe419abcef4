package family

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
)

// A Model is some keys. The zero Model has none.
type Model struct {
	Keys map[string]Key

	// Deadline returns when a key that is now given that lifetime expires at the soonest and at the latest.
	// The model expires nothing by itself.
	Deadline func(lifetime int64) (soonest, latest int64)
}

// A Key is a collection, or a string. Its Members are never modified once it is in a Model.
type Key struct {
	Type            string
	Members         map[string]string // by name: a field's value, a score, or an element
	Soonest, Latest int64             // 0 if it has no deadline
}

// Clone returns a Model that can change without m.
func (m Model) Clone() Model {
	m.Keys = maps.Clone(m.Keys)
	return m
}

// Equal reports whether two models have the same keys.
func (m Model) Equal(other Model) bool {
	return maps.EqualFunc(m.Keys, other.Keys, func(a, b Key) bool {
		return a.Type == b.Type && a.Soonest == b.Soonest && a.Latest == b.Latest && maps.Equal(a.Members, b.Members)
	})
}

// Do runs one of the Forms of a family, and reports whether it can have had that reply.
func (m *Model) Do(args []string, got Reply) bool {
	if m.Keys == nil {
		m.Keys = map[string]Key{}
	}
	return Lookup(args[0]).Run(m, args)(got)
}

// reads returns a command that reads the members of its first key. run gets the arguments after that.
func reads(typeName string, loosen func(*Reply, []string), run func(members map[string]string, args []string) Want) Command {
	return Command{Reads: true, Loosen: loosen, Run: func(m *Model, args []string) Want {
		k, ok := m.Keys[args[1]]
		if ok && k.Type != typeName {
			return failure("WRONGTYPE")
		}
		return run(k.Members, args[2:])
	}}
}

// writes is reads for a command that may change them.
func writes(typeName string, run func(members map[string]string, args []string) Want) Command {
	return Command{Run: func(m *Model, args []string) Want {
		k, ok := m.Keys[args[1]]
		if ok && k.Type != typeName {
			return failure("WRONGTYPE")
		}
		members := make(map[string]string, len(k.Members))
		maps.Copy(members, k.Members)
		want := run(members, args[2:])
		k.Type, k.Members = typeName, members
		m.Keys[args[1]] = k
		if len(members) == 0 {
			delete(m.Keys, args[1])
		}
		return want
	}}
}

func number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		panic(fmt.Sprintf("the model takes only integers here, not %q", word))
	}
	return n
}

func length(members map[string]string, _ []string) Want { return exactly(integer(len(members))) }

func remove(members map[string]string, names []string) Want {
	before := len(members)
	for _, name := range names {
		delete(members, name)
	}
	return exactly(integer(before - len(members)))
}

// sample is HRANDFIELD or its like: [count [option]], where the option asks for pairs.
func sample(members map[string]string, args []string) Want {
	return func(got Reply) bool {
		if len(args) == 0 {
			_, ok := members[got.Text]
			return ok && got.Kind == "$" || len(members) == 0 && got.Kind == "_"
		}
		count, seen := int(number(args[0])), map[string]bool{}
		for group := range slices.Chunk(got.Elements, len(args)) {
			name := group[0].Text
			if value, ok := members[name]; !ok || seen[name] && count > 0 || len(group) == 2 && group[1].Text != value {
				return false
			}
			seen[name] = true
		}
		if count >= 0 || len(members) == 0 {
			count = min(max(count, 0), len(members))
		}
		return got.Kind == "*" && len(got.Elements) == len(args)*max(count, -count)
	}
}

// keys is the family of the commands that take a key of any type.
var keys = &Family{
	Forms: []string{
		"DEL key", "SET key text", "TYPE key", "EXISTS key", "RENAME key key", "COPY key other REPLACE", "COPY key other",
		"PEXPIRE key lifetime", "PEXPIRE key lifetime", "PERSIST key",
	},
	OddForms: []string{
		"GET key", "MGET key key", "INCR key", "APPEND key text", "STRLEN key", "GETDEL key", "GETSET key text", "GETEX key PERSIST", "SETRANGE key 0 text",
		"SET key text GET", "SET key text NX GET", "SET key text XX KEEPTTL", "SET key text NX", "SET key text EXAT 9999999999", "MSET key text key text",
		"RENAMENX key key", "COPY key key", "UNLINK key key", "PEXPIRE key 0", "PEXPIREAT key 1", "PEXPIRE key lifetime NX",
	},
	Dump:  "TYPE key",
	Words: map[string]func(*rand.Rand) []string{"text": among("a", "b")},
	Commands: map[string]Command{
		"DEL": {Run: func(m *Model, args []string) Want {
			_, ok := m.Keys[args[1]]
			delete(m.Keys, args[1])
			return exactly(flag(ok))
		}},
		"SET": {Run: func(m *Model, args []string) Want {
			m.Keys[args[1]] = stringOf(args[2])
			return exactly(okay)
		}},
		"TYPE": {Reads: true, Run: func(m *Model, args []string) Want {
			return exactly(Reply{Kind: "+", Text: cmp.Or(m.Keys[args[1]].Type, "none")})
		}},
		"EXISTS": {Reads: true, Run: func(m *Model, args []string) Want { return exactly(flag(m.Keys[args[1]].Type != "")) }},
		"RENAME": {Run: func(m *Model, args []string) Want {
			k, ok := m.Keys[args[1]]
			if !ok {
				return failure("no such key")
			}
			delete(m.Keys, args[1])
			m.Keys[args[2]] = k
			return exactly(okay)
		}},
		"COPY": {Run: func(m *Model, args []string) Want {
			k, ok := m.Keys[args[1]]
			ok = ok && (len(args) > 3 || m.Keys[args[2]].Type == "")
			if ok {
				m.Keys[args[2]] = k
			}
			return exactly(flag(ok))
		}},
		"PEXPIRE": {Run: func(m *Model, args []string) Want {
			k, ok := m.Keys[args[1]]
			if ok {
				k.Soonest, k.Latest = m.Deadline(number(args[2]))
				m.Keys[args[1]] = k
			}
			return exactly(flag(ok))
		}},
		"PERSIST": {Run: func(m *Model, args []string) Want {
			k := m.Keys[args[1]]
			if k.Latest != 0 {
				m.Keys[args[1]] = Key{Type: k.Type, Members: k.Members}
			}
			return exactly(flag(k.Latest != 0))
		}},
	},
}
