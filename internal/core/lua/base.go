package lua

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// builtins are the functions of a library.
type builtins map[string]func(arguments) []any

// These are set in init, because their functions refer back to them.
var (
	globals               = map[string]any{}
	stringLibrary         *table
	nextPair, nextInOrder *function
)

func init() {
	for _, e := range library(baseFunctions).entries {
		globals[e.key.(string)] = e.value
	}
	nextPair, nextInOrder = globals["next"].(*function), &function{name: "ipairs", builtin: ipairsNext}
	stringLibrary = library(stringFunctions)
	globals["string"] = stringLibrary
	globals["table"] = library(tableFunctions)
	globals["math"] = library(mathFunctions, mathConstants...)
	globals["bit"] = library(bitFunctions)
	globals["cjson"] = library(builtins{"encode": encodeJSON, "decode": decodeJSON}, entry{"null", null{}})
	globals["redis"] = library(redisFunctions, redisConstants...)
	globals["server"] = globals["redis"] // Valkey's name
	addToLibraries()
}

func library(functions builtins, constants ...entry) *table {
	tb := &table{frozen: true}
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		tb.set(name, &function{name: name, builtin: functions[name]})
	}
	for _, e := range constants {
		tb.set(e.key, e.value)
	}
	return tb
}

var baseFunctions = builtins{
	"type":     func(a arguments) []any { return a.results(typeName(a.at(0))) },
	"tostring": func(a arguments) []any { return a.results(a.show(a.at(0))) },
	"tonumber": toNumber,
	"next":     func(a arguments) []any { return a.results(a.next(a.table(0), a.at(1))) },
	"pairs":    func(a arguments) []any { return a.results(nextPair, a.table(0), nil) },
	"ipairs":   func(a arguments) []any { return a.results(nextInOrder, a.table(0), 0.0) },
	"rawequal": func(a arguments) []any { return a.results(a.rawEqual(a.at(0), a.at(1))) },
	"rawget":   func(a arguments) []any { return a.results(a.rawGet(a.table(0), a.at(1))) },
	"rawset": func(a arguments) []any {
		a.rawSet(a.table(0), a.at(1), a.at(2))
		return a.values[:1]
	},
	"getmetatable": func(a arguments) []any {
		if _, ok := a.at(0).(string); ok && !a.unrevised {
			a.bad(0, "a script cannot have the metatable of strings")
		}
		if shown := metamethod(a.at(0), "__metatable"); shown != nil && !a.unrevised {
			return a.results(shown)
		}
		if tb, ok := a.at(0).(*table); ok && tb.meta != nil {
			return a.results(tb.meta)
		}
		return a.results(nil)
	},
	"setmetatable": func(a arguments) []any {
		tb := a.table(0)
		meta, ok := a.at(1).(*table)
		a.expect(ok || a.at(1) == nil, 1, "nil or table")
		a.checkWritable(tb)
		if metamethod(tb, "__metatable") != nil && !a.unrevised {
			a.fail("cannot change a protected metatable")
		}
		tb.meta = meta
		return a.results(tb)
	},
	"select": selectArguments,
	"unpack": unpack,
	"error":  raise,
	"assert": func(a arguments) []any {
		switch {
		case truth(a.at(0)):
			return a.values
		case a.at(1) == nil:
			a.fail("assertion failed!")
		}
		return raise(arguments{a.thread, a.name, a.values[1:2]})
	},
	"pcall": func(a arguments) []any {
		values, caught := a.protect(a.at(0), a.from(1))
		if caught == nil {
			return a.succeeded(values)
		}
		if tb, ok := caught.value.(*table); ok && tb.get("err") != nil { // as Redis does
			return a.results(false, tb.get("err"))
		}
		return a.results(false, caught.value)
	},
	"xpcall": func(a arguments) []any {
		values, caught := a.protect(a.at(0), nil)
		if caught == nil {
			return a.succeeded(values)
		}
		return a.results(false, a.callForOne(a.at(1), caught.value))
	},
}

func (t *thread) succeeded(values []any) []any {
	t.step(len(values))
	return t.join([]any{true}, values)
}

func raise(a arguments) []any {
	v := a.at(0)
	if text, ok := v.(string); ok && a.integerOr(1, 1) > 0 {
		v = a.concat(a.where(), text)
	}
	panic(thrown{v})
}

// show is tostring.
func (t *thread) show(v any) any {
	if handler := metamethod(v, "__tostring"); handler != nil {
		return t.callForOne(handler, v)
	}
	if s, ok := t.toString(v); ok {
		return s
	}
	if b, ok := v.(bool); ok {
		return strconv.FormatBool(b)
	}
	return typeName(v)
}

func toNumber(a arguments) []any {
	base := a.integerOr(1, 10)
	if base == 10 {
		if n, ok := a.toNumber(a.at(0)); ok {
			return a.results(a.box(n))
		}
		return a.results(nil)
	}
	if base < 2 || base > 36 {
		a.bad(1, "base out of range")
	}
	s := a.string(0)
	a.step(numberSteps + len(s))
	if !a.unrevised {
		return a.results(parseUnsigned(s, base))
	}
	s = strings.Trim(s, spaces)
	if base == 16 {
		s = strings.TrimPrefix(s, "0x")
	}
	n, err := strconv.ParseUint(s, base, 64)
	if err != nil {
		return a.results(nil)
	}
	return a.results(float64(n))
}

// parseUnsigned is C's strtoul, or nil unless that takes all of s.
func parseUnsigned(s string, base int) any {
	s, negative := cutSign(strings.Trim(beforeZero(s), spaces))
	if base == 16 && (strings.HasPrefix(s, "0x") || strings.HasPrefix(s, "0X")) {
		s = s[2:]
	}
	isNoDigit := func(r rune) bool {
		_, err := strconv.ParseUint(string(r), base, 8)
		return err != nil
	}
	if s == "" || strings.ContainsFunc(s, isNoDigit) {
		return nil
	}
	n, tooLarge := strconv.ParseUint(s, base, 64)
	if negative && tooLarge == nil {
		n = -n
	}
	return float64(n)
}

func ipairsNext(a arguments) []any {
	key := a.box(a.number(1) + 1)
	if v := a.rawGet(a.table(0), key); v != nil {
		return a.results(key, v)
	}
	return nil
}

func selectArguments(a arguments) []any {
	if a.at(0) == "#" {
		return a.results(float64(len(a.values) - 1))
	}
	i := a.integer(0)
	if i < 0 {
		i += len(a.values)
	}
	if i < 1 {
		a.bad(0, "index out of range")
	}
	return a.from(i)
}

func unpack(a arguments) []any {
	tb := a.table(0)
	from, to := a.integerOr(1, 1), a.integerOr(2, len(tb.array))
	if to-from >= maxResults {
		a.fail("too many results to unpack")
	}
	values := a.take(max(to-from+1, 0))
	for i := range values {
		values[i] = a.rawGet(tb, float64(from+i))
	}
	return values
}
