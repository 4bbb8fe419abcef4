package accept

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

const (
	p99Limit     impact.Millis = 25 // or twice the floor's
	settleLimit  impact.Millis = 200
	archiveLimit impact.Millis = 2000

	// lateVerdict counts from when a write fell due, so it is stricter than the promise, which counts from an election.
	lateVerdict = 2 * local.DefaultElectionTimeout
)

// A Bar is one thing that a run must show.
type Bar struct {
	Name     string `json:"name"`
	Met      bool   `json:"met"`
	Measured string `json:"measured"`
}

// Passed reports whether the run met all of its bars.
func (r *Report) Passed() bool {
	return !slices.ContainsFunc(r.Bars, func(b Bar) bool { return !b.Met })
}

func (r *Report) require(name string, met bool, format string, args ...any) {
	r.Bars = append(r.Bars, Bar{name, met, fmt.Sprintf(format, args...)})
}

func (r *Report) judge() {
	r.require("the run went as planned", len(r.Problems) == 0, "%d problems", len(r.Problems))
	if r.Timeline == nil {
		return
	}
	r.require("nothing wrong", r.Wrong == 0, "%s wrong answers", load.Commas(r.Wrong))
	if r.Check != nil {
		r.require("the history passes", r.Check.Err() == nil && r.Violations != nil, "%d violations in %s operations",
			r.Check.Violations(), load.Commas(r.Check.Results[check.Record].Cases))
	}
	r.require("nothing refused", r.Refused == 0, "%s", load.Commas(r.Refused))
	if r.Offered > 0 { // a closed loop makes its own queue
		limit := p99Limit
		if !math.IsInf(float64(r.FloorP99), 0) {
			limit = max(limit, 2*r.FloorP99)
		}
		r.require("no verdict late", r.Late == 0, "%s took over %v", load.Commas(r.Late), lateVerdict)
		r.require(fmt.Sprintf("p99 within %v ms", limit), r.P99 <= limit, "%v", r.P99)
	}
	if r.ArchiveLag > 0 {
		r.require(fmt.Sprintf("the archive is within %v ms", archiveLimit), r.ArchiveLag <= archiveLimit, "%v", r.ArchiveLag)
	}
	for i := range r.Faults {
		r.judgeFault(&r.Faults[i])
	}
}

func (r *Report) judgeFault(f *FaultReport) {
	of := f.title() + ": "
	r.require(fmt.Sprintf("%swrites settle within %v ms", of, settleLimit), f.Slowest.Write <= settleLimit, "%v", f.Slowest.Write)
	if f.plan.Leaders > 0 {
		doubled := f.OthersDuring > 2*f.OthersBefore || math.IsInf(float64(f.OthersDuring), 0)
		r.require(of+"other groups' p99 at most doubles", !doubled, "%v, from %v", f.OthersDuring, f.OthersBefore)
	}
	if b := f.Burst; f.plan.Pending > 0 {
		// Some reach a leader just before it fails.
		r.require(of+"the pending holds commit", b.Committed == b.Sent && b.Pending >= f.plan.Pending*95/100 && impact.MillisOf(b.Slowest) <= settleLimit,
			"%d of %d, %d under a later leader, %d refused twice, within %v ms", b.Committed, b.Sent, b.Pending, b.Resent, impact.MillisOf(b.Slowest))
	}
	if a := f.Readers; f.Kind == Cut && f.plan.Leaders > 0 {
		r.require(of+"attached readers see nothing stale", a.Stale == 0 && min(a.Writes, a.Served, a.Refused) > 0,
			"%d stale, %d served, %d refused, beside %d writes", a.Stale, a.Served, a.Refused, a.Writes)
	}
	o := f.Order
	if f.Kind.byOperator() {
		r.require(of+"it ends within the sale", o.Took > 0 && o.Failure == "" && f.At+o.Took.Seconds() <= r.Seconds, "%.1f s %s", o.Took.Seconds(), o.Failure)
	}
	if f.Kind == Drain || f.Kind == Move {
		enough := o.Groups >= r.Groups || f.Kind == Drain && o.Groups > 0
		r.require(of+"every change of members has its verdict", enough && o.Undecided == 0, "%d of %d, in %d groups", o.Changes-o.Undecided, o.Changes, o.Groups)
	}
}
