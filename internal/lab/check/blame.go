package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// What the witness cannot explain is a violation of Linearizable. To say which
// more particular promise is broken, it lifts one rule at a time and tries again.

// timeless is a span at which any key with a deadline may have expired or not.
var timeless = span{math.MinInt64 / 2, never - 1 - ttlSlack}

func (w *witness) blameWrite(e *event, before []cell) {
	blamed := []Check{Linearizable}
	blame := func(c Check, when bool) {
		if when && !slices.Contains(blamed, c) {
			blamed = append(blamed, c)
		}
	}
	blame(Expiry, w.step(slices.Clone(before), &e.action, timeless))
	blame(Versions, e.has(isVersion))
	blame(Transactions, e.isTransaction())
	blame(Scripts, e.isScript())
	blame(Seats, onRows(e.op))
	text := fmt.Sprintf("a write's result does not follow from the writes before it:\n%v", e)
	for i, key := range e.keys {
		tl := w.timelines[key]
		text += tl.describe(w.keys[key], e.cut, e.cut)
		blame(OneOwner, e.isHold() && before[i].present)
		if n := len(tl); n > 1 {
			writer, earlier := tl[n-1].writer, tl[n-2].cell
			missed := w.possibleWith(e, before, i, earlier)
			blame(Expiry, missed && len(writer.updates) == 0)
			blame(Durable, missed && len(writer.updates) > 0)
			blame(Transactions, missed && writer.isTransaction())
			blame(Scripts, writer.isScript())
			blame(AllOrNone, missed && len(writer.updates) > 1)
			blame(AtMostOnce, w.possibleWith(e, before, i, w.twice(key, tl[n-1])))
		}
	}
	w.breakKeys(e)
	for _, c := range blamed {
		w.fail(c, "%s", text)
	}
}

// twice returns what the state of a key would be had its resent write been applied again.
func (w *witness) twice(key int, s state) cell {
	if s.writer == nil || !s.writer.resent {
		return s.cell
	}
	c := s.cell
	for _, u := range s.writer.updates {
		if s.writer.keys[u.key] == key {
			c, _ = w.update(c, u, &action{}, s.writer.span)
		}
	}
	return c
}

func (w *witness) blameRead(e *event, in window) {
	if w.firstCut(e, e.span, in) >= 0 {
		w.fail(ConnectionOrder, "a read took effect out of its turn:\nbefore it %v\n%v\nafter it %v", e.follows, e, e.precedes)
		return
	}
	text := fmt.Sprintf("no cut from %d to %d explains a read:\n%v", in.lo, in.hi, e)
	blamed := map[Check]bool{Linearizable: true, Expiry: w.firstCut(e, timeless, in) >= 0}
	blamed[Seats] = onRows(e.op) || e.op.Reason == history.Taken
	alone := 0 // tests that some cut explains
	for _, t := range e.tests {
		key := e.keys[t.key]
		tl := w.timelines[key]
		if cut, _, _ := tl.match(t, e.span, in.lo, in.hi); cut >= 0 {
			alone++
			continue
		}
		text += tl.describe(w.keys[key], in.lo, in.hi)
		w.broken[key] = true
		s := tl[tl.at(in.lo)]
		older, _, _ := tl.match(t, e.span, 0, in.lo)
		blamed[Durable] = blamed[Durable] || older >= 0 && !blamed[Expiry]
		blamed[AllOrNone] = blamed[AllOrNone] || s.writer != nil && len(s.writer.updates) > 1
		blamed[Transactions] = blamed[Transactions] || s.writer.isTransaction()
		blamed[Scripts] = blamed[Scripts] || s.writer.isScript()
		blamed[AtMostOnce] = blamed[AtMostOnce] || w.twice(key, s) != s.cell && t.mayHold(w.twice(key, s), e.span)
		blamed[Versions] = blamed[Versions] || t.kind == isVersion
		blamed[Expiry] = blamed[Expiry] || s.present && s.soonest != never && t.kind == isAbsent
	}
	blamed[AllOrNone] = len(e.keys) > 1 && (alone == len(e.tests) || alone > 0 && blamed[AllOrNone])
	for c := range numChecks {
		if blamed[c] {
			w.fail(c, "%s", text)
		}
	}
}
