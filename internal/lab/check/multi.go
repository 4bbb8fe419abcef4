package check

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// multi parses a transaction or a script into an action with a part for each of its commands.
func (p *parser) multi() {
	discarded := len(p.result) == 1 && p.result[0].Type == history.ErrorType
	results := p.result
	for _, args := range history.Queued(p.args) {
		if slices.Equal(args, []string{history.Fail}) {
			p.abandon(discarded)
			return
		}
		part := parser{number: p.number, args: args, open: p.open || discarded}
		part.keys = p.keys // so that all parts number the keys alike
		if part.open && (&history.Op{Args: args}).IsRead() {
			continue // it shows nothing
		}
		if !part.open {
			n := min(itemsOf(args), len(results))
			part.result, results = results[:n], results[n:]
		}
		part.whole()
		if len(args) > 0 && slices.Contains([]string{"MULTI", "EVAL", "GETV", "POOL", "HOLDBEST", "SEATMAP"}, args[0]) { // whose replies have no fixed length
			part.err = errSyntax
		}
		p.err = cmp.Or(p.err, part.err)
		p.keys = part.keys
		p.parts, p.updates, p.pools = append(p.parts, part.action), append(p.updates, part.updates...), append(p.pools, part.pools...)
	}
	for i := range p.parts {
		p.parts[i].keys = p.keys
	}
	if len(results) > 0 && !discarded {
		p.reject()
	}
	p.args, p.mayLose, p.keyless = nil, p.open, true // an open one may be left with no keys
}

// abandon makes the action that of a script which has to fail, and so changes nothing.
func (p *parser) abandon(failed bool) {
	if !failed && !p.open {
		p.reject()
	}
	p.action, p.args, p.keyless = action{keys: p.keys}, nil, true
}

// isScript reports whether e, which may be nil, is one.
func (e *event) isScript() bool { return e != nil && e.op.Args[0] == "EVAL" }

// isTransaction is the same for a transaction that was executed, or may have been.
func (e *event) isTransaction() bool {
	return e != nil && e.parts != nil && !e.isScript() && !onRows(e.op)
}

// itemsOf returns how many items of a transaction's result belong to one of its commands.
func itemsOf(args []string) int {
	if len(args) > 0 && args[0] == "MGET" {
		return len(args) - 1
	}
	return 1
}

// stepParts is [model.step] for a transaction.
func (m model) stepParts(cells []cell, a *action, at span) bool {
	for i := range a.parts {
		before := slices.Clone(cells)
		if m.step(cells, &a.parts[i], at) {
			continue
		}
		if !a.mayLose {
			return false
		}
		copy(cells, before)
	}
	return true
}

// partsOn is [action.on] for a transaction.
func (a *action) partsOn(i int) *action {
	whole := &action{keys: a.keys[i : i+1], mayLose: a.mayLose}
	for _, part := range a.parts {
		if own := part.on(i); own != nil {
			whole.parts, whole.updates = append(whole.parts, *own), append(whole.updates, own.updates...)
		}
	}
	if whole.parts == nil {
		return nil
	}
	return whole
}
