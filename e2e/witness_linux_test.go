package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A leader whose core stands still is rightly replaced. So a test that forbids elections needs to know when its cores did.
// A witness is a process of real-time priority on one core, which times its own sleeps. No load of the nodes
// delays it, and it sees nothing of them. See journal/422-a-witness-for-each-core.md.
const (
	witnessedCores = 4
	witnessSleep   = 2 * time.Millisecond
	leastStall     = 15 * time.Millisecond // a node is suspected after 20 ms
	witnessRole    = "VERDICT_TEST_WITNESS"

	// longestGathering is for how long a test may go on gathering time without stalls.
	longestGathering = 4 * time.Minute
)

// A witness prints the start and the end of each stall, until its input ends.
func init() {
	if os.Getenv(witnessRole) == "" {
		return
	}
	go func() {
		os.Stdin.Read(make([]byte, 1))
		os.Exit(0)
	}()
	last := time.Now()
	fmt.Println("ready")
	for {
		time.Sleep(witnessSleep)
		now := time.Now()
		if now.Sub(last) >= witnessSleep+leastStall {
			fmt.Println(last.UnixNano(), now.UnixNano())
		}
		last = now
	}
}

// firstCores returns up to n of the cores that the test may use.
func firstCores(n int) (cores []int) {
	var all unix.CPUSet
	unix.SchedGetaffinity(0, &all) // if it fails, so does keepTo
	for core := 0; len(cores) < min(n, all.Count()); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// keepTo confines the calling thread, and the processes that it starts.
func keepTo(cores ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}

// onWitnessedCores is the PrepareThread for the nodes of [expectNoLoss].
func onWitnessedCores(*local.Node) error { return keepTo(firstCores(witnessedCores)...) }

type interval struct{ from, to time.Time }

// witnesses has the stalls of some cores.
type witnesses struct {
	mu     sync.Mutex
	stalls []interval
}

// witnessDelay is how long to wait for the report of a stall, which comes once it has ended.
const witnessDelay = time.Second

func startWitnesses(t *testing.T, cores []int) *witnesses {
	w := new(witnesses)
	for _, core := range cores {
		if err := w.start(t, core); err != nil {
			t.Logf("core %d has no witness, so none of its stalls is allowed for: %v", core, err)
		}
	}
	return w
}

func (w *witnesses) start(t *testing.T, core int) error {
	program, err := os.Executable()
	must(t, err)
	cmd := exec.Command(program)
	cmd.Env = append(os.Environ(), witnessRole+"=1")
	input, err := cmd.StdinPipe()
	must(t, err)
	output, err := cmd.StdoutPipe()
	must(t, err)
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine
		err := keepTo(core)
		if err == nil {
			err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
	}()
	if err := <-started; err != nil {
		return err
	}
	t.Cleanup(func() {
		input.Close()
		cmd.Wait()
	})
	lines := bufio.NewScanner(output)
	lines.Scan() // it is ready
	go func() {
		for lines.Scan() {
			var from, to int64
			fmt.Sscan(lines.Text(), &from, &to)
			w.mu.Lock()
			w.stalls = append(w.stalls, interval{time.Unix(0, from), time.Unix(0, to)})
			w.mu.Unlock()
		}
	}()
	return nil
}

// stalledIn returns the sum of the stalls that reach into that time.
func (w *witnesses) stalledIn(in interval) (sum time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.stalls {
		if s.from.Before(in.to) && s.to.After(in.from) {
			sum += s.to.Sub(s.from)
		}
	}
	return sum
}

// isSpoiled reports whether that time is in a stall, or within an election timeout after one.
func (w *witnesses) isSpoiled(at time.Time) bool {
	return w.stalledIn(interval{at.Add(-local.DefaultElectionTimeout), at}) > 0
}

// undisturbed returns how much of the rounds no stall has spoiled.
func (w *witnesses) undisturbed(rounds []interval) (sum time.Duration) {
	const step = 5 * time.Millisecond
	for _, round := range rounds {
		for at := round.from; at.Before(round.to); at = at.Add(step) {
			if !w.isSpoiled(at) {
				sum += step
			}
		}
	}
	return sum
}

// A round is one run of a load. Its peak is the part in which a leader is most at risk.
type round struct{ whole, peak interval }

// suffices reports whether the undisturbed time of the intervals is as long as the shortest of them.
func (w *witnesses) suffices(intervals []interval) bool {
	shortest := longestGathering
	for _, in := range intervals {
		shortest = min(shortest, in.to.Sub(in.from).Truncate(time.Millisecond))
	}
	return w.undisturbed(intervals) >= shortest
}

// gather repeats a round until the undisturbed time is as long as one of them, and likewise for their peaks.
// No result decides whether another follows. It returns the time from the first round to the end of the last.
func (w *witnesses) gather(t *testing.T, run func() round) interval {
	var wholes, peaks []interval
	for !w.suffices(wholes) || !w.suffices(peaks) {
		if len(wholes) > 0 && time.Since(wholes[0].from) > longestGathering {
			t.Errorf("this machine is unfit for the test: stalls left too little of its rounds")
			break
		}
		r := run()
		wholes, peaks = append(wholes, r.whole), append(peaks, r.peak)
	}
	all := interval{wholes[0].from, time.Now()}
	time.Sleep(witnessDelay)
	t.Logf("%d rounds had %v without stalls, and their peaks %v", len(wholes), w.undisturbed(wholes), w.undisturbed(peaks))
	return all
}

// A lossLine is a line of a node's log that tells of a lost leader.
type lossLine struct {
	at   time.Time
	line string
}

func lossesIn(t *testing.T, c *local.Cluster, pattern *regexp.Regexp, in interval) (losses []lossLine) {
	for _, n := range c.Nodes() {
		for line := range strings.Lines(textOf(t, n.Log)) {
			if !pattern.MatchString(line) {
				continue
			}
			at, err := time.Parse(time.RFC3339, strings.TrimPrefix(strings.Fields(line)[0], "time="))
			must(t, err)
			if !at.Before(in.from) && !at.After(in.to) {
				losses = append(losses, lossLine{at, n.Name + ": " + line})
			}
		}
	}
	return losses
}

// judge fails the test for each loss in undisturbed time.
func (w *witnesses) judge(t *testing.T, losses []lossLine) {
	excused := 0
	for _, l := range losses {
		if w.isSpoiled(l.at) {
			excused++
		} else {
			t.Errorf("a leader was lost though no core had stalled; %s", l.line)
		}
	}
	t.Logf("%d leaders were lost at stalls", excused)
}

// expectNoLoss gathers rounds of a load, all of which is its peak, and judges them all. Before each, prepare runs.
func expectNoLoss(t *testing.T, c *local.Cluster, pattern *regexp.Regexp, prepare, load func()) {
	w := startWitnesses(t, firstCores(witnessedCores))
	all := w.gather(t, func() round {
		prepare()
		began := time.Now()
		load()
		whole := interval{began, time.Now()}
		return round{whole, whole}
	})
	w.judge(t, lossesIn(t, c, pattern, all))
}
