package twin

import (
	"cmp"
	"math"
	"slices"
)

// inOrder returns the writes that committed, by position.
func inOrder(calls []*Call) []*Call {
	writes := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return c.verdict() == nil })
	slices.SortFunc(writes, func(a, b *Call) int { return slices.Compare(a.verdict().Position[:], b.verdict().Position[:]) })
	return writes
}

// deadlines returns, for each write, the earliest time at which a client knew of it or of a later one. A last element follows.
func deadlines(writes []*Call, received map[*Call]int64) []int64 {
	known := make([]int64, len(writes)+1)
	known[len(writes)] = math.MaxInt64
	for i, w := range slices.Backward(writes) {
		known[i] = min(known[i+1], cmp.Or(received[w], math.MaxInt64))
		for _, a := range w.Answers {
			if a.Status == committed || a.Status == replied {
				known[i] = min(known[i], a.Done)
			}
		}
	}
	return known
}

// replay runs a tag's writes in the twin. It puts each read at the first state that explains it and that real time
// and its pipeline allow. That is the best choice, since it leaves the most states for later reads.
func replay(o *oracle, calls, writes []*Call, received map[*Call]int64, cuts []*cut, expect Expect) {
	o.do("FLUSHALL")
	reads := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isRead() || c.Answers[0].Status != replied })
	slices.SortStableFunc(reads, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	known, waiting := deadlines(writes, received), map[*Call]bool{}
	for _, c := range slices.Concat(reads, writes) {
		waiting[c] = true
	}
	var due []*Call // the reads that were sent in time for this state, and have no place yet
	var lastSent int64
	for i := 0; ; i++ {
		for ; len(reads) > 0 && reads[0].Sent <= known[i]; reads = reads[1:] {
			due = append(due, reads[0])
		}
		firstDone := int64(math.MaxInt64) // of those that stay
		due = slices.DeleteFunc(due, func(r *Call) bool {
			a := r.Answers[0]
			fits := r.Sent <= firstDone && !waiting[r.after] && o.differs(r, a.Result) == ""
			if !fits && i < len(writes) && writes[i].Sent <= a.Done && writes[i].after != r {
				firstDone = min(firstDone, a.Done)
				return false
			}
			delete(waiting, r)
			expect("twin-reads", fits, "no state explains the read %v", r)
			return true
		})
		for _, c := range cuts {
			c.try(o, lastSent, known[i])
		}
		if i == len(writes) {
			return
		}
		w := writes[i]
		lastSent = max(lastSent, w.Sent)
		twice := i > 0 && writes[i-1].verdict().Position == w.verdict().Position
		expect("twin-order", w.Sent <= known[i] && !waiting[w.after] && !twice, "a write is out of order: %v", w)
		delete(waiting, w)
		difference := o.differs(w, w.verdict().Result)
		expect("twin-results", difference == "", "%s: %v", difference, w)
		if difference != "" {
			return // all that follows could differ too
		}
	}
}
