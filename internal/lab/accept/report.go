package accept

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A Report is the figures of one run, and its bars. In JSON, a latency of null is infinite.
type Report struct {
	Run         string  `json:"run"`
	Commit      string  `json:"commit"`
	Servers     int     `json:"servers"`
	Generators  int     `json:"generators"`
	Groups      int     `json:"groups"`
	Workload    string  `json:"workload"`
	Keys        int     `json:"keys"`
	TLS         bool    `json:"tls"`
	SpreadReads bool    `json:"spread_reads"`
	Connections int     `json:"connections"` // as the nodes counted them
	Offered     float64 `json:"offered_per_s"`
	Seconds     float64 `json:"duration_s"`

	Writes     float64       `json:"writes_per_s"`
	Reads      float64       `json:"reads_per_s"`
	P50        impact.Millis `json:"p50_ms"`
	P99        impact.Millis `json:"p99_ms"`
	SettleMax  impact.Millis `json:"settle_max_ms"`
	CommitMax  impact.Millis `json:"committed_max_ms"` // of the writes that were not refused
	VerdictMax impact.Millis `json:"verdict_max_ms"`
	Usual      Span          `json:"before_faults"`

	Wrong      int64         `json:"wrong_answers"` // as the generators and readers found
	Examples   []string      `json:"wrong_examples,omitempty"`
	Violations *int          `json:"violations"`     // in the history, or null if not all of that was checked
	ClockError impact.Millis `json:"clock_error_ms"` // that the check allowed
	Refused    int64         `json:"refused"`        // or never answered
	TimedOut   int64         `json:"timed_out"`      // the same count, under the name that earlier results have
	Failure    string        `json:"example_failure,omitempty"`
	Late       int64         `json:"late_verdicts"`

	FloorP50       impact.Millis `json:"floor_p50_ms"`
	FloorP99       impact.Millis `json:"floor_p99_ms"`
	LoadedFloorP50 impact.Millis `json:"loaded_floor_p50_ms"`
	LoadedFloorP99 impact.Millis `json:"loaded_floor_p99_ms"`
	MostPackets    float64       `json:"most_packets_per_s"` // that a server took in and answered, on average

	Phases     []Phase       `json:"phases"`
	Stages     []Stage       `json:"stages"`
	AtNodes    AtNodes       `json:"at_nodes"`
	ArchiveLag impact.Millis `json:"archive_lag_ms,omitempty"` // the most that the loss of all servers could have cost

	Elections map[string]int `json:"elections"`         // in the sale, by what became of the leader before
	Starved   []string       `json:"starved,omitempty"` // see starvedFrom

	Bars     []Bar          `json:"bars"`
	Problems []string       `json:"problems,omitempty"` // why the figures cannot be relied on
	Faults   []FaultReport  `json:"faults,omitempty"`
	Check    *check.Report  `json:"check,omitempty"`
	Machines []MachineUsage `json:"machines"`
	Timeline []Span         `json:"timeline,omitempty"` // by the second
}

// A Span describes the operations that fell due in some part of a sale.
type Span struct {
	At        float64       `json:"at_s"`
	Done      int64         `json:"done"`
	P50       impact.Pair   `json:"p50_ms"`
	P99       impact.Pair   `json:"p99_ms"`
	Slowest   impact.Pair   `json:"slowest_ms"`
	Verdict   impact.Millis `json:"slowest_verdict_ms"`
	Refused   int64         `json:"refused"`
	SendDelay impact.Millis `json:"send_delay_ms"` // the generators' own, on average
	Elections int           `json:"elections"`     // handovers included
}

// A MachineUsage is what a sale took of one machine. Shares are in percent of all of its cores.
type MachineUsage struct {
	Name        string  `json:"name"`
	Busy        float64 `json:"busy"`
	Stolen      float64 `json:"stolen"`
	MostStolen  float64 `json:"most_stolen"` // in a second
	Cores       float64 `json:"cores"`       // that the node or generator used
	RSS         int64   `json:"rss_bytes"`   // its most
	Retransmits float64 `json:"retransmits"`
	Timeouts    float64 `json:"tcp_timeouts"`
	Packets     float64 `json:"packets_per_s"`           // that it sent
	MostSent    float64 `json:"most_sent_mb"`            // in a second
	Link        float64 `json:"link_mb_per_s,omitempty"` // that it could send, while all servers did

	Spent Spent `json:"cores_spent"`
	Sale  *Span `json:"sale,omitempty"` // a generator's own operations
}

// starvedFrom is the percentage of a machine's time that its host must take, for the report to name it.
const starvedFrom = 25

// Reports judges each run whose machines' folders are anywhere under root.
func Reports(root string) (reports []*Report, err error) {
	runs, err := findRecords(root)
	if err != nil {
		return nil, err
	}
	if len(runs) == 0 {
		return nil, fmt.Errorf("%s holds no records; copy each machine's --out into it", root)
	}
	for _, title := range slices.Sorted(maps.Keys(runs)) {
		if runs[title].Run == nil || runs[title].Fleet == nil {
			return nil, fmt.Errorf("the records of %s have neither the operator's nor a generator's", title)
		}
		reports = append(reports, newReport(runs[title]))
	}
	return reports, nil
}

func newReport(rec *records) *Report {
	run := rec.Run
	r := &Report{
		Run: run.Name, Commit: rec.Commit, Servers: len(rec.Fleet.Servers), Generators: len(rec.Fleet.Generators), Groups: run.Groups,
		Workload: run.Workload, Keys: run.Keys, TLS: run.TLS, SpreadReads: run.SpreadReads, Offered: run.Rate, Seconds: run.Length.Seconds(),
	}
	r.addEvents(rec)
	parts, failures := rec.results()
	r.Phases, r.AtNodes = phases(rec, parts), atNodes(rec)
	if run.Archive {
		r.ArchiveLag = impact.MillisOf(archiveLag(run, rec.events[operatorName]))
	}
	for _, err := range append(failures, r.addResults(rec, parts)) {
		if err != nil {
			r.Problems = append(r.Problems, err.Error())
		}
	}
	r.Stages = requestStages(rec, r.Faults)
	r.judge()
	return r
}

// addResults takes in what the generators measured and recorded. One that left no result has noted why, or is missing.
func (r *Report) addResults(rec *records, parts map[string]*load.Result) error {
	if len(parts) == 0 {
		return fmt.Errorf("no generator left a %s", resultFile)
	}
	var inOrder []*load.Result
	for i, m := range r.Machines {
		if part := parts[m.Name]; part != nil {
			inOrder = append(inOrder, part)
			r.Machines[i].Sale = new(sale{Result: part}.span(0, part.Duration))
		}
	}
	result, err := load.Merge(inOrder...)
	if err != nil {
		return err
	}
	r.addSale(rec, sale{result, rec.elections()})
	if rec.Run.History == 0 {
		return nil
	}
	r.Check, err = checkHistory(rec, r.Faults)
	if err == nil {
		r.Violations, r.ClockError = new(r.Check.Violations()), impact.MillisOf(r.Check.ClockError)
	}
	return err
}

func (r *Report) addEvents(rec *records) {
	var probes floor
	rec.each(func(name string, e event) {
		r.Connections += e.Clients
		if e.Floor != nil {
			probes.Bare.Add(&e.Floor.Bare)
			probes.Loaded.Add(&e.Floor.Loaded)
			r.MostPackets += math.Round(e.Floor.Packets / float64(r.Servers))
		}
		if e.Problem != "" {
			r.Problems = append(r.Problems, name+": "+e.Problem)
		}
	})
	r.FloorP50, r.FloorP99 = quantile(&probes.Bare, 0.5), quantile(&probes.Bare, 0.99)
	r.LoadedFloorP50, r.LoadedFloorP99 = quantile(&probes.Loaded, 0.5), quantile(&probes.Loaded, 0.99)
	if probes.Bare.Count() == 0 {
		r.Problems = append(r.Problems, "the floor was not measured; give it more time")
	}
	for _, name := range rec.roles() {
		if !slices.ContainsFunc(rec.events[name], func(e event) bool { return e.Finished }) {
			r.Problems = append(r.Problems, name+": its records are missing or unfinished")
		}
		if name != operatorName {
			r.Machines = append(r.Machines, machineUsage(name, rec.events[name]))
		}
	}
	for _, m := range r.Machines {
		if m.Stolen >= starvedFrom {
			r.Starved = append(r.Starved, m.Name)
		}
	}
}

func quantile(l *load.Latencies, q float64) impact.Millis { return impact.MillisOf(l.Quantile(q)) }

func machineUsage(name string, events []event) MachineUsage {
	m := MachineUsage{Name: name}
	var last event
	var all, seconds float64
	for _, e := range events {
		m.Link += math.Round(e.Link)
		if e.Usage == nil {
			continue
		}
		now, then := e.Usage, last.Usage
		if then != nil && now.total() > then.total() { // a restart sets the counts back
			all, seconds = all+now.total()-then.total(), seconds+e.At.Sub(last.At).Seconds()
			m.Busy += now.Busy - then.Busy
			m.Stolen += now.Stolen - then.Stolen
			m.MostStolen = max(m.MostStolen, math.Round(100*(now.Stolen-then.Stolen)/(now.total()-then.total())))
			m.Cores += max(0, now.CPUSeconds-then.CPUSeconds)
			m.MostSent = max(m.MostSent, math.Round((now.Sent-then.Sent)/1e6/max(1, e.At.Sub(last.At).Seconds())))
			m.Retransmits += now.Retransmits - then.Retransmits
			m.Timeouts += now.Timeouts - then.Timeouts
			m.Packets += now.Packets - then.Packets
			m.Spent.add(now, then)
		}
		m.RSS, last = max(m.RSS, now.RSS), e
	}
	if seconds > 0 {
		m.Packets = math.Round(m.Packets / seconds)
		m.Spent.divide(seconds)
		m.Busy, m.Stolen, m.Cores = math.Round(100*m.Busy/all), math.Round(100*m.Stolen/all), math.Round(100*m.Cores/seconds)/100
	}
	return m
}

func (u *usage) total() float64 { return u.Busy + u.Idle + u.Stolen }

func (r *Report) addSale(rec *records, s sale) {
	r.Writes, r.Reads = math.Round(s.WritesPerSecond), math.Round(s.ReadsPerSecond)
	r.P50, r.P99, r.SettleMax = quantile(&s.Latency, 0.5), quantile(&s.Latency, 0.99), quantile(&s.Total.Settle, 1)
	r.CommitMax, r.VerdictMax = impact.MillisOf(s.Total.Settle.LongestFinite()), quantile(&s.Total.Verdict, 1)
	r.Wrong, r.Examples = s.Violations.Count, s.Violations.Examples
	r.Refused, r.Failure, r.Late = impact.Unserved(s.Result), s.Failure, s.Total.Verdict.Above(lateVerdict)
	r.TimedOut, r.Usual, r.Elections = r.Refused, s.span(0, rec.Run.usual()), map[string]int{}
	for _, e := range s.electionsBetween(0, s.Duration) {
		r.Elections[e.Cause]++
	}
	if !s.Audit.Complete {
		r.Problems = append(r.Problems, "the audit was not completed, so lost writes may have gone unseen")
	}
	for at := time.Duration(0); at < s.Duration; at += time.Second {
		r.Timeline = append(r.Timeline, s.span(at, at+time.Second))
	}
	for i := range rec.Run.Faults {
		f := newFaultReport(rec, s, i)
		r.Faults = append(r.Faults, f)
		r.Wrong += int64(f.Burst.Wrong) + f.Readers.Stale
		if !f.happened {
			r.Problems = append(r.Problems, f.title()+" was not inflicted as planned")
		}
	}
}

// A sale is what the generators measured, beside the elections that the nodes logged.
type sale struct {
	*load.Result
	elections []election
}

func (s sale) span(from, to time.Duration) Span {
	t := s.Between(s.Start.Add(from), s.Start.Add(to))
	return Span{
		At: from.Seconds(), Done: t.ReadsDone + t.WritesDone, Refused: t.Unknown + t.Failed + t.Unanswered + t.Dropped,
		P50: impact.Quantile(t, 0.5), P99: impact.Quantile(t, 0.99), Slowest: impact.Quantile(t, 1), Verdict: quantile(&t.Verdict, 1),
		SendDelay: impact.Millis(t.SendDelaySum/max(1, t.Read.Count()+t.Settle.Count())) / 1000,
		Elections: len(s.electionsBetween(from, to)),
	}
}

func (s sale) electionsBetween(from, to time.Duration) (some []election) {
	for _, e := range s.elections {
		if at := e.Time.Sub(s.Start); from <= at && at < to {
			some = append(some, e)
		}
	}
	return some
}
