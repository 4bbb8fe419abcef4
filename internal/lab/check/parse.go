package check

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A parser turns a command and its result into an action. It is the checker's
// statement of what each command means.
type parser struct {
	action
	number func(key string) int
	args   []string // still to be read
	result []history.Item
	open   bool // the result is not known: the action is that of a win
	err    error

	keyless bool // the action may have no keys
}

var (
	errSyntax = errors.New("the checker does not know this command")
	errResult = errors.New("the command cannot have this result")
)

// parse interprets args with its result, which is nil for an open write.
func parse(args []string, result []history.Item, number func(string) int) (action, error) {
	p := parser{number: number, args: args, result: result, open: result == nil}
	p.whole()
	return p.action, p.err
}

// whole parses one command, which must use up the words.
func (p *parser) whole() {
	verb := p.word()
	if step, ok := p.poolStep(verb); ok {
		p.poolCommand(step)
	} else {
		p.command(verb)
	}
	if len(p.args) > 0 || len(p.keys) == 0 && !p.keyless {
		p.err = errSyntax
	}
	if !p.open && len(p.result) == 1 && p.result[0].Type == history.ErrorType {
		p.failed(verb, p.result[0].Text)
	}
}

func (p *parser) command(verb string) {
	switch verb {
	case "SET":
		p.set()
	case "SETNX":
		key := p.key()
		p.guarded([]test{{key: key}}, update{key: key, value: p.word()})
	case "SETEX", "PSETEX":
		key, ttl := p.key(), p.int()*unit(verb)
		p.guarded(nil, update{key: key, value: p.word(), n: ttl})
	case "MSET":
		p.guarded(nil, p.pairs(int64(len(p.args)/2))...)
	case "MSETEX":
		p.options(p.pairs(p.int()))
	case "DELIFEQ":
		key := p.key()
		p.guarded([]test{{key: key, kind: isValue, value: p.word()}}, update{key: key, kind: remove})
	case "TXN":
		p.txn()
	case history.CollectionWrite, history.CollectionRead:
		p.collections()
	case "MULTI", "EVAL":
		p.multi()
	case "HOLDBEST":
		p.holdBest()
	case "SEATMAP":
		p.seatMap()
	case "SEATSLEFT":
		p.seatsLeft()
	case "DEL":
		p.del()
	case "INCR", "DECR", "INCRBY", "DECRBY":
		p.incr(verb)
	case "APPEND":
		key, suffix := p.key(), p.word()
		p.counted(test{key: key, kind: isLength, n: p.intResult(0) - int64(len(suffix))}, update{key: key, kind: lengthen, value: suffix})
	case "EXPIRE", "PEXPIRE":
		u := update{key: p.key(), kind: renew, n: p.int() * unit(verb)}
		if u.n <= 0 {
			u.kind = remove
		}
		p.guarded([]test{{key: u.key, kind: isPresent}}, u)
	case "PERSIST":
		key := p.key()
		p.guarded([]test{{key: key, kind: isExpiring}}, update{key: key, kind: renew})
	default:
		p.read(verb)
	}
}

func (p *parser) read(verb string) {
	switch verb {
	case "GET", "MGET":
		p.tests = make([]test, 0, len(p.args))
		for i := 0; len(p.args) > 0; i++ {
			p.observe(p.valueTest(p.key(), i))
		}
	case "EXISTS":
		for len(p.args) > 0 {
			p.tests = append(p.tests, test{key: p.key(), kind: isPresent})
		}
		p.exactly(p.intResult(0))
	case "STRLEN":
		p.observe(test{key: p.key(), kind: isLength, n: p.intResult(0)})
	case "TTL", "PTTL":
		p.observe(ttlTest(p.key(), p.intResult(0), unit(verb)))
	case "GETV":
		t := p.valueTest(p.key(), 0)
		p.observe(t)
		if t.kind == isValue {
			p.observe(test{key: t.key, kind: isVersion, n: p.intResult(1)})
			p.observe(ttlTest(t.key, p.intResult(2), 1))
		} else if len(p.result) > 1 && p.result[1].Int < 0 {
			p.observe(versionTest(t.key, p.intResult(1)))
		}
	default:
		p.err = errSyntax
	}
}

func (p *parser) set() {
	key := p.key()
	p.options([]update{{key: key, value: p.word()}})
}

// options reads the options of SET and MSETEX, which apply to each of puts.
func (p *parser) options(puts []update) {
	var tests []test
	for len(p.args) > 0 && p.err == nil {
		word := p.word()
		for i := range puts {
			switch u := &puts[i]; word {
			case "NX":
				tests = append(tests, test{key: u.key})
			case "XX":
				tests = append(tests, test{key: u.key, kind: isPresent})
			case "IFEQ":
				tests = append(tests, test{key: u.key, kind: isValue, value: p.word()})
			case "KEEPTTL":
				u.kind = replace
			case "EX", "PX":
				u.n = puts[0].n
				if i == 0 {
					u.n = p.int() * unit(word)
				}
			default:
				p.err = errSyntax
			}
		}
	}
	p.guarded(tests, puts...)
}

func (p *parser) pairs(n int64) (puts []update) {
	for ; n > 0 && p.err == nil; n-- {
		puts = append(puts, update{key: p.key(), value: p.word()})
	}
	return puts
}

func (p *parser) txn() {
	var tests []test
	for p.accept("IF") {
		t := test{key: p.key()}
		switch p.word() {
		case "ABSENT":
		case "PRESENT":
			t.kind = isPresent
		case "EQ":
			t.kind, t.value = isValue, p.word()
		case "VERSION":
			t = versionTest(t.key, p.int())
		case "GE":
			t.kind, t.n = isAtLeast, p.int()
		case "LE":
			t.kind, t.n = isAtMost, p.int()
		default:
			p.err = errSyntax
		}
		tests = append(tests, t)
	}
	if !p.accept("THEN") {
		p.err = errSyntax
	}
	var updates []update
	var steps []poolStep
	for len(p.args) > 0 && p.err != errSyntax {
		verb := p.word()
		if step, ok := p.poolStep(verb); ok {
			steps = append(steps, step)
		} else {
			updates = append(updates, p.effect(verb))
		}
	}
	if steps == nil {
		p.guarded(tests, updates...)
	} else {
		p.guardedWithPools(tests, updates, steps)
	}
}

// effect reads an effect of a TXN. The result does not tell whether the key had expired,
// so the checker knows no PEXPIRE or PERSIST there, and an INCRBY's key must not expire.
func (p *parser) effect(verb string) update {
	u := update{key: p.key()}
	switch verb {
	case "DEL":
		u.kind = remove
	case "INCRBY":
		u.kind, u.n = add, p.int()
	case "SET":
		u.value = p.word()
		if p.accept("PX") {
			u.n = p.int()
		} else if p.accept("KEEPTTL") {
			u.kind = replace
		}
	default:
		p.err = errSyntax
	}
	return u
}

func (p *parser) del() {
	var keys []int
	for len(p.args) > 0 {
		if key := p.key(); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		p.updates = append(p.updates, update{key: key, kind: remove})
		if !p.open {
			p.tests = append(p.tests, test{key: key, kind: isPresent})
		}
	}
	p.exactly(p.intResult(0))
}

func (p *parser) incr(verb string) {
	u := update{key: p.key(), kind: add, n: 1}
	if strings.HasSuffix(verb, "BY") {
		u.n = p.int()
	}
	if strings.HasPrefix(verb, "DECR") {
		u.n = -u.n
	}
	p.counted(test{key: u.key, kind: isNumber, n: p.intResult(0) - u.n}, u)
}

// guarded is a write that won if all its tests held, and else did nothing.
func (p *parser) guarded(tests []test, updates ...update) {
	p.tests = tests
	switch won := p.intResult(0); {
	case p.open || won == 1:
		p.least, p.most, p.updates = len(tests), len(tests), updates
	case won == 0 && len(tests) > 0:
		p.least, p.most = 0, len(tests)-1
	default:
		p.reject()
	}
}

// counted is a write whose result tells what the key held before.
func (p *parser) counted(before test, u update) {
	p.updates = []update{u}
	if !p.open {
		p.observe(before)
	}
}

// exactly says that n of the keys tested for presence were present.
func (p *parser) exactly(n int64) {
	if n < 0 || n > int64(len(p.tests)) {
		p.reject()
	}
	if n == 0 {
		for i := range p.tests {
			p.tests[i].kind = isAbsent
		}
		n = int64(len(p.tests))
	}
	p.least, p.most = int(n), int(n)
}

// failed makes the action that of a write whose result is an error.
func (p *parser) failed(verb, text string) {
	updates := p.updates
	p.action = action{keys: p.keys}
	if p.err == errResult {
		p.err = nil
	}
	alone := verb != "TXN" && !history.HasParts(verb)
	if alone && len(updates) == 1 && updates[0].kind == add && (strings.Contains(text, "integer") || strings.Contains(text, "overflow")) {
		p.observe(test{key: updates[0].key, kind: isNoNumber, n: updates[0].n})
	}
}

func (p *parser) observe(t test) {
	p.tests = append(p.tests, t)
	p.least, p.most = len(p.tests), len(p.tests)
}

func (p *parser) valueTest(key, i int) test {
	switch {
	case i < len(p.result) && p.result[i].Type == history.BulkType:
		return test{key: key, kind: isValue, value: p.result[i].Text}
	case i >= len(p.result) || p.result[i].Type != history.NilType:
		p.reject()
	}
	return test{key: key}
}

func versionTest(key int, version int64) test {
	switch {
	case version == 0:
		return test{key: key}
	case version < 0:
		return test{key: key, kind: isUnmade, n: version}
	}
	return test{key: key, kind: isVersion, n: version}
}

func ttlTest(key int, ttl, unit int64) test {
	switch ttl {
	case -2:
		return test{key: key}
	case -1:
		return test{key: key, kind: isLasting}
	}
	return test{key: key, kind: isLeftWith, n: ttl * unit}
}

// unit is the milliseconds in the unit of a verb or an option.
func unit(word string) int64 {
	if word[0] == 'P' {
		return 1
	}
	return 1000
}

func (p *parser) intResult(i int) int64 {
	if p.open {
		return 0
	}
	if i >= len(p.result) || p.result[i].Type > history.IntType {
		p.reject()
		return 0
	}
	return p.result[i].Int
}

func (p *parser) reject() {
	if p.err == nil {
		p.err = errResult
	}
}

func (p *parser) word() string {
	if len(p.args) == 0 {
		p.err = errSyntax
		return ""
	}
	word := p.args[0]
	p.args = p.args[1:]
	return word
}

func (p *parser) accept(word string) bool {
	ok := len(p.args) > 0 && p.args[0] == word
	if ok {
		p.word()
	}
	return ok
}

func (p *parser) int() int64 {
	n, err := strconv.ParseInt(p.word(), 10, 64)
	if err != nil {
		p.err = fmt.Errorf("%w: %w", errSyntax, err)
	}
	return n
}

// key reads a key, and returns its place among the action's keys.
func (p *parser) key() int { return p.keyNamed(p.word()) }

func (p *parser) keyNamed(name string) int {
	n := p.number(name)
	if i := slices.Index(p.keys, n); i >= 0 {
		return i
	}
	p.keys = append(p.keys, n)
	return len(p.keys) - 1
}
