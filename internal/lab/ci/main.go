//go:build linux

// Command ci runs the steps of .ci/run side by side, on the cores that its affinity allows.
//
// A step is a list of jobs, and a job is one command: a package's tests, one test of e2e, or a script.
// Each job gets cores, a temporary folder and a network namespace of its own.
// Every job runs once, whatever has failed before it, unless the build has failed.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	only = flag.String("only", "", "run only the jobs whose names match this `regexp`")
	keep = flag.String("keep", "", "keep each job's output in this `folder`")
	// -record keeps later runs short. It is off because it changes a tracked file. Give it to a whole
	// run on a quiet machine, once long tests have been added. See journal/237-ci-in-lanes.md.
	record = flag.Bool("record", false, "update "+timesFile+", by which the longest jobs start first, and one that hangs is ended")
)

// No wait for a quiet machine goes on beyond these times from the start of the run, so that the rest ends within 90 minutes.
const (
	latestStartOfTests       = 25 * time.Minute
	latestStartOfQuietPhases = time.Hour
)

func main() {
	flag.Usage = func() {
		fmt.Fprintf(os.Stderr, "usage: .ci/run [flags] [STEP...]\nsteps: %s\n", strings.Join(stepNames(), " "))
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, chosen []string) error {
	for _, name := range chosen {
		if !slices.Contains(stepNames(), name) {
			return fmt.Errorf("there is no step %q; choose among %s", name, strings.Join(stepNames(), ", "))
		}
	}
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	known, err := readTimes()
	if err != nil {
		return err
	}
	skips, err := readSkips(skipsFile)
	if err != nil {
		return err
	}
	m, err := newMachine(*keep, known, skips)
	if err != nil {
		return err
	}
	defer os.RemoveAll(m.work)

	r := &report{out: os.Stdout, began: time.Now()}
	if len(chosen) == 0 {
		if len(m.cores) < wideLane.cores {
			r.leftOut = needManyCores
		}
		chosen = slices.DeleteFunc(stepNames(), func(name string) bool { return slices.Contains(r.leftOut, name) })
	}
	compiling := builds(m.work, slices.Contains(chosen, "race"))
	r.begin(fmt.Sprintf("the build, on %d cores", len(m.cores)), compiling)
	m.runAll(ctx, len(m.cores), compiling, r.add)
	if len(r.failures()) > 0 {
		return r.finish()
	}
	for _, p := range phases {
		jobs, err := p.jobs(m.work, chosen)
		if err != nil {
			return errors.Join(err, r.finish())
		}
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !wanted.MatchString(j.name) })
		known.sort(jobs)
		first, jobs := m.split(jobs)
		if len(first) > 0 {
			r.begin("all that needs no clock", first)
			m.runAll(ctx, len(m.cores), first, r.add)
		}
		if len(jobs) == 0 || ctx.Err() != nil {
			continue
		}
		r.begin(p.title, jobs)
		if p.quiet {
			awaitQuiet(ctx, r.began.Add(latestStartOfQuietPhases))
		} else if len(first) > 0 {
			awaitQuiet(ctx, r.began.Add(latestStartOfTests))
		}
		m.runAll(ctx, min(len(m.cores), cmp.Or(p.cores, len(m.cores))), jobs, r.add)
	}
	if *record {
		err = known.update(r.results)
	}
	return errors.Join(err, r.finish(), ctx.Err())
}
