// Compare measures Verdict against its bars, and against etcd under the same
// load and faults. See README.md.
//
// A scenario is a few trials and the figures that follow from them. A trial is
// a fresh cluster, a sale by generator processes, and a script of faults.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	playPart()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := compare(ctx, os.Args[1:], os.Stdout); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintf(os.Stderr, "compare: %.300s\n", err)
		os.Exit(1)
	}
}

// playPart does not return in a process that [child] started.
func playPart() {
	switch os.Getenv(partVariable) {
	case "etcd":
		etcdmain.Main(os.Args)
	case "generator":
		serveGenerator()
	default:
		return
	}
	os.Exit(0)
}

const partVariable = "COMPARE_PART"

// child prepares a copy of this program that plays a part, and dies with it.
func child(part string, args ...string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), partVariable+"="+part)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// startChild starts a [child] from a thread that never ends. Linux kills the child
// when the thread that started it ends, and starting a node may end any unlocked thread.
func startChild(cmd *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		started <- cmd.Start()
		select {}
	}()
	return <-started
}

// settings are what the command line decides. Where one is zero, a scenario has its own.
type settings struct {
	Rate        float64        `json:"rate"`
	Peaks       map[string]int `json:"peaks,omitempty"`
	Keys        int            `json:"keys"`
	Duration    time.Duration  `json:"duration_ns"`
	Warmup      time.Duration  `json:"warmup_ns"`
	Nodes       int            `json:"nodes"`
	NodeCores   int            `json:"node_cores,omitempty"`
	Connections int            `json:"connections"`
	Faults      int            `json:"faults"`
	Outage      time.Duration  `json:"outage_ns"`
	Timeout     time.Duration  `json:"election_timeout_ns"`
	Retention   time.Duration  `json:"retention_ns"`
	History     bool           `json:"history"`
	Etcd        bool           `json:"etcd"`
	EtcdKeys    int            `json:"etcd_keys"`
	Groups      int            `json:"-"`
	Kinds       []string       `json:"-"`
	Setups      []string       `json:"-"`
	OwnBench    []string       `json:"own_bench,omitempty"`
	Runs        int            `json:"runs"`

	binaries       []string
	out, dir, from string
	book           *logbook
	maxDisk        int64         // GiB
	etcdHeartbeat  time.Duration // from a setup
}

func (s *settings) flags() *pflag.FlagSet {
	f := pflag.NewFlagSet("compare", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringArrayVar(&s.binaries, "verdict", nil, "a binary to measure, as `name=path`; may be repeated (default: this tree's)")
	f.StringSliceVar(&s.OwnBench, "own-bench", nil, "`names` of binaries too old for this tree's client, such as baseline; the speed scenarios use their bench command")
	f.IntVar(&s.Runs, "runs", 3, "runs of each scenario, of which the worst is reported")
	f.Float64Var(&s.Rate, "rate", 0, "operations a second offered (default: the scenario's)")
	f.StringToIntVar(&s.Peaks, "peak", nil, "a Verdict's peak, as `name=rate`, of which peak, half, tenth, curve, memory and growth take shares (default: --rate)")
	f.IntVar(&s.Keys, "keys", 0, "keys (default: the scenario's)")
	f.DurationVar(&s.Duration, "duration", 0, "measured time of a trial with no set number of faults (default: the scenario's)")
	f.DurationVar(&s.Warmup, "warmup", 10*time.Second, "unmeasured time before that, in which leaders are balanced")
	f.IntVar(&s.Faults, "faults", 20, "faults in a trial")
	f.DurationVar(&s.Outage, "outage", time.Second, "how long a fault lasts")
	f.IntVar(&s.Nodes, "nodes", 0, "Verdict nodes (default: the scenario's)")
	f.IntVar(&s.NodeCores, "node-cores", 0, "GOMAXPROCS of each Verdict node (default: the scenario's)")
	f.IntVar(&s.Connections, "connections", 30_000, "connections in crowd and local-fleet")
	f.DurationVar(&s.Timeout, "election-timeout", 200*time.Millisecond, "E, for both stores")
	f.DurationVar(&s.Retention, "retention", 30*time.Second, "how long Verdict remembers a request ID")
	f.BoolVar(&s.History, "history", true, "record and check a history of each Verdict trial; the generator checks every answer regardless")
	f.BoolVar(&s.Etcd, "etcd", true, "measure etcd too in the speed scenarios")
	f.IntVar(&s.EtcdKeys, "etcd-keys", 500_000, "most keys to put in etcd in the speed scenarios")
	f.StringSliceVar(&s.Kinds, "kinds", []string{"kill", "pause", "cut"}, "`faults` in equal; steady and saturated have none")
	f.StringSliceVar(&s.Setups, "setups", []string{"plain", "verdict:1", "blind:25ms", "verdict:64", "idempotent+health:25ms"}, "`names` of the stores and clients in equal; see README.md")
	f.StringVar(&s.out, "out", "out", "`folder` for JSON, tables and charts")
	f.StringVar(&s.from, "from", "", "measure nothing, and make the results of equal or the speed scenarios from this `file` of readouts")
	f.StringVar(&s.dir, "dir", os.TempDir(), "`folder` on the disk to use; what is put there is removed")
	f.Int64Var(&s.maxDisk, "max-disk", 40, "`GiB` beyond which a trial is stopped")
	f.Usage = func() {
		fmt.Fprint(os.Stderr, "Usage: compare [flags] SCENARIO...\n\n")
		for _, sc := range scenarios {
			fmt.Fprintf(os.Stderr, "  %-12s %s\n", sc.name, sc.title)
		}
		fmt.Fprint(os.Stderr, "\n", f.FlagUsages())
	}
	return f
}

// compare runs the scenarios that args name. A missed bar is a result, not an error.
func compare(ctx context.Context, args []string, out io.Writer) (err error) {
	var s settings
	f := s.flags()
	if err := f.Parse(args); err != nil {
		return err
	}
	if s.Runs < 1 || s.Faults < 1 || s.Connections < 1 {
		return errors.New("--runs, --faults and --connections must each be at least 1")
	}
	chosen, err := choose(f.Args())
	if err != nil {
		return err
	}
	if s.dir, err = os.MkdirTemp(s.dir, "verdict-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(s.dir)
	prepare := s.openBook
	if s.from != "" {
		prepare = s.readBook
	}
	builds, err := prepare(ctx)
	if err != nil {
		return err
	}
	var sheets []*sheet
	for _, sc := range chosen {
		sheet := sc.measure(ctx, s, builds)
		if sheets, err = append(sheets, sheet), errors.Join(err, sheet.save(s.out)); sheet.Failures != nil {
			err = errors.Join(err, fmt.Errorf("%s is void; %s.json says why", sc.name, sc.name))
		}
	}
	fmt.Fprint(out, "\n", summary(sheets))
	return err
}

func choose(names []string) (chosen []scenario, err error) {
	for _, name := range names {
		i := slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == name })
		if i < 0 {
			return nil, fmt.Errorf("no scenario is called %q; --help lists them", name)
		}
		chosen = append(chosen, scenarios[i])
	}
	if chosen == nil {
		return nil, errors.New("name at least one scenario; --help lists them")
	}
	return chosen, nil
}

// builds returns the Verdicts to measure.
func (s *settings) builds(ctx context.Context) (all []system, err error) {
	for _, given := range s.binaries {
		name, path, ok := strings.Cut(given, "=")
		if _, err := exec.LookPath(path); !ok || err != nil {
			return nil, fmt.Errorf("--verdict %s: give a name and a program, as in baseline=/tmp/verdict", given)
		}
		all = append(all, system{name, path})
	}
	if all != nil {
		return all, nil
	}
	binary := filepath.Join(s.dir, "verdict")
	if text, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", binary, "./cmd/verdict").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building Verdict, which works only from the folder compare: %w: %s", err, text)
	}
	return []system{{"Verdict", binary}}, nil
}
