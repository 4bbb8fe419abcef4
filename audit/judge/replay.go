package judge

import (
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/audit/record"
)

// orderByPosition returns the committed writes of a seat tag, in the order of the log.
// Any other write that took effect shows later, as a result that the replay does not give.
func (j *judge) orderByPosition(writes []*write) []*write {
	var order []*write
	for _, w := range writes {
		decided := w.answer != nil || slices.ContainsFunc(w.calls, func(c *record.Call) bool { return c.Status == record.NotApplied })
		j.checkEffect(w, w.answer != nil)
		j.expect("all-decided", decided, "a write never got a verdict", w.calls...)
		if w.answer != nil {
			order = append(order, w)
		}
	}
	slices.SortFunc(order, comparePositions)
	return order
}

// orderByTokens returns the writes of a log tag that took effect, in order. The
// last value of the log lists them, whatever their senders were told.
func (j *judge) orderByTokens(calls []*record.Call, writes []*write) []*write {
	final := slices.IndexFunc(calls, func(c *record.Call) bool { return c.Final && c.Status == record.Replied })
	j.expect("all-decided", final >= 0, "a log was not read at the end", calls[0])
	if final < 0 {
		return nil
	}
	byToken := map[string]*write{}
	for _, w := range writes {
		words := w.request().Commands[0]
		byToken[words[len(words)-1]] = w
	}
	var order []*write
	executions := map[*write]int{}
	for token := range slices.Chunk([]byte(strings.TrimPrefix(calls[final].Result, "nil")), record.TokenSize) {
		w := byToken[string(token)]
		if w == nil {
			j.expect("results", false, "a log has the token "+string(token)+", which nobody sent", calls[final])
			continue
		}
		order = append(order, w)
		executions[w]++
	}
	by := calls[final].Done
	for _, w := range slices.Backward(order) {
		by = min(by, w.loggedBy)
		w.loggedBy = by
	}
	for _, w := range writes {
		j.checkEffect(w, executions[w] > 0)
		j.expect("at-most-once", executions[w] <= 1, "a write was executed twice", w.calls...)
		if w.answer != nil {
			j.expect("durable", executions[w] > 0, "an acknowledged write is not in the last value", w.calls...)
		}
	}
	positioned := slices.DeleteFunc(slices.Clone(order), func(w *write) bool { return !w.hasPosition() })
	j.expect("positions", slices.IsSortedFunc(positioned, comparePositions), "writes took effect out of the order of their positions", calls[final])
	return order
}

// replay executes writes in order, and checks that each gives the result that its client got.
func (j *judge) replay(order []*write) *history {
	h := &history{writes: order, changes: map[string][]change{}}
	for i, w := range order {
		request := w.request()
		if request.Watch != nil {
			if w.answer.Result == "nil" { // a watch may always fail
				continue
			}
			j.checkWatch(h, i, w)
		}
		want := state{h, i + 1}.run(request.Commands, request.Multi)
		if w.answer != nil && !lostReply(w.answer) {
			j.expect(resultCheck(request), w.answer.Result == want, "the replay gives "+want, request, w.answer)
		}
	}
	return h
}

// resultCheck names the promise that a wrong result of this request most likely breaks.
func resultCheck(request *record.Call) string {
	switch name := request.Commands[0][0]; {
	case request.Multi:
		return "transactions"
	case name == "MSETEX" || name == "TXN":
		return "all-or-none"
	case name == "EVAL":
		return "scripts"
	case slices.Contains(poolCommands, name):
		return "pools"
	case name == "SET" || name == "DELIFEQ":
		return "one-owner"
	}
	return "results"
}

// checkWatch checks that the key which an executed transaction watched had not changed by point.
// The load reads the key after WATCH. A key that is absent again is found by when its last writer began.
func (j *judge) checkWatch(h *history, point int, w *write) {
	read := w.request().Watch
	last := h.last(read.Key, point)
	seen, _ := splitVersion(read)
	changedSince := last.point > 0 && h.writes[last.point-1].suspects[0].Sent > read.Done
	j.expect("watch", seen == text(last.value) && !changedSince, "a transaction ran although its watched key had changed", w.calls...)
}
