// Package impact works out what faults did to a sale, from the sale's timeline
// and the times of the faults, and holds that against Verdict's targets.
//
// An operation counts at the time when it fell due, and one that was never served
// is infinitely late. "Usual" is the time from the start of the sale's measured
// part until just before the first fault.
package impact

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A Class is a set of faults that share a target.
type Class string

// The classes, with their targets. Three round trips are added to each limit in milliseconds.
const (
	Loss     Class = "loss"     // the slowest write and read take at most 50 ms more than usual
	ZoneLoss Class = "zone"     // at most 100 ms more
	Busy     Class = "busy"     // nothing is refused
	Flood    Class = "flood"    // nothing is refused, and each second's p99 is under 150 ms
	Slow     Class = "slow"     // from 1 s on, each second's p99 is at most twice the usual; nothing takes over 250 ms
	CatchUp  Class = "catch-up" // each second's p99 is at most twice the usual; caught up in 10 s a GB, or in 10 s if that is longer
	Overload Class = "overload" // 90% of capacity commits, with every confirm; each write that is sent has a verdict within two election timeouts
	Limit    Class = "limit"    // see judgeLimit
	Quiet    Class = "quiet"    // at most one election a minute for each 100 groups
)

// A Fault is one occurrence of a fault.
type Fault struct {
	Kind  string    `json:"kind"`
	Node  string    `json:"node,omitempty"`
	Led   int       `json:"groups_led,omitempty"` // by Node, just before
	Start time.Time `json:"start"`
	End   time.Time `json:"end"` // when it was undone; for moves, the same as Start

	CaughtUp  time.Time `json:"caught_up,omitzero"` // when a restarted node was ready, or the moves were done
	Settled   time.Time `json:"settled,omitzero"`   // when leaders had stopped moving back
	Elections int       `json:"elections"`          // new terms from Start until Settled, handovers included
	Deposed   int       `json:"deposed,omitempty"`  // leaders that were replaced in a surge or after it, though they were well

	Surge    *Surge    `json:"surge,omitempty"`    // if it was one, and each write is known
	Failover *Failover `json:"failover,omitempty"` // if Node failed in a surge
}

// Setup is what the targets depend on, besides the sale.
type Setup struct {
	Groups          int
	ElectionTimeout time.Duration
	RoundTrip       time.Duration // between machines
	Capacity        float64       // operations a second; needed for Overload
}

// A Sale is a result, with the usual latencies that its faults are held against.
type Sale struct {
	Setup
	result *load.Result
	usual  *load.Tally
}

// NewSale needs all faults of the sale, of whatever kind.
func NewSale(result *load.Result, faults []Fault, setup Setup) (*Sale, error) {
	if len(faults) == 0 {
		return nil, errors.New("there are no faults")
	}
	end := result.Start.Add(result.Duration)
	for _, f := range faults {
		if f.Start.Before(result.Start.Add(time.Second)) || f.End.Before(f.Start) || f.recovered().After(end) {
			return nil, fmt.Errorf("the %s at %s must start at least 1 s after %s, and then end by %s",
				f.Kind, clock(f.Start), clock(result.Start), clock(end))
		}
	}
	first := slices.MinFunc(faults, func(a, b Fault) int { return a.Start.Compare(b.Start) })
	usual := result.Between(result.Start, first.Start.Add(-inFlight-result.Interval))
	return &Sale{setup, result, usual}, nil
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }

// inFlight is how long before a fault an operation may have fallen due, and still count as hit by it.
const inFlight = 200 * time.Millisecond

func (f Fault) recovered() time.Time {
	return slices.MaxFunc([]time.Time{f.End, f.CaughtUp, f.Settled}, time.Time.Compare)
}

// Measure returns the row of one kind of fault. Each figure is that of the fault that was worst for it.
func (s *Sale) Measure(class Class, faults []Fault) *Row {
	row := &Row{Kind: faults[0].Kind, Count: len(faults), UsualP99: Quantile(s.usual, 0.99), UsualMax: Quantile(s.usual, 1)}
	for _, f := range faults {
		e := s.effect(class, f)
		row.Faults = append(row.Faults, e)
		row.Slowest, row.WorstP99 = row.Slowest.max(e.Slowest), row.WorstP99.max(e.WorstP99)
		row.Elections += f.Elections
		if !f.CaughtUp.IsZero() {
			row.CatchUp = max(row.CatchUp, f.CaughtUp.Sub(f.End).Seconds())
		}
	}
	s.judge(class, row)
	row.Timeline = timeline(s.result)
	return row
}

// effect looks at the time for which a fault lasted or, for CatchUp, at the time after it.
func (s *Sale) effect(class Class, f Fault) Effect {
	from, steady, to := f.Start.Add(-inFlight), f.Start.Add(time.Second), f.End.Add(-s.result.Interval)
	if class == CatchUp {
		from, steady, to = f.End, f.End, f.recovered()
		if !to.After(from.Add(time.Second)) {
			to = from.Add(time.Second)
		}
	}
	e := Effect{Fault: f, At: f.Start.Sub(s.result.Start).Seconds(), Slowest: Quantile(s.result.Between(from, to), 1)}
	for at := steady; at.Before(to); at = at.Add(time.Second) {
		start := at
		if last := to.Add(-time.Second); last.Before(at) && last.After(steady) {
			start = last // a short remainder would have too few operations for a p99
		}
		end := slices.MinFunc([]time.Time{at.Add(time.Second), to}, time.Time.Compare)
		e.WorstP99 = e.WorstP99.max(Quantile(s.result.Between(start, end), 0.99))
	}
	return e
}

func (s *Sale) judge(class Class, row *Row) {
	allowance := MillisOf(3 * s.RoundTrip)
	twiceUsual := Pair{2*row.UsualP99.Write + allowance, 2*row.UsualP99.Read + allowance}
	empty := func(e Effect) bool { return e.Slowest == Pair{} } // it would be within any limit
	row.Require("measured", row.UsualMax != Pair{} && !slices.ContainsFunc(row.Faults, empty))
	row.Require("usual", row.UsualMax.Write != never && row.UsualMax.Read != never)
	switch class {
	case Loss:
		row.Require("slowest", row.Slowest.within(Pair{row.UsualMax.Write + 50 + allowance, row.UsualMax.Read + 50 + allowance}))
	case ZoneLoss:
		row.Require("slowest", row.Slowest.within(Pair{row.UsualMax.Write + 100 + allowance, row.UsualMax.Read + 100 + allowance}))
	case Flood:
		row.Require("p99", row.WorstP99.within(Pair{150 + allowance, 150 + allowance}))
	case Slow:
		row.Require("slowest", row.Slowest.within(Pair{250 + allowance, 250 + allowance}))
		row.Require("p99", row.WorstP99 != Pair{} && row.WorstP99.within(twiceUsual))
	case CatchUp:
		w := s.result.Workload
		gigabytes := float64(w.Keys) * float64(w.ValueSize+keySize) / 1e9
		row.Require("p99", row.WorstP99.within(twiceUsual))
		row.Require("catch-up", row.CatchUp <= 10*max(1, gigabytes))
	case Overload:
		s.judgeOverload(row)
	case Limit:
		s.judgeLimit(row)
	case Quiet:
		var length time.Duration
		for _, f := range row.Faults {
			length += f.End.Sub(f.Start)
		}
		row.RequireFewElections(s.Groups, length)
	}
	if class != Overload && class != Limit {
		unserved := Unserved(s.result)
		row.Require("unserved", unserved == 0)
		if unserved > 0 {
			row.Note = load.Commas(unserved) + " unserved"
		}
	}
}

// keySize is about the length of a seat's key.
const keySize = 16

func (s *Sale) judgeOverload(row *Row) {
	share, verdict := 1e9, Millis(0)
	writeCapacity := s.Capacity / (1 + s.result.Workload.ReadsPerWrite)
	for _, f := range row.Faults {
		t := s.result.Between(f.Start, f.End)
		share = min(share, float64(t.WritesDone)/f.End.Sub(f.Start).Seconds()/writeCapacity)
		verdict = max(verdict, MillisOf(t.Verdict.Max()))
	}
	f := row.Faults[0]
	row.Note = fmt.Sprintf("commits %.0f%% of capacity; ", 100*share)
	if f.Surge == nil {
		row.Note += fmt.Sprint("slowest verdict ", verdict)
	} else {
		row.Note, verdict = row.Note+f.Surge.String(), f.Surge.Verdict
		row.Require("confirms", f.Surge.EndsRefused == 0)
		row.Require("refusal", f.Surge.Refusal < 5)
	}
	if dropped := s.result.Total.Dropped; dropped > 0 {
		row.Note += fmt.Sprintf(" (the generator had no room for %s)", load.Commas(float64(dropped)))
	}
	row.Require("commits", share >= 0.9)
	row.Require("unknown", s.result.Total.Unknown == 0)
	if f.Failover == nil {
		row.Require("verdict", verdict <= MillisOf(2*s.ElectionTimeout+3*s.RoundTrip))
		return
	}
	again := s.usualAgain(f.End, row.UsualMax)
	row.Note += fmt.Sprintf("; after elections, %v; usual again after %.2f s", f.Failover, again.Seconds())
	row.Require("verdict", f.Failover.Across > 0 && f.Failover.Late() == 0)
	row.Require("caught", 5*f.Failover.Committed >= 4*f.Failover.Caught)
	row.Require("usual-again", again <= time.Second)
}

// usualAgain returns how long after from an operation last fell due that missed the target of a Loss.
func (s *Sale) usualAgain(from time.Time, usual Pair) (after time.Duration) {
	margin := 50 + MillisOf(3*s.RoundTrip)
	for i, t := range s.result.Timeline {
		if !Quantile(t, 1).within(Pair{usual.Write + margin, usual.Read + margin}) {
			after = max(after, s.result.Start.Add(time.Duration(i+1)*s.result.Interval).Sub(from))
		}
	}
	return after
}

// Unserved counts the operations of a sale that were neither served nor committed.
func Unserved(r *load.Result) int64 {
	t := r.Between(r.Start, r.Start.Add(r.Duration))
	return t.Unknown + t.Failed + t.Unanswered + t.Dropped
}
