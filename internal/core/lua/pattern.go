package lua

import "strings"

// A matcher matches a Lua pattern by backtracking, and is charged for each byte that it tries.
// s is always an offset in the subject, and p one in the pattern. An end of -1 means no match.
type matcher struct {
	*thread
	subject, pattern  string
	anchored, hasZero bool
	spans             []span
}

// A span is a capture.
type span struct{ start, length int }

const (
	unfinished   = -1 // as a length
	onlyPosition = -2
	maxCaptures  = 32
)

func (a arguments) matcher() *matcher {
	a.step(callSteps)
	m := &matcher{thread: a.thread, subject: a.string(0)}
	m.pattern, m.anchored = strings.CutPrefix(a.string(1), "^")
	if !a.unrevised {
		a.scan(len(m.pattern))
		m.hasZero = strings.Contains(m.pattern, "\x00")
	}
	return m
}

// search returns the first match from an offset on, or a start of -1.
func (m *matcher) search(from int) (start, end int) {
	if m.hasZero {
		m.fail("a pattern cannot hold a zero byte, at which Redis would cut it off; use %%z")
	}
	for ; from <= len(m.subject); from++ {
		m.spans = m.spans[:0]
		if end := m.match(from, 0, 0); end >= 0 {
			return from, end
		}
		if m.anchored {
			break
		}
	}
	return -1, -1
}

func (m *matcher) captured() (values []any) {
	m.step(callSteps * len(m.spans))
	for _, c := range m.spans {
		switch c.length {
		case unfinished:
			m.fail("unfinished capture")
		case onlyPosition:
			values = append(values, float64(c.start+1))
		default:
			values = append(values, m.subject[c.start:][:c.length])
		}
	}
	return values
}

func (m *matcher) capturedOrWhole(start, end int) []any {
	if len(m.spans) == 0 {
		m.step(callSteps)
		return m.results(m.subject[start:end])
	}
	return m.captured()
}

func (m *matcher) match(s, p, depth int) (end int) {
	if depth > maxDepth {
		m.failAtLimit("pattern too complex")
	}
	for s >= 0 {
		m.step(1)
		switch rest := m.pattern[p:]; {
		case rest == "":
			return s
		case rest == "$":
			if s < len(m.subject) {
				return -1
			}
			return s
		case strings.HasPrefix(rest, "()"):
			return m.open(span{s, onlyPosition}, p+2, depth)
		case rest[0] == '(':
			return m.open(span{s, unfinished}, p+1, depth)
		case rest[0] == ')':
			return m.close(s, p+1, depth)
		case strings.HasPrefix(rest, "%b"):
			s, p = m.balanced(s, rest[2:]), p+4
		case strings.HasPrefix(rest, "%f"):
			s, p = m.frontier(s, p+2)
		case len(rest) > 1 && rest[0] == '%' && isDigit(rest[1]):
			s, p = m.repeated(s, int(rest[1])-'1'), p+2
		default:
			class := m.class(p)
			p += len(class)
			if p < len(m.pattern) && strings.IndexByte("?*+-", m.pattern[p]) >= 0 {
				return m.quantified(s, class, p, depth)
			}
			if !m.accepts(class, s) {
				return -1
			}
			s++
		}
	}
	return -1
}

// quantified matches a class with the quantifier at p, and the rest of the pattern.
func (m *matcher) quantified(s int, class string, p, depth int) (end int) {
	quantifier := m.pattern[p]
	if quantifier == '-' {
		for ; ; s++ {
			end = m.match(s, p+1, depth+1)
			if end >= 0 || !m.accepts(class, s) {
				return end
			}
		}
	}
	least, n := 0, 0
	if quantifier == '+' {
		least = 1
	}
	for (quantifier != '?' || n == 0) && m.accepts(class, s+n) {
		n++
	}
	for end = -1; n >= least && end < 0; n-- {
		end = m.match(s+n, p+1, depth+1)
	}
	return end
}

func (m *matcher) open(c span, p, depth int) (end int) {
	if len(m.spans) == maxCaptures {
		m.fail("too many captures")
	}
	m.spans = append(m.spans, c)
	end = m.match(c.start, p, depth+1)
	if end < 0 {
		m.spans = m.spans[:len(m.spans)-1]
	}
	return end
}

func (m *matcher) close(s, p, depth int) (end int) {
	i := len(m.spans) - 1
	for i >= 0 && m.spans[i].length != unfinished {
		i--
	}
	if i < 0 {
		m.fail("invalid pattern capture")
	}
	m.spans[i].length = s - m.spans[i].start
	end = m.match(s, p, depth+1)
	if end < 0 {
		m.spans[i].length = unfinished
	}
	return end
}

func (m *matcher) balanced(s int, pair string) (end int) {
	if len(pair) < 2 {
		m.fail("unbalanced pattern")
	}
	if s == len(m.subject) || m.subject[s] != pair[0] {
		return -1
	}
	for open, i := 1, s+1; i < len(m.subject); i++ {
		m.step(1)
		switch m.subject[i] {
		case pair[1]:
			open--
		case pair[0]:
			open++
		}
		if open == 0 {
			return i + 1
		}
	}
	return -1
}

func (m *matcher) frontier(s, p int) (end, next int) {
	if !strings.HasPrefix(m.pattern[p:], "[") {
		m.fail("missing '[' after '%%f' in pattern")
	}
	set := m.class(p)
	var before, after byte
	if s > 0 {
		before = m.subject[s-1]
	}
	if s < len(m.subject) {
		after = m.subject[s]
	}
	if inSet(set, before) || !inSet(set, after) {
		s = -1
	}
	return s, p + len(set)
}

// repeated matches the text of an earlier capture.
func (m *matcher) repeated(s, capture int) (end int) {
	if capture < 0 || capture >= len(m.spans) || m.spans[capture].length < 0 {
		m.fail("invalid capture index")
	}
	c := m.spans[capture]
	m.scan(c.length)
	if !strings.HasPrefix(m.subject[s:], m.subject[c.start:][:c.length]) {
		return -1
	}
	return s + c.length
}

// class returns the part of the pattern from p on that stands for one byte.
func (m *matcher) class(p int) string {
	rest := m.pattern[p:]
	switch {
	case rest == "%":
		m.fail("malformed pattern (ends with '%%')")
	case rest[0] == '%':
		return rest[:2]
	case rest[0] != '[':
		return rest[:1]
	}
	start := 1
	if strings.HasPrefix(rest, "[^") {
		start = 2
	}
	for i := start; i < len(rest); i++ {
		if rest[i] == '%' {
			i++
		} else if rest[i] == ']' && i > start {
			m.step(i / 4)
			return rest[:i+1]
		}
	}
	m.step(len(rest) / 4)
	m.fail("malformed pattern (missing ']')")
	return ""
}

func (m *matcher) accepts(class string, s int) bool {
	m.step(1 + len(class)/4)
	if s >= len(m.subject) {
		return false
	}
	switch b := m.subject[s]; class[0] {
	case '.':
		return true
	case '%':
		return inClass(class[1], b)
	case '[':
		return inSet(class, b)
	default:
		return class[0] == b
	}
}

func inSet(set string, b byte) bool {
	set, negated := strings.CutPrefix(set[1:len(set)-1], "^")
	for set != "" {
		var has bool
		switch {
		case len(set) > 1 && set[0] == '%':
			has, set = inClass(set[1], b), set[2:]
		case len(set) > 2 && set[1] == '-':
			has, set = set[0] <= b && b <= set[2], set[3:]
		default:
			has, set = set[0] == b, set[1:]
		}
		if has {
			return !negated
		}
	}
	return negated
}

func isDigit(b byte) bool { return b-'0' < 10 }

// inClass reports whether b is in the class that follows a %.
func inClass(name, b byte) (has bool) {
	const lower = 0x20
	letter := (b|lower)-'a' < 26
	switch name | lower {
	case 'a':
		has = letter
	case 'c':
		has = b < ' ' || b == 0x7f
	case 'd':
		has = isDigit(b)
	case 'l':
		has = b-'a' < 26
	case 'p':
		has = b > ' ' && b < 0x7f && !letter && !isDigit(b)
	case 's':
		has = b == ' ' || b-'\t' < 5
	case 'u':
		has = b-'A' < 26
	case 'w':
		has = letter || isDigit(b)
	case 'x':
		has = isDigit(b) || (b|lower)-'a' < 6
	case 'z':
		has = b == 0
	default:
		return name == b
	}
	return has == (name&lower != 0)
}
