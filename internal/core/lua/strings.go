package lua

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

var stringFunctions = builtins{
	"len": func(a arguments) []any { return a.results(float64(len(a.string(0)))) },
	"sub": func(a arguments) []any { return a.results(substring(a.string(0), a.integer(1), a.integerOr(2, -1))) },
	"byte": func(a arguments) []any {
		from := a.integerOr(1, 1)
		s := substring(a.string(0), from, a.integerOr(2, from))
		if len(s) > maxResults {
			a.fail("string slice too long")
		}
		a.step(len(s))
		values := a.take(len(s))
		for i := range values {
			values[i] = a.box(float64(s[i]))
		}
		return values
	},
	"char": func(a arguments) []any {
		text := make([]byte, len(a.values))
		for i := range text {
			n := a.integer(i)
			if n < 0 || n > 255 {
				a.bad(i, "invalid value")
			}
			text[i] = byte(n)
		}
		return a.results(string(text))
	},
	"rep": func(a arguments) []any {
		s, n := a.string(0), min(max(a.integer(1), 0), maxMemory+1)
		a.allocate(len(s) * n)
		return a.results(strings.Repeat(s, n))
	},
	"lower":   rewrite(func(text []byte) { shiftLetters(text, 'A', 'a') }),
	"upper":   rewrite(func(text []byte) { shiftLetters(text, 'a', 'A') }),
	"reverse": rewrite(slices.Reverse[[]byte]),
	"format":  format,
	"find":    find,
	"match":   match,
	"gmatch":  gmatch,
	"gsub":    gsub,
}

// substring is string.sub.
func substring(s string, from, to int) string {
	if from < 0 {
		from += len(s) + 1
	}
	if to < 0 {
		to += len(s) + 1
	}
	from, to = max(from, 1), min(to, len(s))
	if from > to {
		return ""
	}
	return s[from-1 : to]
}

func rewrite(change func([]byte)) func(arguments) []any {
	return func(a arguments) []any {
		s := a.string(0)
		a.allocate(2 * len(s))
		a.step(len(s) / 16)
		text := []byte(s)
		change(text)
		return a.results(string(text))
	}
}

func shiftLetters(text []byte, from, to byte) {
	for i, b := range text {
		if b-from < 26 {
			text[i] = b - from + to
		}
	}
}

func format(a arguments) []any {
	rest, out := a.string(0), buffer{budget: a.Budget}
	for i := 1; ; {
		text, after, found := strings.Cut(rest, "%")
		out.add(text)
		if !found {
			return a.results(out.String())
		}
		if strings.HasPrefix(after, "%") {
			out.add("%")
			rest = after[1:]
			continue
		}
		var d directive
		d, rest = a.cutDirective(after)
		out.add(d.apply(a, i))
		i++
	}
}

// A directive is what follows a % in a format.
type directive struct {
	flags            string
	width, precision int // the second is -1 if there is none
	verb             byte
}

func (t *thread) cutDirective(s string) (d directive, rest string) {
	head := s[:min(len(s), 5)]
	d.flags = head[:len(head)-len(strings.TrimLeft(head, "-+ #0"))]
	d.width, rest = cutTwoDigits(s[len(d.flags):])
	d.precision = -1
	if strings.HasPrefix(rest, ".") {
		d.precision, rest = cutTwoDigits(rest[1:])
	}
	if rest == "" {
		t.fail("invalid option to 'format'")
	}
	d.verb = rest[0]
	return d, rest[1:]
}

func cutTwoDigits(s string) (n int, rest string) {
	for i := 0; i < 2 && s != "" && isDigit(s[0]); i++ {
		n, s = 10*n+int(s[0]-'0'), s[1:]
	}
	return n, s
}

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (d directive) apply(a arguments, i int) string {
	a.step(2 * numberSteps)
	switch d.verb {
	case 'd', 'i':
		return d.integer(a, 'd', toInteger(a.number(i)))
	case 'u':
		return d.integer(a, 'd', a.unsigned(i))
	case 'o', 'x', 'X':
		return d.integer(a, d.verb, a.unsigned(i))
	case 'e', 'E', 'f', 'g', 'G':
		n := a.number(i)
		if math.IsNaN(n) || math.IsInf(n, 0) {
			return d.pad(d.notFinite(a, n))
		}
		if d.precision < 0 {
			d.precision = 6
		}
		_, exponent := math.Frexp(n)
		a.step(4*numberSteps + 4*max(exponent, -exponent))
		return d.sprint(d.verb, n)
	case 'c':
		return d.pad(a.withoutZero(i, string([]byte{byte(a.integer(i))})))
	case 'q':
		s := a.string(i)
		a.step(len(s))
		return `"` + quoter.Replace(s) + `"`
	case 's':
		s := a.string(i)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		if len(s) >= 100 { // which Lua copies whole
			return s
		}
		return d.pad(a.withoutZero(i, s))
	}
	a.fail("invalid option to 'format'")
	return ""
}

// unsigned converts an argument as C does on x86-64.
func (a arguments) unsigned(i int) uint64 {
	n := a.number(i)
	if n >= 1<<63 && !a.unrevised {
		return uint64(toInteger(n-1<<63)) ^ 1<<63
	}
	return uint64(toInteger(n))
}

// withoutZero returns s, the text of argument i, unless Redis would silently lose a part of it.
func (a arguments) withoutZero(i int, s string) string {
	if !a.unrevised && beforeZero(s) != s {
		a.bad(i, "it has a zero byte, at which Redis would cut it off; use ..")
	}
	return s
}

// sign returns what goes before a signed number.
func (d directive) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case strings.Contains(d.flags, "+"):
		return "+"
	case strings.Contains(d.flags, " "):
		return " "
	}
	return ""
}

func (d directive) notFinite(a arguments, n float64) string {
	if a.unrevised {
		return formatNumber(n)
	}
	text := d.sign(n < 0) + formatNumber(math.Abs(n))
	if d.verb == 'E' || d.verb == 'G' {
		return strings.ToUpper(text)
	}
	return text
}

// integer formats an int64 or a uint64 as C does. Package fmt differs in its signs and prefixes.
func (d directive) integer(a arguments, verb byte, n any) string {
	if a.unrevised {
		return d.sprint(verb, n)
	}
	digits, negative := cutSign(directive{precision: d.precision}.sprint(verb, n))
	var prefix string
	switch _, signed := n.(int64); {
	case signed:
		prefix = d.sign(negative)
	case !strings.Contains(d.flags, "#") || verb == 'd':
	case verb == 'o' && !strings.HasPrefix(digits, "0"):
		prefix = "0"
	case verb != 'o' && n != uint64(0):
		prefix = "0" + string(rune(verb))
	}
	if d.precision < 0 && strings.Contains(d.flags, "0") && !strings.Contains(d.flags, "-") {
		prefix += strings.Repeat("0", max(d.width-len(prefix)-len(digits), 0))
	}
	return d.pad(prefix + digits)
}

func (d directive) sprint(verb byte, number any) string {
	if d.precision < 0 {
		return fmt.Sprintf("%"+d.flags+"*"+string(rune(verb)), d.width, number)
	}
	return fmt.Sprintf("%"+d.flags+"*.*"+string(rune(verb)), d.width, d.precision, number)
}

// pad counts bytes, where package fmt would count characters.
func (d directive) pad(s string) string {
	padding := strings.Repeat(" ", max(d.width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return s + padding
	}
	return padding + s
}

// start returns where a search of s begins, given the argument i.
func (a arguments) start(s string, i int) int {
	from := a.integerOr(i, 1)
	if from < 0 {
		from += len(s) + 1
	}
	return min(max(from-1, 0), len(s))
}

func find(a arguments) []any {
	m := a.matcher()
	from := a.start(m.subject, 2)
	if truth(a.at(3)) || !a.unrevised && m.isPlain() {
		return findPlain(a, m.subject, a.string(1), from)
	}
	start, end := m.search(from)
	if start < 0 {
		return a.results(nil)
	}
	return append(a.results(float64(start+1), float64(end)), m.captured()...)
}

// isPlain reports whether the pattern has no special character. Only with a ) or a zero byte does that matter.
func (m *matcher) isPlain() bool {
	m.step(len(m.pattern) / 16)
	return !m.anchored && strings.ContainsAny(m.pattern, ")\x00") && !strings.ContainsAny(beforeZero(m.pattern), "^$*+?.([%-")
}

func findPlain(a arguments, s, wanted string, from int) []any {
	for ; from+len(wanted) <= len(s); from++ {
		a.step(1 + len(wanted)/bytesPerStep)
		if strings.HasPrefix(s[from:], wanted) {
			return a.results(float64(from+1), float64(from+len(wanted)))
		}
	}
	return a.results(nil)
}

func match(a arguments) []any {
	m := a.matcher()
	start, end := m.search(a.start(m.subject, 2))
	if start < 0 {
		return a.results(nil)
	}
	return m.capturedOrWhole(start, end)
}

func gmatch(a arguments) []any {
	m, from := a.matcher(), 0
	m.pattern, m.anchored = a.string(1), false
	a.allocate(2 * tableSize)
	return a.results(&function{name: "gmatch", builtin: func(arguments) []any {
		start, end := m.search(from)
		if start < 0 {
			return nil
		}
		from = max(end, start+1)
		return m.capturedOrWhole(start, end)
	}})
}

func gsub(a arguments) []any {
	m, out := a.matcher(), buffer{budget: a.Budget}
	copied, count := 0, 0
	for from, most := 0, a.integerOr(3, math.MaxInt32); count < most && (count == 0 || !m.anchored); count++ {
		start, end := m.search(from)
		if start < 0 {
			break
		}
		top := a.top
		out.add(m.subject[copied:start])
		replace(a, &out, m.subject[start:end], m.capturedOrWhole(start, end))
		copied, from, a.top = end, max(end, start+1), top
	}
	out.add(m.subject[copied:])
	return a.results(out.String(), float64(count))
}

// replace adds what gsub puts in the place of one match.
func replace(a arguments, out *buffer, whole string, captures []any) {
	var v any
	switch with := a.at(2).(type) {
	case *table:
		v = a.index(with, captures[0])
	case *function:
		v = a.callForOne(with, captures...)
	default:
		expand(a, out, whole, captures)
		return
	}
	if !truth(v) {
		v = whole
	}
	s, ok := a.toString(v)
	if !ok {
		a.fail("invalid replacement value (a %s)", typeName(v))
	}
	out.add(s)
}

func expand(a arguments, out *buffer, whole string, captures []any) {
	for rest := a.string(2); ; rest = rest[1:] {
		var text string
		text, rest, _ = strings.Cut(rest, "%")
		out.add(text)
		switch {
		case rest == "":
			return
		case rest[0] == '0':
			out.add(whole)
		case isDigit(rest[0]):
			s, ok := a.toString(nth(captures, int(rest[0]-'1')))
			if !ok {
				a.fail("invalid capture index")
			}
			out.add(s)
		default:
			out.add(rest[:1])
		}
	}
}
