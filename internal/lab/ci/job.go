//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// A job is one command.
type job struct {
	step, name string
	argv, env  []string
	dir        string // from the checkout
	test       string // if set, the job fails unless its output has this test's result

	claim     claim
	clockless bool // it waits for no clock, so it bears any delay, and takes all the processor time that it gets
	filler    bool // it has no clock, and can use any number of cores, so it gets the time that other jobs leave
	online    bool // it downloads, so it stays in the machine's network
	shown     bool // its output is printed even if it passes
}

func (j *job) id() string { return j.step + " " + j.name }

// A place is what the machine gives a job.
type place struct {
	prefix    []string // commands that confine it
	temp, log string
	limit     time.Duration  // after which it counts as hung
	skips     *regexp.Regexp // see [skipsFile]
}

type result struct {
	*job
	err          error
	began, ended time.Time
	cpu          time.Duration
	written      int64          // bytes
	output       []byte         // only if it failed or is shown
	tests        map[string]int // by PASS, FAIL and SKIP
}

func (r result) took() time.Duration { return r.ended.Sub(r.began) }

var testResult = regexp.MustCompile(`(?m)^--- (PASS|FAIL|SKIP): (\w+) `)

func (j *job) run(ctx context.Context, p place) result {
	r := result{job: j, began: time.Now(), tests: map[string]int{}}
	state, err := j.execute(ctx, p)
	r.err, r.ended = err, time.Now()
	if state != nil {
		r.cpu, r.written = state.UserTime()+state.SystemTime(), int64(state.SysUsage().(*syscall.Rusage).Oublock)*512
	}
	output, _ := os.ReadFile(p.log) // there is none if the job could not start
	ran := j.test == ""
	for _, match := range testResult.FindAllSubmatch(output, -1) {
		r.tests[string(match[1])]++
		ran = ran || string(match[2]) == j.test
	}
	if r.err == nil && !ran {
		r.err = fmt.Errorf("%s has not run", j.test)
	}
	if unlisted := unlistedSkips(output, p.skips); r.err == nil && len(unlisted) > 0 {
		r.err = fmt.Errorf("%v skipped for a reason that %s does not list", unlisted, skipsFile)
	}
	if r.err != nil || j.shown {
		r.output = output
	}
	return r
}

func (j *job) execute(ctx context.Context, p place) (*os.ProcessState, error) {
	if err := os.Mkdir(p.temp, 0o755); err != nil {
		return nil, err
	}
	defer os.RemoveAll(p.temp)
	log, err := os.Create(p.log)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	argv := slices.Concat(p.prefix, j.argv)
	ctx, cancel := context.WithTimeoutCause(ctx, p.limit, fmt.Errorf("it has not ended within %v", p.limit))
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGQUIT) } // Go programs print their stacks
	cmd.WaitDelay = 10 * time.Second
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), j.env, []string{"TMPDIR=" + p.temp})
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	defer syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // what it leaves behind would run on the next job's cores
	err = cmd.Wait()
	return cmd.ProcessState, cmp.Or(context.Cause(ctx), err)
}
