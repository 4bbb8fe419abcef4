package impact

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

const ms = time.Millisecond

var start = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func at(d time.Duration) time.Time { return start.Add(d) }

// steady returns 20 s in which every operation took 2 ms.
func steady() *load.Result {
	r := &load.Result{Workload: load.Defaults().Workload, Start: start, Duration: 20 * time.Second, Interval: 100 * ms}
	for range 200 {
		t := new(load.Tally)
		t.WritesDone = 100
		for range 100 {
			t.Read.Record(2 * ms)
			t.Settle.Record(2 * ms)
			t.Verdict.Record(2 * ms)
		}
		r.Timeline = append(r.Timeline, t)
	}
	return r
}

func reads(due time.Duration, count int, took time.Duration) func(*load.Result) {
	return func(r *load.Result) {
		for range count {
			r.Timeline[due/r.Interval].Read.Record(took)
		}
	}
}

func nothingDue(from, to time.Duration) func(*load.Result) {
	return func(r *load.Result) {
		for i := from / r.Interval; i < to/r.Interval; i++ {
			r.Timeline[i] = new(load.Tally)
		}
	}
}

func TestTargets(t *testing.T) {
	// The second fault is the one that the cases spoil.
	faults := []Fault{
		{Kind: "k", Start: at(3 * time.Second), End: at(6 * time.Second), CaughtUp: at(7 * time.Second)},
		{Kind: "k", Start: at(10 * time.Second), End: at(13 * time.Second), CaughtUp: at(14 * time.Second), Settled: at(16 * time.Second)},
	}
	for _, c := range []struct {
		name      string
		class     Class
		roundTrip time.Duration
		spoil     func(*load.Result)
		missed    []string
	}{
		{"50 ms more than usual", Loss, 0, reads(10100*ms, 1, 52*ms), nil},
		{"51 ms more", Loss, 0, reads(10100*ms, 1, 53*ms), []string{"slowest"}},
		{"51 ms more, with round trips", Loss, ms, reads(10100*ms, 1, 53*ms), nil},
		{"a read due just before the fault", Loss, 0, reads(9900*ms, 1, 200*ms), []string{"slowest"}},
		{"a slow write", Loss, 0, func(r *load.Result) { r.Timeline[125].Settle.Record(60 * ms) }, []string{"slowest"}},
		{"the return is not the loss", Loss, 0, reads(13500*ms, 1, 200*ms), nil},
		{"never served", Loss, 0, reads(11000*ms, 1, load.Never), []string{"slowest"}},
		{"dropped between faults", Loss, 0, func(r *load.Result) { r.Timeline[80].Dropped++ }, []string{"unserved"}},
		{"never served before any fault", Loss, 0, reads(time.Second, 1, load.Never), []string{"usual"}},
		{"an empty sale", Loss, 0, nothingDue(0, 20*time.Second), []string{"measured"}},
		{"nothing before the faults", Loss, 0, nothingDue(0, 2800*ms), []string{"measured"}},
		{"nothing in one fault", Loss, 0, nothingDue(9*time.Second, 14*time.Second), []string{"measured"}},

		{"slow in the first second", Slow, 0, reads(10500*ms, 500, 200*ms), nil},
		{"too slow in the first second", Slow, 0, reads(10500*ms, 1, 251*ms), []string{"slowest"}},
		{"slow in a later second", Slow, 0, reads(12500*ms, 15, 5*ms), []string{"p99"}},

		{"slow while it is away", CatchUp, 0, reads(11000*ms, 500, 200*ms), nil},
		{"slow while leaders move back", CatchUp, 0, reads(15500*ms, 15, 5*ms), []string{"p99"}},

		{"overload", Overload, 0, func(*load.Result) {}, nil},
		{"too few commits", Overload, 0, func(r *load.Result) { r.Timeline[110].WritesDone -= 400 }, []string{"commits"}},
		{"a late verdict", Overload, 0, func(r *load.Result) { r.Timeline[110].Verdict.Record(401 * ms) }, []string{"verdict"}},
	} {
		result := steady()
		c.spoil(result)
		sale, err := NewSale(result, faults, Setup{ElectionTimeout: 200 * ms, RoundTrip: c.roundTrip, Capacity: 6000})
		if err != nil {
			t.Fatal(err)
		}
		row := sale.Measure(c.class, faults)
		if !slices.Equal(row.Missed, c.missed) {
			t.Errorf("%s: missed %v, want %v\n%s", c.name, row.Missed, c.missed, Table([]*Row{row}))
		}
		if _, err := json.Marshal(row); err != nil {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestCatchUpAndElectionsHaveLimits(t *testing.T) {
	faults := []Fault{{Kind: "k", Start: at(3 * time.Second), End: at(4 * time.Second), CaughtUp: at(15 * time.Second), Elections: 1}}
	sale, err := NewSale(steady(), faults, Setup{Groups: 64})
	if err != nil {
		t.Fatal(err)
	}
	for class, want := range map[Class]string{CatchUp: "catch-up", Quiet: "elections"} {
		if missed := sale.Measure(class, faults).Missed; !slices.Equal(missed, []string{want}) {
			t.Errorf("%s: missed %v, want %s", class, missed, want)
		}
	}
}

func TestAFaultOutsideTheSaleIsAnError(t *testing.T) {
	for _, f := range []Fault{{Start: at(0), End: at(time.Second)}, {Start: at(19 * time.Second), End: at(21 * time.Second)}, {Start: at(5 * time.Second)}} {
		if _, err := NewSale(steady(), []Fault{f}, Setup{}); err == nil {
			t.Errorf("a fault from %v to %v was measured", f.Start, f.End)
		}
	}
}

func TestASurgeWithAKill(t *testing.T) {
	elections := Elections{3: {at(11500 * ms), at(11800 * ms)}}
	write := func(due, took time.Duration, committed bool) []load.Write {
		return []load.Write{{Group: 3, Due: at(due), Took: took, Committed: committed, Held: history.Part{Until: took}}}
	}
	held := func(from, until time.Duration) []load.Write {
		return []load.Write{{Group: 3, Due: at(11 * time.Second), Took: 2 * time.Second, Committed: true, Held: history.Part{From: from, Until: until}}}
	}
	for name, c := range map[string]struct {
		writes []load.Write // besides four that are caught, and commit in time
		spoil  func(*load.Result)
		missed []string
	}{
		"slow, but soon after the election":  {writes: write(11*time.Second, 899*ms, true)},
		"late after the first election":      {writes: write(11*time.Second, 901*ms, true), missed: []string{"verdict"}},
		"refused late":                       {writes: write(11450*ms, 500*ms, false), missed: []string{"verdict"}},
		"sent again after a verdict in time": {writes: held(0, 899*ms)},
		"sent again after a late one":        {writes: held(0, 901*ms), missed: []string{"verdict"}},
		"sent after the election":            {writes: held(1601*ms, 2000*ms)},
		"and late from then":                 {writes: held(1599*ms, 2000*ms), missed: []string{"verdict"}},
		"never":                              {writes: write(11450*ms, load.Never, false), missed: []string{"verdict"}},
		"one in five caught is refused":      {writes: write(11*time.Second, 450*ms, false)},
		"two in six":                         {writes: slices.Repeat(write(11*time.Second, 450*ms, false), 2), missed: []string{"caught"}},
		"unknown":                            {spoil: func(r *load.Result) { r.Total.Unknown++ }, missed: []string{"unknown"}},
		"slow just after the surge":          {spoil: reads(13500*ms, 1, 60*ms)},
		"slow long after it":                 {spoil: reads(14500*ms, 1, 60*ms), missed: []string{"usual-again"}},
	} {
		result := steady()
		if c.spoil != nil {
			c.spoil(result)
		}
		writes := append(slices.Repeat(write(11300*ms, 300*ms, true), 4), c.writes...)
		failover := JudgeFailover(writes, at(11400*ms), elections, 400*ms)
		faults := []Fault{{Kind: "k", Start: at(10 * time.Second), End: at(13 * time.Second), Failover: failover}}
		sale, err := NewSale(result, faults, Setup{ElectionTimeout: 200 * ms, Capacity: 6000})
		if err != nil {
			t.Fatal(err)
		}
		if row := sale.Measure(Overload, faults); !slices.Equal(row.Missed, c.missed) {
			t.Errorf("%s: missed %v, want %v\n%s", name, row.Missed, c.missed, Table([]*Row{row}))
		}
	}
}

func TestWhatASurgeMayRefuse(t *testing.T) {
	due := at(11 * time.Second)
	for name, c := range map[string]struct {
		write  load.Write
		missed []string
	}{
		"a hold, at once":                    {write: load.Write{Due: due, Took: 4 * ms}},
		"a hold that the generator kept":     {write: load.Write{Due: due, Took: 54 * ms, SendDelay: 50 * ms}},
		"a hold, after a wait":               {load.Write{Due: due, Took: 6 * ms}, []string{"refusal"}},
		"a confirm":                          {load.Write{Due: due, EndsHold: true}, []string{"confirms"}},
		"nothing, but a verdict is late":     {load.Write{Due: due, Committed: true, Took: 401 * ms, Held: history.Part{Until: 401 * ms}}, []string{"verdict"}},
		"nothing, after a wait for its turn": {write: load.Write{Due: due, Committed: true, Took: 500 * ms, Held: history.Part{From: 101 * ms, Until: 500 * ms}}},
	} {
		f := Fault{Kind: "k", Start: at(10 * time.Second), End: at(13 * time.Second)}
		f.Surge = JudgeSurge([]load.Write{c.write}, f.Start, f.End)
		sale, err := NewSale(steady(), []Fault{f}, Setup{ElectionTimeout: 200 * ms, Capacity: 6000})
		if err != nil {
			t.Fatal(err)
		}
		if row := sale.Measure(Overload, []Fault{f}); !slices.Equal(row.Missed, c.missed) {
			t.Errorf("%s: missed %v, want %v\n%s", name, row.Missed, c.missed, Table([]*Row{row}))
		}
	}
}

func TestAFailoverHasThreeTimes(t *testing.T) {
	write := func(from, until, took time.Duration, committed bool) load.Write {
		return load.Write{Due: at(0), Took: took, Committed: committed, Held: history.Part{From: from, Until: until}}
	}
	got := JudgeFailover([]load.Write{
		write(0, 501*ms, 600*ms, true),      // a node had it
		write(200*ms, 650*ms, 650*ms, true), // it was sent after the election
		write(10*ms, 50*ms, 900*ms, true),   // it had its verdict before, and waited in the client
		write(0, 0, 2*time.Second, false),   // it was never sent
	}, at(60*ms), Elections{0: {at(100 * ms)}}, 400*ms)
	want := Failover{Caught: 4, Committed: 3, Across: 4, Held: Verdicts{1, 1, 401}, After: Verdicts{1, 1, 450}, Settled: 900, Unsettled: 1, Answered: 1900}
	if *got != want {
		t.Errorf("got %v, want %v", got, &want)
	}
}

func TestWhatMustHoldAtTheLimits(t *testing.T) {
	for missed, spoil := range map[string]func(*load.Result, *Fault){
		"":            func(r *load.Result, _ *Fault) { reads(14900*ms, 10, time.Second)(r) },
		"usual-again": func(r *load.Result, _ *Fault) { reads(15100*ms, 10, time.Second)(r) },
		"unknown":     func(r *load.Result, _ *Fault) { r.Total.Unanswered++ },
		"served":      func(r *load.Result, _ *Fault) { r.Timeline[110].WritesDone = 0 },
		"confirms":    func(_ *load.Result, f *Fault) { f.Surge.EndsRefused++ },
		"deposed":     func(_ *load.Result, f *Fault) { f.Deposed++ },
		"generator":   func(_ *load.Result, f *Fault) { f.Surge.SendDelay = 201 },
		"verdict":     func(_ *load.Result, f *Fault) { f.Failover = &Failover{Across: 1, Held: Verdicts{Late: 1}} },
	} {
		result, faults := steady(), []Fault{{Start: at(10 * time.Second), End: at(13 * time.Second), Surge: new(Surge)}}
		spoil(result, &faults[0])
		sale, err := NewSale(result, faults, Setup{ElectionTimeout: 200 * ms, Capacity: 1240})
		if err != nil {
			t.Fatal(err)
		}
		if row := sale.Measure(Limit, faults); strings.Join(row.Missed, ",") != missed {
			t.Errorf("missed %v, want %q: %s", row.Missed, missed, row.Note)
		}
	}
}
