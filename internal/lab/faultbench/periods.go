package faultbench

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A period has the figures of one part of an [hour].
type period struct {
	from, to   time.Time
	fault      string
	bytes      sizes
	withoutCut time.Duration // the longest time in which the archive stored none
	sale       *load.Tally
}

// sizes are in bytes, and in the order of sizeNames.
type sizes [len(sizeNames)]int64

var sizeNames = [...]string{"memory", "n1-memory", "archiver-memory", "disk", "archive-disk"}

func (s sizes) String() string {
	var parts []string
	for i, bytes := range s {
		parts = append(parts, fmt.Sprintf("%s %d MiB", sizeNames[i], bytes>>20))
	}
	return strings.Join(parts, ", ")
}

func (p period) p99() impact.Pair { return impact.Quantile(p.sale, 0.99) }

func periodTable(periods []period) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 1, ' ', 0)
	fmt.Fprintf(w, "MiB\t%s\tno-cut,s\tp99,ms\tfault\n", strings.Join(sizeNames[:], "\t"))
	for i, p := range periods {
		fmt.Fprint(w, i+1)
		for _, bytes := range p.bytes {
			fmt.Fprint(w, "\t", bytes>>20)
		}
		fmt.Fprintf(w, "\t%.1f\t%v\t%s\n", p.withoutCut.Seconds(), p.p99(), p.fault)
	}
	w.Flush()
	return b.String()
}

// warmPeriods are not judged for growth, since outcomes gather for one retention, and snapshots follow.
const warmPeriods = 10

// A figure is flat if it has risen by at most a share of itself, and a little that is noise at any size.
const (
	sizeRise, sizeNoise = 0.1, 16 << 20
	p99Rise, p99Noise   = 0.5, 2 // ms
)

// judgePeriods leaves out the warm ones, and compares the first third of the rest with the last. It goes by
// their medians, since bases, snapshots and faults come in cycles. A sale of under 30 periods warms for a third.
func judgePeriods(periods []period, length time.Duration) *impact.Row {
	judged := periods[min(warmPeriods, len(periods)/3):]
	third := max(len(judged)/3, len(hourFaults))
	row := new(impact.Row)
	flat := func(name string, rise, noise float64, figure func(period) float64) (last float64) {
		first, last := median(judged[:third], figure), median(judged[len(judged)-third:], figure)
		row.Require(name, last <= first*(1+rise)+noise)
		return last
	}
	for i, name := range sizeNames {
		flat(name, sizeRise, sizeNoise, func(p period) float64 { return float64(p.bytes[i]) })
	}
	row.UsualP99.Write = impact.Millis(flat("write-p99", p99Rise, p99Noise, func(p period) float64 { return float64(p.p99().Write) }))
	row.UsualP99.Read = impact.Millis(flat("read-p99", p99Rise, p99Noise, func(p period) float64 { return float64(p.p99().Read) }))
	for _, p := range periods {
		row.Require("unserved", p.sale.Settle.Count() > 0 && max(p.sale.Settle.Max(), p.sale.Read.Max()) != load.Never)
		row.Require("faults", p.fault != "") // a node took so long to return that there were fewer
		row.WorstP99 = impact.Pair{Write: max(row.WorstP99.Write, p.p99().Write), Read: max(row.WorstP99.Read, p.p99().Read)}
	}
	for _, p := range judged {
		row.Require("cuts", p.withoutCut < length)
	}
	return row
}

func median(periods []period, figure func(period) float64) float64 {
	var figures []float64
	for _, p := range periods {
		figures = append(figures, figure(p))
	}
	slices.Sort(figures)
	return (figures[(len(figures)-1)/2] + figures[len(figures)/2]) / 2
}
