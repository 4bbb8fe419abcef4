//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// The phases run one after another, and the steps of each side by side, but see [machine.split].
var phases = []phase{
	{title: "the ordinary tests", steps: []step{
		{"lint", script(job{claim: lane, clockless: true, online: true}, ".ci/static")},
		{"tests", ordinaryTests},
		{"race", raceTests},
		{"plant", script(job{claim: anywhere, filler: true, env: []string{"GOMAXPROCS=12"}},
			goTest+" "+simulator+" -run ^TestPlantedBugs$ -plant -parallel 10")},
		{"seeds", script(job{claim: anywhere, filler: true}, goTest+" "+simulator+" -run ^TestSeeds$ -seeds 3000")},
		{"proofs", script(job{claim: wideLane, clockless: true}, "proof/run")},
		{"fuzz", fuzzers},
		{"compare", script(job{claim: lane, dir: "compare"}, goTest+" ./...")},
		{"upgrades", upgrades},
		{"release", script(job{claim: lane, online: true}, ".ci/release")},
	}},
	{title: "the large tests", quiet: true, steps: []step{
		{"large", largeTests},
	}},
	{title: "the two election timeouts, on real processes", quiet: true, cores: twoWideLanes.cores, steps: []step{
		{"timed", verdict("bench faults backlog --strict", "bench faults pending forwarded --strict")},
		{"chaos", verdict("chaos --nodes 5 --seed 1 --rate 20000 --duration 30s --faults kill,pause,kill-all --expect prompt")},
	}},
}

// needManyCores lists the steps that a machine with less than a wide lane runs only when they are named.
// On two cores, five nodes miss the limits of "timed", and the other steps would take two hours.
var needManyCores = []string{"race", "plant", "fuzz", "seeds", "proofs", "timed"}

// computing lists the packages whose tests keep their cores busy for minutes, and read no clock.
var computing = []string{
	"./internal/core/eval", "./internal/core/health", "./internal/core/kv", "./internal/core/machine", "./internal/model/flow", "./internal/settle",
}

const (
	goTest    = "go test -v -count 1 -timeout 0" // see [machine.limit]
	simulator = "./internal/lab/sim"
	endToEnd  = "./e2e"
)

type phase struct {
	title string
	quiet bool // its jobs measure time, which means nothing while a host keeps this machine from running
	cores int  // if set, it uses no more
	steps []step
}

type step struct {
	name string
	jobs func(built string) ([]*job, error) // given the folder that [builds] has filled
}

func stepNames() (names []string) {
	for _, p := range phases {
		for _, s := range p.steps {
			names = append(names, s.name)
		}
	}
	return names
}

// jobs returns those of the chosen steps.
func (p phase) jobs(built string, chosen []string) (all []*job, err error) {
	for _, s := range p.steps {
		if !slices.Contains(chosen, s.name) {
			continue
		}
		jobs, err := s.jobs(built)
		if err != nil {
			return nil, fmt.Errorf("step %s: %w", s.name, err)
		}
		if len(jobs) == 0 {
			return nil, fmt.Errorf("step %s has found nothing to run", s.name)
		}
		for _, j := range jobs {
			j.step = s.name
		}
		all = append(all, jobs...)
	}
	return all, nil
}

// script returns a step of one command.
func script(j job, command string) func(string) ([]*job, error) {
	j.name, j.argv = strings.TrimPrefix(command, goTest+" "), strings.Fields(command)
	return func(string) ([]*job, error) { return []*job{&j}, nil }
}

func upgrades(string) (jobs []*job, err error) {
	for _, release := range []string{"d6876b1", "1b9dac7c", "b01ab46a"} {
		jobs = append(jobs, &job{name: release, argv: []string{".ci/upgrades", release}, claim: lane, online: true})
	}
	return jobs, nil
}

// builds returns the jobs that compile all tests, and put the programs for e2e in the folder built.
func builds(built string, race bool) []*job {
	build := func(variant string, flags ...string) *job {
		argv := append([]string{".ci/build", filepath.Join(built, variant)}, flags...)
		return &job{step: "build", name: variant, argv: argv, claim: anywhere, online: true}
	}
	if race {
		return []*job{build("plain"), build("race", "-race")}
	}
	return []*job{build("plain")}
}

// ordinaryTests is 'go test ./...'.
func ordinaryTests(built string) ([]*job, error) {
	packages, err := testedPackages()
	if err != nil {
		return nil, err
	}
	jobs, err := eachTest(filepath.Join(built, "plain"), func(t test) claim { return t.claim(lane, 4) })
	for _, pkg := range packages {
		j := packageJob(pkg)
		if pkg == simulator {
			j.claim, j.clockless = wideLane, true
		}
		jobs = append(jobs, j)
	}
	return jobs, err
}

// raceTests is 'go test -race -short ./...' without the simulator, whose seeds have one goroutine each.
func raceTests(built string) ([]*job, error) {
	packages, err := testedPackages()
	if err != nil {
		return nil, err
	}
	jobs, err := eachTest(filepath.Join(built, "race"), func(t test) claim { return t.claim(lane, 2) }, "-test.short")
	for _, pkg := range packages {
		j := packageJob(pkg, "-race", "-short")
		if pkg != simulator {
			jobs = append(jobs, j)
		}
	}
	return jobs, err
}

// packageJob runs a package's tests, beside those of others unless it starts whole nodes.
func packageJob(pkg string, flags ...string) *job {
	j := &job{name: pkg, argv: slices.Concat(strings.Fields(goTest), []string{pkg}, flags), claim: lane.among(3)}
	j.clockless = slices.Contains(computing, pkg)
	if strings.HasPrefix(pkg, "./internal/storage/") || pkg == "./internal/server/api" {
		j.claim = lane // they keep it busy, and would starve a test beside them
	}
	if pkg == "./internal/server" {
		j.claim, j.argv = lane, append(j.argv, "-parallel", "8") // its tests mostly wait
		if slices.Contains(flags, "-race") {                     // each then keeps most of a core busy
			j.claim, j.argv[len(j.argv)-1] = wideLane, "6"
		}
	}
	return j
}

// largeTests runs those that begin with mark.Large, each in a process of its own.
func largeTests(built string) (jobs []*job, err error) {
	packages, err := testedPackages()
	if err != nil {
		return nil, err
	}
	for _, pkg := range append(packages, endToEnd) {
		tests, err := declaredTests(pkg)
		if err != nil {
			return nil, err
		}
		for _, t := range tests {
			if !t.large {
				continue
			}
			j := testJob(filepath.Join(built, "plain"), t.name)
			if pkg != endToEnd {
				j = packageJob(pkg, "-run", "^"+t.name+"$")
				j.name, j.test = t.name, t.name
			}
			j.claim, j.env = t.claim(wideLane, 4), []string{"VERDICT_LARGE=1"}
			jobs = append(jobs, j)
		}
	}
	return jobs, nil
}

func fuzzers(string) (jobs []*job, err error) {
	packages, err := testedPackages()
	if err != nil {
		return nil, err
	}
	for _, pkg := range packages {
		tests, err := declaredTests(pkg)
		if err != nil {
			return nil, err
		}
		for _, t := range tests {
			if strings.HasPrefix(t.name, "Fuzz") {
				j := packageJob(pkg, "-run", "^$", "-fuzz", "^"+t.name+"$", "-fuzztime", "50000x", "-fuzzminimizetime", "10x")
				j.name, j.test, j.claim, j.clockless = pkg+" "+t.name, t.name, lane, true
				jobs = append(jobs, j)
			}
		}
	}
	return jobs, nil
}

// verdict returns a step that runs the verdict command with each of the given arguments.
func verdict(commands ...string) func(string) ([]*job, error) {
	return func(built string) (jobs []*job, err error) {
		for _, command := range commands {
			argv := append([]string{filepath.Join(built, "plain", "usual", "verdict")}, strings.Fields(command)...)
			jobs = append(jobs, &job{name: command, argv: argv, claim: twoWideLanes, shown: true})
		}
		return jobs, nil
	}
}
