//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAFullClaimSharesNoCore(t *testing.T) {
	l := make(loads, 10)
	quarter := claim{4, full / 4}
	for i, c := range []struct {
		claim claim
		want  string
	}{
		{lane, "0 4 true"},
		{quarter, "4 10 true"}, // with the two that are left over
		{lane, "0 0 false"},
		{wideLane, "0 0 false"},
		{quarter, "4 10 true"},
		{quarter, "4 10 true"},
		{quarter, "4 10 true"},
		{quarter, "0 0 false"},
	} {
		if got := fmt.Sprint(l.take(c.claim)); got != c.want {
			t.Fatalf("claim %d got %s, want %s", i, got, c.want)
		}
	}
	if got := fmt.Sprint(make(loads, 2).take(twoWideLanes)); got != "0 2 true" {
		t.Errorf("on two cores, the widest claim got %s", got)
	}
}

func TestALargeMachineKeepsJobsOnRealClocksFromTheOthers(t *testing.T) {
	jobs := []*job{{name: "nodes"}, {name: "simulator", clockless: true}}
	for cores, want := range map[int]string{2: "0 2", 12: "0 2", 16: "1 1", 64: "1 1"} {
		m := &machine{cores: make([]string, cores)}
		first, rest := m.split(jobs)
		if got := fmt.Sprint(len(first), len(rest)); got != want || rest[0].clockless {
			t.Errorf("on %d cores, the jobs that go first and the others are %s, want %s", cores, got, want)
		}
	}
}

func shell(name, script string) *job {
	return &job{step: "tests", name: name, argv: []string{"sh", "-ec", script}, claim: lane}
}

func runJobs(t *testing.T, jobs ...*job) (output string, err error) {
	return runJobsWithin(t, time.Hour, jobs...)
}

func runJobsWithin(t *testing.T, limit time.Duration, jobs ...*job) (output string, err error) {
	for _, program := range []string{"taskset", "chrt"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("skipped for want of %s: apt-get install util-linux", program)
		}
	}
	skips, err := readSkips(filepath.Join("../../..", skipsFile))
	if err != nil {
		t.Fatal(err)
	}
	m, err := newMachine("", nil, skips)
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(m.work)
	m.leastLimit = limit
	var out strings.Builder
	r := &report{out: &out, began: time.Now()}
	m.runAll(t.Context(), len(m.cores), jobs, r.add)
	err = r.finish()
	return out.String(), err
}

func TestEachJobRunsOnceAndEachFailureIsShown(t *testing.T) {
	ran := filepath.Join(t.TempDir(), "ran")
	absent := shell("absent", "echo '--- PASS: TestOther (0s)'")
	absent.test = "TestAbsent"
	jobs := []*job{
		shell("first", "echo first reason; echo '--- FAIL: TestFirst (0s)'; exit 1"),
		shell("second", "echo second reason; kill -9 $$"),
		absent,
	}
	var want []string
	for i := range 40 {
		j := shell(fmt.Sprint(i), fmt.Sprintf("echo %02d >>%s; echo '--- PASS: TestIt (0s)'", i, ran))
		j.claim, j.clockless = []claim{lane, wideLane, {4, full / 3}}[i%3], i%2 == 0
		jobs, want = append(jobs, j), append(want, fmt.Sprintf("%02d", i))
	}
	output, err := runJobs(t, jobs...)
	if err == nil {
		t.Error("the run passed")
	}
	for _, text := range []string{
		"FAIL tests first: exit status 1\nfirst reason", "FAIL tests second: signal: killed\nsecond reason",
		"TestAbsent has not run", "41 tests passed, 1 failed, 0 skipped, in 43 jobs",
	} {
		if !strings.Contains(output, text) {
			t.Errorf("the output lacks %q:\n%s", text, output)
		}
	}
	text, _ := os.ReadFile(ran)
	if got := slices.Sorted(strings.FieldsSeq(string(text))); !slices.Equal(got, want) {
		t.Errorf("these ran: %v", got)
	}
}

func TestAJobThatHangsFailsAndIsShownAtOnce(t *testing.T) {
	output, err := runJobsWithin(t, 10*time.Millisecond, shell("hung", "exec sleep 3600"))
	if err == nil || strings.Count(output, "FAIL tests hung: it has not ended within") != 2 {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestOnlyAListedReasonExcusesASkip(t *testing.T) {
	skip := func(name, lines string) *job { return shell(name, "printf '%s\\n' "+lines) }
	output, _ := runJobs(t,
		skip("listed", "'=== RUN   TestA' '    a_test.go:1: too heavy for -short' '--- SKIP: TestA (0s)'"),
		skip("busy", "'=== RUN   TestB' '    b_test.go:1: the machine is too busy' '--- SKIP: TestB (0s)'"),
		skip("subtest", "'=== RUN   TestC' '=== RUN   TestC/a' '=== RUN   TestC/b' '=== NAME  TestC/a' '    c_test.go:1: too heavy for -short' "+
			"'--- PASS: TestC (0s)' '    --- SKIP: TestC/a (0s)' '    --- SKIP: TestC/b (0s)'"))
	if strings.Contains(output, "FAIL tests listed") || !strings.Contains(output, "busy: [TestB] skipped") || !strings.Contains(output, "subtest: [TestC/b] skipped") {
		t.Error(output)
	}
}

func TestARunOfNothingFails(t *testing.T) {
	if _, err := runJobs(t); err == nil {
		t.Error("it passed")
	}
	if output, err := runJobs(t, shell("one", "true")); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestMarksAreReadFromTheSource(t *testing.T) {
	dir := t.TempDir()
	read := func(source string) (map[string]test, error) {
		if err := os.WriteFile(filepath.Join(dir, "x_test.go"), []byte("package x\n"+source), 0o644); err != nil {
			t.Fatal(err)
		}
		return declaredTests(dir)
	}
	got, err := read(`
		func TestA(t *testing.T) { heavy(t); mark.Large(t); t.Parallel() }
		func TestB(t *testing.T) { t.Run("", func(t *testing.T) { t.Parallel() }) }
		func FuzzC(f *testing.F) {}
		func helper() {}`)
	want := map[string]test{"TestA": {"TestA", true, true}, "TestB": {name: "TestB"}, "FuzzC": {name: "FuzzC"}}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := read(`func helper(t *testing.T) { mark.Large(t) }`); err == nil {
		t.Error("a helper may hide a test from the large step")
	}
}

func TestLongAndWideJobsStartFirst(t *testing.T) {
	jobs := []*job{shell("new", ""), shell("long", ""), shell("shared", ""), shell("wide", ""), shell("very long", "")}
	jobs[2].claim, jobs[3].claim, jobs[4].claim = lane.among(4), wideLane, lane.among(4)
	times{"tests long": 20, "tests shared": 50, "tests very long": 90}.sort(jobs)
	var got []string
	for _, j := range jobs {
		got = append(got, j.name)
	}
	if !slices.Equal(got, []string{"very long", "wide", "long", "new", "shared"}) {
		t.Errorf("got %v", got)
	}
}
