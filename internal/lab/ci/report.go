//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// A report prints a line as each job ends, with the output if it has failed. At the end it prints every failure again, and each step's totals.
type report struct {
	out     io.Writer
	began   time.Time
	results []result
	leftOut []string // steps
	pending int      // jobs since the last heading that have not ended
}

func (r *report) heading(title string) {
	fmt.Fprintf(r.out, "\n== %s (at %.0f s)\n", title, time.Since(r.began).Seconds())
}

func (r *report) begin(title string, jobs []*job) {
	r.pending = len(jobs)
	r.heading(fmt.Sprintf("%s: %d jobs", title, len(jobs)))
}

func (r *report) add(res result) {
	r.pending--
	r.results = append(r.results, res)
	word := "ok"
	if res.err != nil {
		word = "FAIL"
	} else if res.test != "" && res.tests["SKIP"] > 0 {
		word = "skip"
	}
	fmt.Fprintf(r.out, "%-4s %4.0f s %4.0f s of CPU %5d MiB written  %s  (at %.0f s, %d to go)\n",
		word, res.took().Seconds(), res.cpu.Seconds(), res.written>>20, res.id(), res.ended.Sub(r.began).Seconds(), r.pending)
	if res.err == nil {
		r.out.Write(res.output)
	} else {
		r.printFailure(res)
	}
}

func (r *report) printFailure(f result) {
	fmt.Fprintf(r.out, "\n==== FAIL %s: %v\n%s\n", f.id(), f.err, passing.ReplaceAll(f.output, nil))
}

func (r *report) failures() []result {
	return slices.DeleteFunc(slices.Clone(r.results), func(res result) bool { return res.err == nil })
}

// passing matches the lines that 'go test -v' and the proofs print for what has not failed.
var passing = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT)| *--- (PASS|SKIP):|ok ).*\n`)

// finish prints the summary, and returns an error if a job has failed.
func (r *report) finish() error {
	failures := r.failures()
	for _, f := range failures {
		r.printFailure(f)
	}
	r.heading("the steps")
	r.printSteps()
	for _, f := range failures {
		fmt.Fprintln(r.out, "FAIL", f.id())
	}
	all := sum(r.results)
	fmt.Fprintf(r.out, "%d tests passed, %d failed, %d skipped, in %d jobs and %v\n",
		all.tests["PASS"], all.tests["FAIL"], all.tests["SKIP"], len(r.results), time.Since(r.began).Round(time.Second))
	if len(r.leftOut) > 0 {
		fmt.Fprintf(r.out, "THIS WAS NOT A WHOLE RUN, since the machine has under %d cores. Still to run on a larger one: .ci/run %s\n",
			wideLane.cores, strings.Join(r.leftOut, " "))
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d jobs have failed", len(failures))
	}
	if !slices.ContainsFunc(r.results, func(res result) bool { return res.step != "build" }) {
		return errors.New("no job was chosen")
	}
	return nil
}

func (r *report) printSteps() {
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "step\tjobs\tpassed\tfailed\tskipped\tbegan\tended\tCPU\tlongest\t")
	for _, name := range append([]string{"build"}, stepNames()...) {
		results := slices.DeleteFunc(slices.Clone(r.results), func(res result) bool { return res.step != name })
		if len(results) == 0 {
			continue
		}
		s := sum(results)
		longest := slices.MaxFunc(results, func(a, b result) int { return cmp.Compare(a.took(), b.took()) })
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t", name, len(results), s.tests["PASS"], s.tests["FAIL"], s.tests["SKIP"])
		for _, d := range []time.Duration{s.began.Sub(r.began), s.ended.Sub(r.began), s.cpu, longest.took()} {
			fmt.Fprintf(table, "%.0f s\t", d.Seconds())
		}
		fmt.Fprintln(table)
	}
}

// sum adds up results, which are in the order of their ends.
func sum(results []result) result {
	total := result{began: time.Now(), tests: map[string]int{}}
	for _, r := range results {
		if r.began.Before(total.began) {
			total.began = r.began
		}
		total.ended, total.cpu = r.ended, total.cpu+r.cpu
		for word, count := range r.tests {
			total.tests[word] += count
		}
	}
	return total
}
