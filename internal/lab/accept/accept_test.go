package accept

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
)

var fifteen = &Fleet{Servers: names(15, serverName), Zones: []string{"a", "b", "c"}}

func TestBuiltInPlansParse(t *testing.T) {
	for _, name := range []string{"sale", "power", "fleet", "capacity", "compare"} {
		text, err := PlanText(name)
		if err == nil {
			_, err = ParsePlan(text, fifteen, time.Now())
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABadPlanIsRefusedWithItsCause(t *testing.T) {
	for settings, want := range map[string]string{
		`rat = 5`:                               "run.rat is not a setting",
		`length = 20`:                           "with its unit",
		`name = "/"`:                            "only letters",
		`fault = [{kind = "flood", at = "2s"}]`: "the kinds are",
		`fault = [{kind = "kill", at = "2s", for = "1s", zone = "d"}]`:     "one of the fleet's zones",
		`fault = [{kind = "kill", at = "2s", for = "1s", servers = [15]}]`: "from 0 to 14",
		`fault = [{kind = "move", at = "1m"}]`:                             "end before the sale",
		`fault = [{kind = "move", at = "5s"}, {kind = "move", at = "2s"}]`: "the fault before it",
	} {
		_, err := ParsePlan([]byte("[[run]]\n"+settings), fifteen, time.Now())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", settings, err, want)
		}
	}
}

func TestEachBarCanBeMissed(t *testing.T) {
	never := impact.Millis(math.Inf(1))
	for want, spoil := range map[string]func(r *Report, cut, move *FaultReport){
		"":                  func(r *Report, _, _ *FaultReport) { r.P99, r.FloorP99 = 40, 20 },
		"as planned":        func(r *Report, _, _ *FaultReport) { r.Problems = []string{"a node ended"} },
		"nothing wrong":     func(r *Report, _, _ *FaultReport) { r.Wrong = 1 },
		"nothing refused":   func(r *Report, _, _ *FaultReport) { r.Refused = 1 },
		"no verdict late":   func(r *Report, _, _ *FaultReport) { r.Late = 1 },
		"p99 within 25":     func(r *Report, _, _ *FaultReport) { r.P99, r.FloorP99 = 26, never },
		"the archive":       func(r *Report, _, _ *FaultReport) { r.ArchiveLag = 2001 },
		"writes settle":     func(_ *Report, cut, _ *FaultReport) { cut.Slowest.Write = 201 },
		"at most doubles":   func(_ *Report, cut, _ *FaultReport) { cut.OthersDuring = 21 },
		"pending holds":     func(_ *Report, cut, _ *FaultReport) { cut.Burst.Committed-- },
		"attached readers":  func(_ *Report, cut, _ *FaultReport) { cut.Readers.Refused = 0 },
		"within the sale":   func(_ *Report, _, move *FaultReport) { move.Order.Took = time.Minute },
		"change of members": func(_ *Report, _, move *FaultReport) { move.Order.Groups-- },
	} {
		r := &Report{Offered: 1, Groups: 4, Seconds: 20, P99: 25, Timeline: []Span{{}}, Faults: []FaultReport{
			{Kind: Cut, plan: Fault{Leaders: 1, Pending: 100}, OthersBefore: 10, OthersDuring: 20,
				Burst: Burst{Sent: 100, Committed: 100, Pending: 95}, Readers: Readers{Writes: 1, Served: 1, Refused: 1}},
			{Kind: Move, Order: Order{Took: time.Second, Groups: 4, Changes: 12}},
		}}
		spoil(r, &r.Faults[0], &r.Faults[1])
		r.judge()
		if r.Passed() != (want == "") {
			t.Errorf("%q: passed is %v", want, r.Passed())
		}
		for _, b := range r.Bars {
			if !b.Met && !strings.Contains(b.Name, want) {
				t.Errorf("%q: also missed %q", want, b.Name)
			}
		}
	}
}

func TestTheFloorHasAPacketForEachWriteToAConnection(t *testing.T) {
	for _, c := range []struct{ operations, connections, want int }{{1, 1, 1}, {1, 640, 1}, {25, 640, 21}, {80, 30, 4}} {
		if got := packetsPerProbe(probeEvery, float64(c.operations), c.connections); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestStepsAreThoseOfTheBurstAlone(t *testing.T) {
	var log stepLog
	observe := log.watch(client.Options{}).Observe
	observe(client.Event{Kind: client.Attempted, Node: "s0"})
	steps := log.during(func() {
		observe(client.Event{Kind: client.Attempted, Node: "s1"})
		observe(client.Event{Kind: client.Asked, Node: "s2"})
		observe(client.Event{Kind: client.Attempted, Node: "s1"})
	})
	if len(steps) != 2 || steps[0].What != "sent to s1" || steps[0].Count != 2 || steps[1].What != "asked s2" {
		t.Errorf("got %+v", steps)
	}
}

func TestAPhaseNamesItsTail(t *testing.T) {
	began, finished := time.Now(), map[string]time.Time{"dead": {}}
	for i := range 20 {
		finished[generatorName(i)] = began.Add(time.Duration(20-i) * time.Second)
	}
	if got, want := newPhase("p", began, finished), (Phase{"p", 10, 18, 20, "g0"}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheArchivesLagIsItsWorstMomentInTheSale(t *testing.T) {
	run := &Run{Start: time.Unix(1000, 0), Setup: time.Minute, Length: 10 * time.Second}
	cuts := func(seconds ...int) (events []event) {
		for _, s := range seconds {
			asked := run.At(time.Duration(s) * time.Second)
			events = append(events, event{At: asked.Add(100 * time.Millisecond), Cut: asked.UnixMilli()})
		}
		return events
	}
	for want, events := range map[time.Duration][]event{
		3100 * time.Millisecond: cuts(-50, -1, 1, 4, 6, 8, 10, 30),
		7 * time.Second:         cuts(-1, 1, 3),
		70 * time.Second:        nil,
	} {
		if got := archiveLag(run, events); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAWriteIsDividedAtItsSlowestAttempt(t *testing.T) {
	const ms = time.Millisecond
	var w writeTimes
	w.add(&history.Op{Return: int64(9 * ms), Answer: history.Committed, Held: &history.Part{From: 1 * ms, Until: 4 * ms}})
	for i, want := range []float64{9, 1, 3, 5} {
		if s := w.stages("a write")[i]; math.Round(float64(s.Typical)) != want {
			t.Errorf("%s: got %v, want %v", s.Name, s.Typical, want)
		}
	}
	w.add(&history.Op{Return: int64(ms), Answer: history.NotApplied})
	if s := w.stages("a write")[0]; s.Slow.String() != "never" {
		t.Errorf("with a refused write: got %v", s.Slow)
	}
}

func TestAStageIsReadFromAHistogram(t *testing.T) {
	m := metrics{`h_bucket{le="0.0008"}`: 50, `h_bucket{le="0.0016"}`: 99, `h_bucket{le="+Inf"}`: 100}
	if s := m.stage("", "h", ""); s.Count != 100 || s.Typical.String() != "0.8" || s.Slow.String() != "1.6" {
		t.Errorf("got %+v", s)
	}
}
