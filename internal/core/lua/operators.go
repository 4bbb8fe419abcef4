package lua

import (
	"math"
	"strconv"
	"strings"
)

func typeName(v any) string {
	switch v.(type) {
	case nil:
		return "nil"
	case bool:
		return "boolean"
	case float64:
		return "number"
	case string:
		return "string"
	case *table:
		return "table"
	case *function:
		return "function"
	}
	return "userdata"
}

func truth(v any) bool {
	b, isBool := v.(bool)
	return b || !isBool && v != nil
}

// toInteger truncates n. Go leaves the conversion of a number that does not fit to the processor.
func toInteger(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

func formatNumber(n float64) string { return formatDigits(n, 14) }

// formatDigits is C's %.*g, for 14 digits or more.
func formatDigits(n float64, digits int) string {
	switch {
	case math.IsNaN(n):
		return "nan"
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	case n != 0 && math.Abs(n) < 1e14 && n == math.Floor(n):
		return strconv.FormatInt(int64(n), 10)
	}
	return strconv.FormatFloat(n, 'g', digits, 64)
}

const spaces = " \t\n\v\f\r"

func parseNumber(s string) (float64, bool) {
	s = strings.Trim(s, spaces)
	if strings.Contains(s, "_") {
		return 0, false
	}
	if strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, err == nil || math.IsInf(n, 0)
}

// beforeZero returns as much of s as a function in C would see.
func beforeZero(s string) string {
	s, _, _ = strings.Cut(s, "\x00")
	return s
}

func cutSign(s string) (rest string, negative bool) {
	if rest, negative = strings.CutPrefix(s, "-"); negative {
		return rest, true
	}
	return strings.TrimPrefix(s, "+"), false
}

// mayBeSlow reports whether parsing s may need long arithmetic.
func mayBeSlow(s string) bool {
	e := strings.IndexAny(s, "eE")
	return len(s) > 40 || e > 0 && len(s)-e > 3 && strings.Trim(s[e+1:], "+-0123456789"+spaces) == ""
}

// toNumber converts a number or a string.
func (t *thread) toNumber(v any) (float64, bool) {
	switch v := v.(type) {
	case float64:
		return v, true
	case string:
		t.step(numberSteps + len(v))
		if mayBeSlow(v) {
			t.step(extremeSteps)
		}
		if t.unrevised {
			return parseNumber(v)
		}
		v = strings.Trim(beforeZero(v), spaces)
		if unsigned, _ := cutSign(v); strings.EqualFold(unsigned, "nan") {
			v = unsigned
		}
		return parseNumber(v)
	}
	return 0, false
}

// toString converts a number or a string.
func (t *thread) toString(v any) (string, bool) {
	switch v := v.(type) {
	case string:
		return v, true
	case float64:
		t.step(numberSteps)
		return formatNumber(v), true
	}
	return "", false
}

// handle gives an operation to the metamethod of one of its operands.
func (t *thread) handle(event, verb string, a, b, culprit any) any {
	handler := metamethod(a, event)
	if handler == nil {
		handler = metamethod(b, event)
	}
	if handler == nil {
		t.fail("attempt to %s a %s value", verb, typeName(culprit))
	}
	return t.callForOne(handler, a, b)
}

// An operator is one of arithmetic.
type operator struct {
	event string
	steps int
	apply func(a, b float64) float64 // nil for a power
}

var operators = map[string]operator{
	"+": {"__add", 1, func(a, b float64) float64 { return a + b }},
	"-": {"__sub", 1, func(a, b float64) float64 { return a - b }},
	"*": {"__mul", 1, func(a, b float64) float64 { return a * b }},
	"/": {"__div", 1, func(a, b float64) float64 { return a / b }},
	"%": {"__mod", 1, func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }},
	"^": {"__pow", seriesSteps, nil},
}

var negation = operator{"__unm", 1, func(a, _ float64) float64 { return -a }}

func (t *thread) arithmetic(op *operator, a, b any) any {
	x, ok := t.toNumber(a)
	culprit := a
	if ok {
		if y, ok := t.toNumber(b); ok && op.apply == nil {
			return t.raiseTo(x, y)
		} else if ok {
			return t.box(op.apply(x, y))
		}
		culprit = b
	}
	return t.handle(op.event, "perform arithmetic on", a, b, culprit)
}

func (t *thread) concat(a, b any) any {
	x, ok := t.toString(a)
	culprit := a
	if ok {
		if y, ok := t.toString(b); ok {
			t.step(hashSteps)
			t.allocate(len(x) + len(y) + stringSize)
			return x + y
		}
		culprit = b
	}
	return t.handle("__concat", "concatenate", a, b, culprit)
}

func (t *thread) rawEqual(a, b any) bool {
	if x, ok := a.(float64); ok {
		y, ok := b.(float64)
		return ok && x == y
	}
	x, _ := a.(string)
	if y, _ := b.(string); len(x) == len(y) {
		t.scan(len(x))
	}
	return a == b
}

func (t *thread) equal(a, b any) bool {
	if t.rawEqual(a, b) {
		return true
	}
	handler, ok := metamethod(a, "__eq").(*function)
	return ok && metamethod(b, "__eq") == handler && truth(t.callForOne(handler, a, b))
}

// less is a < b, or a <= b.
func (t *thread) less(a, b any, orEqual bool) bool {
	switch x := a.(type) {
	case float64:
		if y, ok := b.(float64); ok {
			return x < y || orEqual && x == y
		}
	case string:
		if y, ok := b.(string); ok {
			t.scan(min(len(x), len(y)))
			order := strings.Compare(x, y)
			return order < 0 || orEqual && order == 0
		}
	}
	event := "__lt"
	if orEqual {
		event = "__le"
	}
	handler := metamethod(a, event)
	if !t.unrevised && handler != metamethod(b, event) {
		handler = nil
	}
	if lt := metamethod(a, "__lt"); handler == nil && orEqual && !t.unrevised && lt != nil {
		return !t.less(b, a, false)
	}
	if handler == nil {
		t.fail("attempt to compare %s with %s", typeName(a), typeName(b))
	}
	return truth(t.callForOne(handler, a, b))
}

func (t *thread) length(v any) any {
	switch v := v.(type) {
	case string:
		return t.box(float64(len(v)))
	case *table:
		return t.box(float64(len(v.array)))
	}
	t.fail("attempt to get length of a %s value", typeName(v))
	return nil
}
