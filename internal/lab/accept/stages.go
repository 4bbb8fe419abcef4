package accept

import (
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/core/tally"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// This file divides a request's time into stages: in the client by the recorded histories, and in the node by its metrics.

// hitSpan is the beginning of a fault. The writes that are open at some time in it count as hit, whichever their group.
const hitSpan = 250 * time.Millisecond

// A Stage is how long some part of a request's way took.
type Stage struct {
	Name    string        `json:"name"`
	Count   int64         `json:"count"`
	Typical impact.Millis `json:"p50_ms"`
	Slow    impact.Millis `json:"p99_ms"`
}

func newStage(name string, l *load.Latencies) Stage {
	return Stage{name, l.Count(), quantile(l, 0.5), quantile(l, 0.99)}
}

// writeTimes divides the calls that committed. One that did not is only in whole, as never.
type writeTimes struct{ whole, unsent, sent, after load.Latencies }

func (w *writeTimes) add(op *history.Op) {
	took := time.Duration(op.Return - op.Call)
	if op.Answer != history.Committed {
		w.whole.Record(load.Never)
		return
	}
	w.whole.Record(took)
	if op.Held != nil {
		verdict := min(op.Held.Until, took)
		w.unsent.Record(op.Held.From)
		w.sent.Record(max(verdict-op.Held.From, 0))
		w.after.Record(took - verdict)
	}
}

func (w *writeTimes) stages(name string) []Stage {
	return []Stage{
		newStage(name, &w.whole),
		newStage("  in the client, before its slowest attempt", &w.unsent),
		newStage("  that attempt, until its verdict", &w.sent),
		newStage("  from then until it committed", &w.after),
	}
}

// requestStages describes the time before the faults, and then the beginning of each.
func requestStages(rec *records, faults []FaultReport) []Stage {
	run := rec.Run
	var usual writeTimes
	var reads load.Latencies
	hit := make([]writeTimes, len(faults))
	visit := func(op *history.Op) {
		called, returned := time.Unix(0, op.Call).Sub(run.At(0)), time.Unix(0, op.Return).Sub(run.At(0))
		isWrite, calm := op.Form == history.Library, called >= 0 && called < run.usual()
		switch {
		case calm && isWrite:
			usual.add(op)
		case calm && op.Answer == history.Served:
			reads.Record(returned - called)
		case calm && op.IsRead():
			reads.Record(load.Never)
		}
		for i := range faults {
			if at := faults[i].plan.At; isWrite && called < at+hitSpan && returned >= at {
				hit[i].add(op)
			}
		}
	}
	for _, path := range rec.generatorFiles(saleHistory) {
		history.Scan([]string{path}, func(ops []history.Op) { // checkHistory reports damage
			for i := range ops {
				visit(&ops[i])
			}
		})
	}

	grown := grownMetrics(rec)
	const requests = "verdict_request_duration_seconds"
	all := append(usual.stages("a write"),
		grown.stage("  of the attempt, inside the node", requests, `request="write",`),
		grown.stage("    a sync of the log", "verdict_fsync_duration_seconds", ""),
		newStage("a read", &reads),
		grown.stage("  inside the node", requests, `request="read",`))
	for i := range faults {
		if faults[i].Kind.byServer() {
			all = append(all, hit[i].stages("a write that met "+faults[i].title())...)
		}
	}
	return all
}

// metrics are values by their series.
type metrics map[string]float64

// grownMetrics returns by how much all nodes' series grew in the first half of the time before the faults.
func grownMetrics(rec *records) metrics {
	grown := metrics{}
	for _, name := range rec.servers() {
		first, usual := readMetrics(filepath.Join(rec.dirs[name], firstMetrics)), readMetrics(filepath.Join(rec.dirs[name], usualMetrics))
		for series, then := range first {
			grown[series] += max(usual[series]-then, 0)
		}
	}
	return grown
}

// stage estimates its figures from a histogram, each of whose buckets is twice the last.
func (m metrics) stage(name, histogram, labels string) Stage {
	upTo := func(bound string) float64 { return m[fmt.Sprintf("%s_bucket{%sle=%q}", histogram, labels, bound)] }
	count := upTo("+Inf")
	share := func(q float64) impact.Millis {
		below := 0.0
		for i := range tally.Bounds {
			bound := float64(tally.Bound(i)) / 1e9
			n := upTo(strconv.FormatFloat(bound, 'g', -1, 64))
			if n > below && n >= q*count {
				return impact.Millis(1000 * bound * math.Exp2((q*count-n)/(n-below)))
			}
			below = n
		}
		return impact.MillisOf(load.Never)
	}
	if count == 0 {
		return Stage{Name: name}
	}
	return Stage{name, int64(count), share(0.5), share(0.99)}
}

func (r *Report) printStages(w io.Writer) {
	fmt.Fprintln(w, "\nms\tcounted\tp50\tp99")
	for _, s := range r.Stages {
		if s.Count > 0 {
			fmt.Fprintf(w, "%s\t%s\t%v\t%v\n", s.Name, load.Commas(s.Count), s.Typical, s.Slow)
		}
	}
	for _, f := range r.Faults {
		if f.LastElected > 0 {
			fmt.Fprintf(w, "after %s, its groups had new leaders in %v to %v ms\n", f.title(), f.FirstElected, f.LastElected)
		}
	}
}
