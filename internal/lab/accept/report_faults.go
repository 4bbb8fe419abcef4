package accept

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	aftermath = 3 * time.Second // after a fault's end, which counts as part of it
	baseline  = 5 * time.Second // before a fault, against which other groups are compared
)

// A FaultReport describes the operations that fell due from just before a fault until its aftermath was over.
type FaultReport struct {
	Kind    Kind     `json:"kind"`
	Victims []string `json:"victims,omitempty"`
	Led     int      `json:"groups_led"` // by the victims
	Span

	// From the fault's start until the first, and the last, of the victims' groups had another leader.
	FirstElected impact.Millis `json:"first_elected_ms,omitempty"`
	LastElected  impact.Millis `json:"last_elected_ms,omitempty"`

	// The p99 of writes to the groups that no victim led, if the fault was aimed at leaders.
	OthersBefore impact.Millis `json:"others_p99_before_ms,omitempty"`
	OthersDuring impact.Millis `json:"others_p99_ms,omitempty"`

	Burst   Burst   `json:"burst,omitzero"`
	Readers Readers `json:"readers,omitzero"`
	Order   Order   `json:"order,omitzero"`

	plan     Fault
	happened bool
}

func (f *FaultReport) title() string { return fmt.Sprintf("the %s at %.0f s", f.Kind, f.At) }

func newFaultReport(rec *records, s sale, index int) FaultReport {
	plan := rec.Run.Faults[index]
	f := FaultReport{Kind: plan.Kind, plan: plan}
	rec.each(func(name string, e event) { f.add(name, e, index, e.At.Sub(s.Start)) })
	f.happened = f.Order.Took > 0 || len(f.Victims) >= max(1, len(plan.named(rec.Fleet)))

	from, to := plan.At-interval, plan.At+max(plan.For, f.Order.Took)+aftermath
	if later := rec.Run.Faults[index+1:]; len(later) > 0 {
		to = min(to, later[0].At-interval) // the rest is judged with that fault
	}
	f.Span = s.span(from, to)
	f.At = plan.At.Seconds()
	hit := map[cluster.GroupID]bool{}
	for _, e := range s.elections {
		if e.Time.Sub(s.Start) >= from {
			break
		}
		delete(hit, e.Group)
		if slices.Contains(f.Victims, e.winner) {
			hit[e.Group] = true
		}
	}
	f.Led = len(hit)
	waiting := maps.Clone(hit)
	for _, e := range s.electionsBetween(plan.At, to) {
		if waiting[e.Group] && !slices.Contains(f.Victims, e.winner) {
			delete(waiting, e.Group)
			f.LastElected = impact.MillisOf(e.Time.Sub(s.Start) - plan.At)
			f.FirstElected = cmp.Or(f.FirstElected, f.LastElected)
		}
	}
	if plan.Leaders > 0 {
		f.OthersBefore, f.OthersDuring = s.p99Without(hit, from-baseline, from), s.p99Without(hit, plan.At, plan.At+plan.For)
	}
	return f
}

// add takes in an event that came so long after the opening, if it concerns the fault of that index.
func (f *FaultReport) add(name string, e event, index int, at time.Duration) {
	injected := e.Injected != nil && *e.Injected == index
	if f.Kind == Power {
		injected = e.Resumed && f.plan.At <= at && at <= f.plan.At+f.plan.For
	}
	switch b, r := e.Burst, e.Readers; {
	case injected:
		f.Victims = append(f.Victims, name)
	case e.Order != nil && e.Order.Fault == index:
		f.Order = *e.Order
	case b != nil && b.Fault == index:
		f.Burst.add(b)
	case r != nil && r.Fault == index:
		sum := f.Readers
		f.Readers = Readers{index, sum.Writes + r.Writes, sum.Served + r.Served, sum.Refused + r.Refused, sum.Stale + r.Stale}
	}
}

func (s sale) p99Without(groups map[cluster.GroupID]bool, from, to time.Duration) impact.Millis {
	var sum load.Latencies
	for i, t := range s.Timeline {
		at := time.Duration(i) * s.Interval
		for g, l := range t.Groups {
			if from <= at && at < to && !groups[g] {
				sum.Add(l)
			}
		}
	}
	return quantile(&sum, 0.99)
}

// checkHistory judges the generators' histories. It leaves the faults in the operator's folder, for 'verdict check'.
// If some are missing, it returns an error, with a report of what the others can show.
func checkHistory(rec *records, faults []FaultReport) (*check.Report, error) {
	kinds := map[Kind][]history.FaultKind{
		Kill: {history.Down}, Crash: {history.Down}, Power: {history.Down}, Freeze: {history.Paused},
		Slow: {history.Delayed}, Cut: {history.Cut}, Silence: {history.Cut, history.Hidden},
	}
	h := history.History{Facts: history.Facts{ElectionTimeout: local.DefaultElectionTimeout, Nodes: rec.servers(), PromptLibrary: true}}
	for _, f := range faults {
		start, end := rec.Run.At(f.plan.At).UnixNano(), rec.Run.At(f.plan.At+f.plan.For).UnixNano()
		for _, victim := range f.Victims {
			for _, kind := range kinds[f.Kind] {
				h.Faults = append(h.Faults, history.Fault{Kind: kind, Node: victim, Start: start, End: end})
			}
		}
	}
	paths := rec.generatorFiles(historyGlob)
	if len(paths) == 0 {
		return nil, errors.New("no generator left a history")
	}
	facts := filepath.Join(cmp.Or(rec.dirs[operatorName], filepath.Dir(filepath.Dir(paths[0]))), "faults.history")
	if err := h.Save(facts); err != nil {
		return nil, err
	}
	paths, sales, lacks := readableHistories(paths)
	o := check.Options{Share: 0.1, Expect: []check.Check{check.Linearizable, check.Durable}}
	if sales < len(rec.Fleet.Generators) {
		o.Skip = check.All(check.Record, check.Positions, check.AtMostOnce, check.SameAnswer, check.Prompt)
		lacks = errors.Join(lacks, fmt.Errorf("only %d generators left a history, so it was checked for positions and promptness alone: "+
			"without the others' writes, right answers would look wrong", sales))
	}
	report, err := check.Files(append(paths, facts), o)
	return report, errors.Join(lacks, err)
}

// readableHistories returns those of paths that are whole, how many of them are of a sale, and what is wrong with the rest.
func readableHistories(paths []string) (whole []string, sales int, damage error) {
	for _, path := range paths {
		if _, err := history.Scan([]string{path}, func([]history.Op) {}); err != nil {
			damage = errors.Join(damage, err)
			continue
		}
		whole = append(whole, path)
		if filepath.Base(path) == saleHistory {
			sales++
		}
	}
	return whole, sales, damage
}
