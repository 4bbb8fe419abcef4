package lua

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
)

// Package encoding/json would not do here: it replaces bytes that are not UTF-8, and cannot be charged as it goes.

func encodeJSON(a arguments) []any {
	e := encoder{a.thread, buffer{budget: a.Budget}}
	e.value(a.at(0), 0)
	return a.results(e.out.String())
}

type encoder struct {
	*thread
	out buffer
}

func (e *encoder) value(v any, depth int) {
	switch v := v.(type) {
	case nil, null:
		e.out.add("null")
	case bool:
		e.out.add(strconv.FormatBool(v))
	case float64:
		if math.IsNaN(v) || math.IsInf(v, 0) {
			e.fail("Cannot serialise number: must not be NaN or Inf")
		}
		text, _ := e.toString(v)
		e.out.add(text)
	case string:
		e.string(v)
	case *table:
		if depth == maxDepth {
			e.failAtLimit("Cannot serialise, excessive nesting (%d)", depth+1)
		}
		if n := e.arrayLength(v); n > 0 {
			e.array(v, n, depth+1)
		} else {
			e.object(v, depth+1)
		}
	default:
		e.fail("Cannot serialise %s: type not supported", typeName(v))
	}
}

var escapes = func() (table [256]string) {
	for b := range 0x20 {
		table[b] = fmt.Sprintf(`\u%04x`, b)
	}
	for i := range len(escaped) {
		table[escaped[i]] = `\` + escapeLetters[i:i+1]
	}
	table[0x7f] = `\u007f`
	return table
}()

const escaped, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

func (e *encoder) string(s string) {
	e.step(len(s) / 16)
	e.out.add(`"`)
	copied := 0
	for i := range len(s) {
		if escape := escapes[s[i]]; escape != "" {
			e.out.add(s[copied:i])
			e.out.add(escape)
			copied = i + 1
		}
	}
	e.out.add(s[copied:])
	e.out.add(`"`)
}

// arrayLength returns the largest key, if all are positive integers, or else 0.
func (e *encoder) arrayLength(tb *table) (length int) {
	count := 0
	for key, _ := e.next(tb, nil); key != nil; key, _ = e.next(tb, key) {
		if position(key) == 0 {
			return 0
		}
		length, count = max(length, position(key)), count+1
	}
	if length > 10 && length > 2*count {
		e.fail("Cannot serialise table: excessively sparse array")
	}
	return length
}

func (e *encoder) array(tb *table, length, depth int) {
	before := "["
	for i := range length {
		e.out.add(before)
		e.value(e.rawGet(tb, float64(i+1)), depth)
		before = ","
	}
	e.out.add("]")
}

func (e *encoder) object(tb *table, depth int) {
	e.out.add("{")
	before := ""
	for key, v := e.next(tb, nil); key != nil; key, v = e.next(tb, key) {
		name, ok := e.toString(key)
		if !ok {
			e.fail("Cannot serialise %s: table key must be a number or string", typeName(key))
		}
		e.out.add(before)
		e.string(name)
		e.out.add(":")
		e.value(v, depth)
		before = ","
	}
	e.out.add("}")
}

func decodeJSON(a arguments) []any {
	text := a.string(0)
	a.step(len(text) / 8)
	d := decoder{a.thread, text, len(text)}
	v := d.value(0)
	d.skipSpace()
	d.require(d.rest == "", "the end")
	return a.results(v)
}

type decoder struct {
	*thread
	rest string
	size int // of the whole text
}

func (d *decoder) require(ok bool, what string) {
	if !ok {
		d.fail("Expected %s but found invalid token at character %d", what, d.size-len(d.rest)+1)
	}
}

func (d *decoder) skipSpace() {
	for d.rest != "" && inClass('s', d.rest[0]) {
		d.rest = d.rest[1:]
	}
}

// take moves past a token, if that is next.
func (d *decoder) take(token string) (found bool) {
	d.skipSpace()
	d.rest, found = strings.CutPrefix(d.rest, token)
	return found
}

func (d *decoder) value(depth int) any {
	d.step(callSteps)
	if depth > maxDepth {
		d.failAtLimit("Found too many nested data structures (%d)", depth)
	}
	switch {
	case d.take(`"`):
		return d.string()
	case d.take("["):
		return d.table("]", depth, func(tb *table) any { return float64(len(tb.array) + 1) })
	case d.take("{"):
		return d.table("}", depth, d.name)
	case d.take("true"):
		return true
	case d.take("false"):
		return false
	case d.take("null"):
		return null{}
	}
	rest := strings.TrimLeft(d.rest, "+-.0123456789eE")
	n, ok := d.toNumber(d.rest[:len(d.rest)-len(rest)])
	d.require(ok && (d.unrevised || d.rest[0] != '.'), "value")
	d.rest = rest
	return n
}

func (d *decoder) table(closer string, depth int, nextKey func(*table) any) *table {
	tb := d.newTable(0)
	for more := !d.take(closer); more; {
		key := nextKey(tb)
		d.rawSet(tb, key, d.value(depth+1))
		more = d.take(",")
		d.require(more || d.take(closer), "comma or end")
	}
	return tb
}

func (d *decoder) name(*table) any {
	d.require(d.take(`"`), "object key string")
	name := d.string()
	d.require(d.take(":"), "colon")
	return name
}

// string reads one whose opening quote has been taken.
func (d *decoder) string() string {
	out := buffer{budget: d.Budget}
	for {
		i := strings.IndexAny(d.rest, `"\`)
		d.require(i >= 0, "the end of a string")
		out.add(d.rest[:i])
		ends := d.rest[i] == '"'
		d.rest = d.rest[i+1:]
		if ends {
			return out.String()
		}
		out.add(d.escape())
	}
}

func (d *decoder) escape() string {
	d.require(d.rest != "", "an escape")
	if i := strings.IndexByte(escapeLetters, d.rest[0]); i >= 0 {
		d.rest = d.rest[1:]
		return escaped[i : i+1]
	}
	r := d.codeUnit("u")
	if utf16.IsSurrogate(r) {
		r = utf16.DecodeRune(r, d.codeUnit(`\u`))
		d.require(r > 0xffff, "a surrogate pair")
	}
	return string(r)
}

func (d *decoder) codeUnit(prefix string) rune {
	rest, ok := strings.CutPrefix(d.rest, prefix)
	d.require(ok && len(rest) >= 4, "an escape")
	n, err := strconv.ParseUint(rest[:4], 16, 16)
	d.require(err == nil, "an escape")
	d.rest = rest[4:]
	return rune(n)
}
