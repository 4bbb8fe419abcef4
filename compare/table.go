package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// A column shows one figure of one kind of trial.
type column struct {
	title, kind string
	figure      func(result) float64
	worst       func([]float64) float64
}

func slowest(r result) float64 { return r.slowest }

var columns = []column{
	{"Operations a second", peak, func(r result) float64 { return r.rate }, slices.Min[[]float64]},
	{"a core-second", peak, func(r result) float64 { return r.rate / r.cores }, slices.Min[[]float64]},
	{"Write p99, ms", peak, func(r result) float64 { return r.p99 }, slices.Max[[]float64]},
	{"Kill, ms", kill, slowest, slices.Max[[]float64]},
	{"Freeze, ms", freeze, slowest, slices.Max[[]float64]},
	{"Cut, ms", cut, slowest, slices.Max[[]float64]},
}

// cell returns the median of a row's runs, and the worst in brackets.
func (c column) cell(row []result) string {
	var figures []float64
	for _, r := range row {
		if r.kind == c.kind {
			figures = append(figures, c.figure(r))
		}
	}
	slices.Sort(figures)
	switch n := len(figures); n {
	case 0:
		return "-"
	case 1:
		return whole(figures[0])
	default:
		return fmt.Sprintf("%s (%s)", whole((figures[(n-1)/2]+figures[n/2])/2), whole(c.worst(figures)))
	}
}

func whole(x float64) string {
	if math.IsInf(x, 1) {
		return "never"
	}
	return humanize.Commaf(math.Round(x))
}

// table returns a Markdown table with a row for each setup.
func table(results []result) string {
	var names []string
	rows := map[string][]result{}
	for _, r := range results {
		if rows[r.name] == nil {
			names = append(names, r.name)
		}
		rows[r.name] = append(rows[r.name], r)
	}
	var b strings.Builder
	b.WriteString("| Median (worst) |")
	for _, c := range columns {
		fmt.Fprintf(&b, " %s |", c.title)
	}
	fmt.Fprintf(&b, " Failed | Lost | Twice | Wrong |\n|---|%s\n", strings.Repeat("--:|", len(columns)+4))
	for _, name := range names {
		fmt.Fprintf(&b, "| %s |", name)
		for _, c := range columns {
			fmt.Fprintf(&b, " %s |", c.cell(rows[name]))
		}
		var failed, lost, twice, wrong int64
		for _, r := range rows[name] {
			failed, lost, twice, wrong = failed+r.failed, lost+r.lost, twice+r.twice, wrong+r.wrong
		}
		fmt.Fprintf(&b, " %d | %d | %d | %d |\n", failed, lost, twice, wrong)
	}
	return b.String()
}
