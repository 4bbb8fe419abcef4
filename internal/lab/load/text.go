package load

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const tolerableSendDelay = 5 // ms, on average

// String renders the result for people.
func (r *Result) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-14s %s\n", label, fmt.Sprintf(format, args...))
	}
	w, t := r.Workload, &r.Total
	line("workload", "%s: %s keys in %d sections, skew %g, %g reads a write", w.Name, Commas(w.Keys), w.Sections, w.Skew, w.ReadsPerWrite)
	line("offered", "%s for %v%s", either(r.Rate > 0, Commas(r.Rate)+" ops/s", "a closed loop"), r.Duration.Round(time.Millisecond),
		either(r.Of > 1, fmt.Sprintf(", by %d of %d parts", len(r.Parts), r.Of), ""))
	line("done", "%s ops/s: %s writes, %s reads", Commas(r.OpsPerSecond), Commas(r.WritesPerSecond), Commas(r.ReadsPerSecond))
	line("writes", "%.0f%% won; %.0f bytes of values each; %s were not applied at first, %s unknown",
		100*r.WonShare, ratio(t.ValuesSent, t.Committed)*float64(w.ValueSize), Commas(t.NotApplied), Commas(t.Unknown))
	line("holds", "%s a second; %.0f%% won%s", Commas(ratio(float64(t.Holds), r.Duration.Seconds())), 100*ratio(t.HoldsWon, t.Holds),
		either(t.Taken > 0, fmt.Sprintf("; %.0f%% saw a seat taken, and sent no write", 100*ratio(t.Taken, t.Holds)), ""))
	line("reads", "%.1f seats each; %.0f%% of those had a value", ratio(t.SeatsRead, t.Served), 100*r.FoundShare)
	sendDelay := ratio(t.SendDelaySum, t.Served+t.Committed+t.Taken+t.Unknown+t.Failed) / 1000
	line("generator", "%.1f cores; sent %.2f ms after the due time on average",
		ratio(r.Cost.GeneratorCPU, r.Duration.Seconds()), sendDelay)
	if r.Cost.ServerCPU > 0 {
		line("servers", "%.1f cores, %s ops a core-second, %s MB", ratio(r.Cost.ServerCPU, r.Duration.Seconds()), Commas(r.OpsPerCoreSecond), Commas(r.Cost.ServerRSS/1e6))
	}

	b.WriteString("\n")
	line("from due time", "%10s %10s %10s %10s", "p50", "p99", "p99.9", "max")
	row := func(label string, l *Latencies) {
		line(label, "%10s %10s %10s %10s", Millis(l.Quantile(0.5)), Millis(l.Quantile(0.99)), Millis(l.Quantile(0.999)), Millis(l.Max()))
	}
	row("read", &t.Read)
	row("write settled", &t.Settle)
	row("first verdict", &t.Verdict)
	if s := t.Split; s != nil {
		row("show: read", &s.ShowRead)
		row("show: write", &s.ShowSettle)
		row("quiet: read", &s.QuietRead)
		row("quiet: write", &s.QuietSettle)
	}
	if s := r.Usual; s != nil {
		row("before: read", &s.QuietRead)
		row("before: write", &s.QuietSettle)
	}

	b.WriteString("\n")
	if sendDelay > tolerableSendDelay {
		line("BEHIND", "the generator itself did not keep up, and its delay is in the latencies; give it more cores or workers")
	}
	if t.Dropped > 0 {
		line("OVERLOADED", "%s operations were never sent, since too many others were unanswered or time ran out", Commas(t.Dropped))
	}
	if t.Failed+t.Unanswered+t.Unknown > 0 {
		line("UNSETTLED", "%s unanswered, %s unknown, %s failed (%s)", Commas(t.Unanswered), Commas(t.Unknown), Commas(t.Failed), r.Failure)
	}
	if r.Sample > 0 {
		line("history", "every write, and %s", either(r.Sample == 1, "every read",
			fmt.Sprintf("the reads of one in %d blocks of %d seats, from the hottest on", r.Sample, blockSeats)))
	}
	line("audit", "%s seats read back, %s of them sold%s", Commas(r.Audit.Seats), Commas(r.Audit.Sold), either(r.Audit.Complete, "", "; INCOMPLETE"))
	line("wrong answers", "%s%s", Commas(r.Violations.Count), either(r.Violations.Count > 0, ", so this run is void", ""))
	for _, example := range r.Violations.Examples {
		line("", "%s", example)
	}
	return b.String()
}

// String renders the progress on one line.
func (p Progress) String() string {
	t := p.Second
	p99 := func(l *Latencies) string {
		if t.Read.Count()+t.Settle.Count() == 0 {
			return "> 1 s"
		}
		return Millis(l.Quantile(0.99))
	}
	flow := ""
	if f := p.Flow; f.Refusing || f.Held > 0 || 4*f.Round > f.Span {
		flow = "  hottest group: " + f.String()
	}
	return fmt.Sprintf("%7s  %9s ops/s  read p99 %8s  settle p99 %8s  won %2.0f%%  not applied %d  failed %d  dropped %d  wrong %d%s",
		either(p.Elapsed > 0, p.Elapsed.Round(time.Second).String(), "warm-up"), Commas(t.ReadsDone+t.WritesDone),
		p99(&t.Read), p99(&t.Settle), 100*ratio(t.Won, t.Committed),
		p.Total.NotApplied, p.Total.Unknown+p.Total.Failed, p.Total.Dropped, p.Violations, flow)
}

// Commas renders a count for people, as in 2,400,000.
func Commas[T int | int64 | float64](n T) string {
	s := strconv.FormatFloat(float64(n), 'f', 0, 64)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
