package main

import (
	"iter"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A strike is one occurrence of a fault.
type strike struct {
	At, Healed time.Time
	Victim     string
	Terms      map[cluster.GroupID]uint64 // of the groups that the victim led
}

// An impact is what a strike did to writes.
//
// A group recovers when it first commits, in a later term, a write that fell due
// after the strike. A write was hit if the victim led its group, and it was
// unanswered at some time between the strike and that group's recovery.
type impact struct {
	Settle  load.Latencies  `json:"settle"`        // of the writes hit; Never unless committed
	Reply   load.Latencies  `json:"reply"`         // of the same, until any last answer
	Others  load.Latencies  `json:"others"`        // of other groups' writes meanwhile
	Usual   load.Latencies  `json:"others_before"` // of theirs in the calm before
	Slowest []time.Duration `json:"slowest_ns"`    // reply to any write due in each traceStep from traceFrom

	// SlowestWrite is the longest wait for a last answer of any write, hit or not,
	// that was open at some time from the strike until calm after it was healed.
	SlowestWrite time.Duration `json:"slowest_write_ns"`
}

const (
	calm = time.Second // before each strike

	traceFrom  = -500 * time.Millisecond
	traceStep  = 10 * time.Millisecond
	traceSteps = 250
)

func (i *impact) add(j impact) {
	i.Settle.Add(&j.Settle)
	i.Reply.Add(&j.Reply)
	i.Others.Add(&j.Others)
	i.Usual.Add(&j.Usual)
	i.SlowestWrite = max(i.SlowestWrite, j.SlowestWrite)
	if i.Slowest == nil {
		i.Slowest = make([]time.Duration, traceSteps)
	}
	for step, d := range j.Slowest {
		i.Slowest[step] = max(i.Slowest[step], d)
	}
}

// A writeLog keeps every write of a sale. It holds no pointers and never
// copies, so that keeping them delays none.
type writeLog struct{ pages [][]write }

type write struct {
	due       int64 // Unix ns
	took      time.Duration
	term      uint32
	group     cluster.GroupID
	committed bool
}

func (l *writeLog) add(w load.Write) {
	const pageSize = 1 << 15
	if n := len(l.pages); n == 0 || len(l.pages[n-1]) == pageSize {
		l.pages = append(l.pages, make([]write, 0, pageSize))
	}
	last := &l.pages[len(l.pages)-1]
	*last = append(*last, write{w.Due.UnixNano(), w.Took, uint32(w.Term), w.Group, w.Committed})
}

// around yields each write after the time from at until it fell due.
func (l *writeLog) around(at time.Time) iter.Seq2[time.Duration, write] {
	return func(yield func(time.Duration, write) bool) {
		zero := at.UnixNano()
		for _, page := range l.pages {
			for _, w := range page {
				if !yield(time.Duration(w.due-zero), w) {
					return
				}
			}
		}
	}
}

func (w write) settled() time.Duration {
	if !w.committed {
		return load.Never
	}
	return w.took
}

func (l *writeLog) impact(s strike) impact {
	recovered, last := l.recoveries(s)
	i := impact{Slowest: make([]time.Duration, traceSteps)}
	for due, w := range l.around(s.At) {
		if step := (due - traceFrom) / traceStep; due >= traceFrom && step < traceSteps {
			i.Slowest[step] = max(i.Slowest[step], w.took)
		}
		if w.took > -due && due <= s.Healed.Sub(s.At)+calm {
			i.SlowestWrite = max(i.SlowestWrite, w.took)
		}
		if due < -calm && w.took <= -due || due > last {
			continue
		}
		switch recovery, led := recovered[w.group]; {
		case w.took <= -due: // answered before the strike
			if !led {
				i.Usual.Record(w.settled())
			}
		case !led:
			i.Others.Record(w.settled())
		case due < recovery:
			i.Settle.Record(w.settled())
			i.Reply.Record(w.took)
		}
	}
	return i
}

// recoveries returns how long after s each of the victim's groups recovered, and
// the last. One that kept its term was out until the strike was healed.
func (l *writeLog) recoveries(s strike) (after map[cluster.GroupID]time.Duration, last time.Duration) {
	after = map[cluster.GroupID]time.Duration{}
	outage := s.Healed.Sub(s.At)
	for g := range s.Terms {
		after[g] = outage
	}
	for due, w := range l.around(s.At) {
		if due < 0 || due > outage || !w.committed {
			continue
		}
		if term, led := s.Terms[w.group]; led && uint64(w.term) > term {
			after[w.group] = min(after[w.group], due+w.took)
		}
	}
	for _, d := range after {
		last = max(last, d)
	}
	return after, last
}
