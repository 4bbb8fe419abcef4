package load

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Result describes the measured time of a sale. Its violations are of all of it.
type Result struct {
	Workload Workload      `json:"workload"`
	Parts    []int         `json:"parts"` // which are in this result
	Of       int           `json:"of_parts"`
	Rate     float64       `json:"offered_per_s"` // zero for a closed loop
	Start    time.Time     `json:"start"`
	Duration time.Duration `json:"duration_ns"`

	Stocked time.Time `json:"stocked,omitzero"` // when this part had written its seats
	Audited time.Time `json:"audited,omitzero"` // and when it had read them back

	Summary
	Cost       Cost       `json:"cost"`
	Violations Violations `json:"violations"`
	Audit      Audit      `json:"audit"`
	Failure    string     `json:"example_failure,omitempty"`
	Sample     int        `json:"history_sample,omitempty"` // see Config.Sample

	Usual *Split `json:"before_opening,omitempty"` // in the second half of the warm-up; only for OnSale

	Interval time.Duration `json:"interval_ns"`
	Timeline []*Tally      `json:"timeline"` // the first interval begins at Start
}

// A Summary follows from the rest of a Result.
type Summary struct {
	OpsPerSecond     float64   `json:"ops_per_s"`
	WritesPerSecond  float64   `json:"writes_per_s"`
	ReadsPerSecond   float64   `json:"reads_per_s"`
	OpsPerCoreSecond float64   `json:"ops_per_server_core_s,omitempty"`
	WonShare         float64   `json:"won_share"`   // of committed writes
	FoundShare       float64   `json:"found_share"` // of the seats read
	Latency          Latencies `json:"latency"`     // of reads, and of writes until settled
	Total            Tally     `json:"total"`
}

// An Audit counts what was read back after a sale. Parts may read the same seat.
type Audit struct {
	Complete bool  `json:"complete"`
	Seats    int64 `json:"seats"`
	Sold     int64 `json:"sold"`
}

func (a *Audit) count(marks []mark) {
	for _, m := range marks {
		a.Seats++
		if m.seen.isSale() {
			a.Sold++
		}
	}
}

// Err returns why the result cannot be relied on, if it cannot.
func (r *Result) Err() error {
	switch {
	case r.Violations.Count > 0:
		return fmt.Errorf("%d wrong answers, such as %s", r.Violations.Count, r.Violations.Examples[0])
	case !r.Audit.Complete:
		return errors.New("the audit was not completed, so lost writes may have gone unseen")
	}
	return nil
}

func (r *Result) summarize() {
	total := r.Between(r.Start, r.Start.Add(r.Duration))
	done := float64(total.ReadsDone + total.WritesDone)
	r.Summary = Summary{
		OpsPerSecond:     ratio(done, r.Duration.Seconds()),
		WritesPerSecond:  ratio(float64(total.WritesDone), r.Duration.Seconds()),
		ReadsPerSecond:   ratio(float64(total.ReadsDone), r.Duration.Seconds()),
		OpsPerCoreSecond: ratio(done, r.Cost.ServerCPU),
		WonShare:         ratio(total.Won, total.Committed),
		FoundShare:       ratio(total.SeatsFound, total.SeatsRead),
		Total:            *total,
	}
	r.Latency.Add(&total.Read)
	r.Latency.Add(&total.Settle)
}

func ratio[T int64 | float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func (r *Result) startOf(interval int) time.Time {
	return r.Start.Add(time.Duration(interval) * r.Interval)
}

// Between sums the intervals that overlap the time between from and to.
func (r *Result) Between(from, to time.Time) *Tally {
	sum := new(Tally)
	for i, t := range r.Timeline {
		if r.startOf(i+1).After(from) && r.startOf(i).Before(to) {
			sum.add(t)
		}
	}
	return sum
}

// Impact returns the settle times of the writes that a fault hit, and of other
// groups' writes meanwhile. It needs Config.ByGroup, and looks no further than until.
//
// The fault, at the given time, took the leaders of groups. A write to one of
// them was hit if it was unsettled at some time between the fault and that
// group's recovery: the first commit of a write that fell due after the fault.
// Writes are told apart only by interval, so a few that were not hit count too.
// That leaves the maximum exact, but can flatter a quantile unless the interval
// is much shorter than the outage.
func (r *Result) Impact(at, until time.Time, groups []cluster.GroupID) (hit, others *Latencies) {
	hit, others = new(Latencies), new(Latencies)
	lastRecovery := at
	for _, g := range groups {
		recovery := r.recovery(g, at, until)
		for i, t := range r.Timeline {
			if l := t.Groups[g]; l != nil && r.startOf(i).Before(recovery) && l.Max() > at.Sub(r.startOf(i+1)) {
				hit.Add(l)
			}
		}
		if recovery.After(lastRecovery) {
			lastRecovery = recovery
		}
	}
	for i, t := range r.Timeline {
		for g, l := range t.Groups {
			if r.startOf(i+1).After(at) && r.startOf(i).Before(lastRecovery) && !slices.Contains(groups, g) {
				others.Add(l)
			}
		}
	}
	return hit, others
}

// recovery returns a time by which g had committed a write that fell due after at.
func (r *Result) recovery(g cluster.GroupID, at, until time.Time) time.Time {
	for i, t := range r.Timeline {
		if l := t.Groups[g]; l != nil && l.finite > 0 && r.startOf(i).After(at) {
			if done := r.startOf(i + 1).Add(l.min); done.Before(until) {
				until = done
			}
		}
	}
	return until
}

// Merge combines the results of different parts of one sale. The servers' cost
// is taken from the part that saw the most, since all see the same servers.
func Merge(parts ...*Result) (*Result, error) {
	first := parts[0]
	sum := &Result{Workload: first.Workload, Of: first.Of, Start: first.Start, Interval: first.Interval, Audit: Audit{Complete: true}}
	for _, r := range parts {
		if r.Interval <= 0 || r.Workload != sum.Workload || r.Of != sum.Of || r.Interval != sum.Interval || r.Start.Sub(sum.Start).Abs() >= sum.Interval {
			return nil, errors.New("the results are not of one sale: their workloads, parts, intervals or start times differ")
		}
		sum.add(r)
	}
	slices.Sort(sum.Parts)
	if len(slices.Compact(slices.Clone(sum.Parts))) < len(sum.Parts) {
		return nil, fmt.Errorf("a part is given twice among %v", sum.Parts)
	}
	sum.summarize()
	return sum, nil
}

func (r *Result) add(part *Result) {
	r.Parts = append(r.Parts, part.Parts...)
	r.Rate += part.Rate
	r.Duration, r.Sample = max(r.Duration, part.Duration), max(r.Sample, part.Sample)
	r.Cost = Cost{r.Cost.GeneratorCPU + part.Cost.GeneratorCPU, max(r.Cost.ServerCPU, part.Cost.ServerCPU), max(r.Cost.ServerRSS, part.Cost.ServerRSS)}
	r.Audit = Audit{r.Audit.Complete && part.Audit.Complete, r.Audit.Seats + part.Audit.Seats, r.Audit.Sold + part.Audit.Sold}
	r.Usual = r.Usual.plus(part.Usual)
	r.Failure = cmp.Or(r.Failure, part.Failure)
	r.Violations.add(part.Violations)
	for i, t := range part.Timeline {
		if i == len(r.Timeline) {
			r.Timeline = append(r.Timeline, new(Tally))
		}
		r.Timeline[i].addWithGroups(t)
	}
}
