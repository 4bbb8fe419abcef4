//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A machine runs jobs.
type machine struct {
	cores      []string
	namespaces bool   // it can make network namespaces
	work, logs string // folders
	started    int    // jobs
	known      times
	skips      *regexp.Regexp
	leastLimit time.Duration
}

// memoryPerCore limits how many cores are used, so that large tests fit side by side.
const memoryPerCore = 3 << 30

// inNamespace runs the command that follows it in a network that has only loopback. Its mounts are its own too:
// another job that copied them would keep a volume in use through a power cut, and it could not be mounted afresh.
var inNamespace = []string{"unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}

func newMachine(logs string, known times, skips *regexp.Regexp) (*machine, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return nil, err
	}
	m := &machine{known: known, skips: skips, leastLimit: 6 * time.Minute}
	usable := min(allowed.Count(), max(lane.cores, int(uint64(info.Totalram)*uint64(info.Unit)/memoryPerCore)))
	for core := 0; len(m.cores) < usable; core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, strconv.Itoa(core))
		}
	}
	m.namespaces = exec.Command(inNamespace[0], append(inNamespace[1:], "true")...).Run() == nil
	if !m.namespaces {
		fmt.Println("network namespaces cannot be made here, so all jobs share the machine's network")
	}
	work, err := os.MkdirTemp("", "ci")
	if err != nil {
		return nil, err
	}
	m.work, m.logs = work, cmp.Or(logs, work)
	return m, cmp.Or(os.Chmod(work, 0o755), os.MkdirAll(m.logs, 0o755))
}

// small reports whether the machine has too few cores to run the jobs without a clock apart.
// Those then run at the idle priority, in the time that the others leave.
func (m *machine) small() bool { return len(m.cores) < 2*wideLane.cores }

// split returns the jobs without a clock, which are to end before the others start. A small machine has no time for that.
// Cores of their own are not enough: they share the disk, and a busy host stalls every core of a machine that wants them all.
func (m *machine) split(jobs []*job) (first, rest []*job) {
	for _, j := range jobs {
		if (j.clockless || j.filler) && !m.small() {
			first = append(first, j)
		} else {
			rest = append(rest, j)
		}
	}
	return first, rest
}

// limit returns how long j may run. It is there to end a job that hangs, so it is far longer than the job should take.
func (m *machine) limit(j *job) time.Duration {
	limit := max(m.leastLimit, 4*time.Duration(m.known[j.id()])*time.Second)
	switch {
	case !m.small():
		return limit
	case j.clockless || j.filler: // it gets only idle time
		return 12 * limit
	}
	return 2 * limit
}

// runAll runs each job once on so many cores, and calls done with its result. Whenever cores are free, the first job that fits starts.
func (m *machine) runAll(ctx context.Context, cores int, jobs []*job, done func(result)) {
	usual, idle := make(loads, cores), make(loads, cores)
	ended, running := make(chan func()), 0
	tryToStart := func(j *job) bool {
		l, background := usual, j.filler || j.clockless && m.small()
		if background {
			l = idle
		}
		from, to, ok := l.take(j.claim)
		if !ok {
			return false
		}
		running++
		p := m.place(j, m.cores[from:to], background)
		go func() {
			r := j.run(ctx, p)
			ended <- func() {
				l.add(from, to, -j.claim.load)
				done(r)
			}
		}()
		return true
	}
	for waiting := slices.Clone(jobs); ; running-- {
		if ctx.Err() == nil {
			waiting = slices.DeleteFunc(waiting, tryToStart)
		}
		if running == 0 {
			return
		}
		(<-ended)()
	}
}

// place returns where and how j is to run.
func (m *machine) place(j *job, cores []string, background bool) place {
	m.started++
	p := place{
		prefix: []string{"taskset", "--cpu-list", strings.Join(cores, ",")},
		temp:   filepath.Join(m.work, strconv.Itoa(m.started)), // short, since the path of a socket must be
		log:    filepath.Join(m.logs, punctuation.ReplaceAllString(j.id(), "-")+".log"),
		limit:  m.limit(j),
		skips:  m.skips,
	}
	if background {
		p.prefix = append(p.prefix, "chrt", "--idle", "0")
	}
	if m.namespaces && !j.online {
		p.prefix = append(p.prefix, inNamespace...)
	}
	return p
}

var punctuation = regexp.MustCompile(`\W+`)

// awaitQuiet waits until the host lets this machine run, or until the deadline.
func awaitQuiet(ctx context.Context, deadline time.Time) {
	cmd := exec.CommandContext(ctx, ".ci/await-quiet", fmt.Sprint(deadline.Unix()))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Run() // what follows is run once and judged, however this ends
}
