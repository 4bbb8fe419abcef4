package judge

import (
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/audit/record"
)

// A history is every value that one tag's keys have had. Point p is the state
// after the first p writes. An absent key has the value "".
type history struct {
	writes  []*write
	changes map[string][]change
	events  []event // as the feed must give them
}

type change struct {
	point int
	value string
}

// last returns the last change to key up to point, which is the zero change if there is none.
func (h *history) last(key string, point int) change {
	changes := h.changes[key]
	n := sort.Search(len(changes), func(i int) bool { return changes[i].point > point })
	if n == 0 {
		return change{}
	}
	return changes[n-1]
}

// A state is a history at one point. It executes the commands that the load
// sends, as docs/protocol.md describes them.
type state struct {
	*history
	point int
}

func (s state) get(key string) string { return s.last(key, s.point).value }

// set writes a string, or deletes it if value is empty.
func (s state) set(key, value string) {
	s.store(key, value)
	s.events = append(s.events, eventOf(s.writes[s.point-1], key, value))
}

func (s state) store(key, value string) {
	s.changes[key] = append(s.changes[key], change{s.point, value})
}

// run executes a command or a transaction, and returns its result.
func (s state) run(commands [][]string, multi bool) string {
	if !multi {
		return s.execute(commands[0][0], commands[0][1:])
	}
	var results []string
	for _, words := range commands {
		results = append(results, s.execute(words[0], words[1:]))
	}
	return list(results)
}

func (s state) execute(name string, args []string) string {
	if slices.Contains(poolCommands, name) {
		return s.executeOnPool(name, args[0], args[1:])
	}
	switch name {
	case "EVAL":
		return s.evaluate(args[0], args[2:])
	case "GET", "GETV": // a GETV's version is judged apart
		return text(s.get(args[0]))
	case "STRLEN":
		return number(len(s.get(args[0])))
	case "MGET":
		var values []string
		for _, key := range args {
			values = append(values, text(s.get(key)))
		}
		return list(values)
	case "APPEND":
		s.set(args[0], s.get(args[0])+args[1])
		return number(len(s.get(args[0])))
	case "INCR":
		n, err := strconv.Atoi("0" + s.get(args[0]))
		if err != nil {
			return "-ERR"
		}
		s.set(args[0], strconv.Itoa(n+1))
		return number(n + 1)
	case "SET": // key value [NX PX ms | IFEQ old]
		taken := slices.Contains(args, "NX") && s.get(args[0]) != ""
		differs := slices.Contains(args, "IFEQ") && s.get(args[0]) != args[3]
		if taken || differs {
			return "nil"
		}
		s.set(args[0], args[1])
		return "OK"
	case "MSET":
		s.setIf(true, args...)
		return "OK"
	case "DELIFEQ":
		return s.setIf(s.get(args[0]) == args[1], args[0], "")
	case "MSETEX": // 2 a token b token NX PX ms
		return s.setIf(s.get(args[1]) == "" && s.get(args[3]) == "", args[1:5]...)
	case "TXN": // IF a EQ old IF b ABSENT THEN DEL a SET b token
		return s.setIf(s.get(args[1]) == args[3] && s.get(args[5]) == "", args[9], "", args[11], args[12])
	}
	panic("the judge does not know the command " + name)
}

// evaluate does what one of the load's scripts does. args has its keys, and then a token.
func (s state) evaluate(script string, args []string) string {
	switch script {
	case record.AppendScript:
		return s.execute("APPEND", args)
	case record.FailingScript:
		return "-SOLDOUT"
	}
	count := s.execute("INCR", args)
	for _, seat := range args[1:3] {
		if s.get(seat) == "" {
			s.set(seat, args[3])
			return list([]string{count, seat})
		}
	}
	return list([]string{count, s.get(args[1])})
}

func (s state) setIf(condition bool, keysAndValues ...string) string {
	if !condition {
		return number(0)
	}
	for pair := range slices.Chunk(keysAndValues, 2) {
		s.set(pair[0], pair[1])
	}
	return number(1)
}

func text(value string) string {
	if value == "" {
		return "nil"
	}
	return value
}

func number(n int) string { return ":" + strconv.Itoa(n) }

func list(items []string) string { return "[" + strings.Join(items, " ") + "]" }
