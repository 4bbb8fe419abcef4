package check

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A poolStep is a command on a pool, with its result.
type poolStep struct {
	verb, pool, token string
	n, ttl            int64
	limit             int64   // of a RESERVE, or -1
	result            []int64 // empty if a TXN has won, which does not tell it; for POOL, if that was null
}

// poolStep reads the arguments of a command on a pool. It reports false if verb is no such command.
func (p *parser) poolStep(verb string) (s poolStep, ok bool) {
	if !slices.Contains([]string{"RESERVE", "CLAIM", "UNRESERVE", "REFUND", "POOLLIMIT", "POOL"}, verb) {
		return s, false
	}
	s = poolStep{verb: verb, pool: p.word(), limit: -1}
	switch verb {
	case "RESERVE":
		s.token, s.n = p.word(), p.int()
		if !p.accept("PX") {
			p.err = errSyntax
		}
		s.ttl = p.int()
		if p.accept("LIMIT") {
			s.limit = p.int()
		}
	case "CLAIM", "UNRESERVE":
		s.token = p.word()
	case "REFUND", "POOLLIMIT":
		s.n = p.int()
	}
	return s, true
}

// poolCommand parses a command on a pool that stands alone.
func (p *parser) poolCommand(s poolStep) {
	switch {
	case s.verb != "POOL":
		s.result = []int64{p.intResult(0)}
	case len(p.result) != 1 || p.result[0].Type != history.NilType:
		s.result = []int64{p.intResult(0), p.intResult(1), p.intResult(2)}
	}
	p.pools, p.keyless = []poolStep{s}, true
}

// guardedWithPools is [parser.guarded] for a TXN that has steps on pools, which may have made it lose.
func (p *parser) guardedWithPools(tests []test, updates []update, steps []poolStep) {
	mayLose := slices.ContainsFunc(steps, func(s poolStep) bool { return s.verb != "UNRESERVE" })
	switch {
	case p.open || p.intResult(0) != 0 || !mayLose:
		p.guarded(tests, updates...)
		if p.least == len(tests) {
			p.pools = steps
		}
	case len(tests) == 0 && len(steps) == 1:
		steps[0].result = []int64{0}
		p.pools = steps
	}
	p.keyless = true
}
