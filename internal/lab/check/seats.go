package check

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// This file states the commands on rows of seats as tests of their keys, so that all checks of keys apply to them.

var rowForm = regexp.MustCompile(`^(|.*\D)(\d+)-(\d+)$`)

// rows reads the rest of the words, and returns the keys of each row.
func (p *parser) rows(prefix string) (rows [][]string) {
	for len(p.args) > 0 {
		match := rowForm.FindStringSubmatch(p.word())
		if match == nil {
			p.err = errSyntax
			return nil
		}
		first, _ := strconv.Atoi(match[2])
		last, _ := strconv.Atoi(match[3])
		var keys []string
		for n := first; n <= last; n++ {
			keys = append(keys, prefix+match[1]+strconv.Itoa(n))
		}
		rows = append(rows, keys)
	}
	return rows
}

// SEATMAP prefix row…
func (p *parser) seatMap() {
	seats := slices.Concat(p.rows(p.word())...)
	if len(p.result) != (len(seats)+7)/8 {
		p.reject()
	}
	for i := range 8 * len(p.result) {
		switch taken := p.intResult(i/8)>>(7-i%8)&1 == 1; {
		case i >= len(seats) && taken:
			p.reject()
		case taken:
			p.observe(test{key: p.keyNamed(seats[i]), kind: isPresent})
		case i < len(seats):
			p.observe(test{key: p.keyNamed(seats[i]), kind: isAbsent})
		}
	}
}

// SEATSLEFT prefix row…
func (p *parser) seatsLeft() {
	for _, seat := range slices.Concat(p.rows(p.word())...) {
		p.tests = append(p.tests, test{key: p.keyNamed(seat), kind: isPresent})
	}
	p.exactly(int64(len(p.tests)) - p.intResult(0))
}

// holdBest makes HOLDBEST prefix token n PX ms row… a hold of each n adjacent seats in turn, of which all lost until one won.
func (p *parser) holdBest() {
	prefix, token, n := p.word(), p.word(), int(p.int())
	if !p.accept("PX") {
		p.err = errSyntax
	}
	ttl := p.int()
	var won []string
	for _, it := range p.result {
		if it.Type == history.BulkType {
			won = append(won, it.Text)
		}
	}
	found := false
	for _, row := range p.rows(prefix) {
		for ; len(row) >= n && !found; row = row[1:] {
			hold := action{most: n - 1}
			for _, seat := range row[:n] {
				hold.tests = append(hold.tests, test{key: p.keyNamed(seat), kind: isAbsent})
			}
			found = slices.Equal(row[:n], won)
			if found || p.open {
				hold.least, hold.most = n, n
				for _, t := range hold.tests {
					hold.updates = append(hold.updates, update{key: t.key, value: token, n: ttl})
				}
			}
			if found { // first, so that no seat counts both as taken and as expired
				p.parts = slices.Insert(p.parts, 0, action{tests: hold.tests, least: n, most: n})
			}
			p.parts, p.updates = append(p.parts, hold), append(p.updates, hold.updates...)
		}
	}
	for i := range p.parts {
		p.parts[i].keys = p.keys
	}
	if !found && !p.open && (len(p.result) != 1 || p.intResult(0) != 0) {
		p.reject()
	}
	p.mayLose, p.keyless = p.open, true
}

// onRows reports whether op is a command on rows of seats.
func onRows(op *history.Op) bool {
	return slices.Contains([]string{"HOLDBEST", "SEATMAP", "SEATSLEFT"}, op.Args[0])
}

// sameSeats checks that all answers to a HOLDBEST name the same seats.
func (s *slot) sameSeats(r *request, first *history.Op) {
	differs := func(op *history.Op) bool {
		return op.Answer == history.Committed && len(op.Result) > 0 && op.Result[0].Type == history.BulkType && !slices.Equal(op.Result, first.Result)
	}
	if slices.ContainsFunc(r.ops, onRows) && slices.ContainsFunc(r.ops, differs) {
		s.fail(SameAnswer, "the answers for one ID name different seats:\n%v", r)
	}
}

// addTaken adds what a hold that was never sent has claimed: at some instant of its call, it would have lost.
func (s *slot) addTaken(op *history.Op) {
	s.saw(Seats, 1)
	answer := *op
	answer.Result = []history.Item{history.Won(false)}
	s.add(&event{span: s.span(op), op: op, answer: &answer, read: true})
}
