// Compare puts Verdict, etcd and Valkey in turn under the same sale and the same
// faults, and prints one table. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/tallyhoe/verdict/internal/lab/netns"
)

// asEtcd, as the first argument, makes this program a member of etcd.
const asEtcd = "--as-etcd"

func main() {
	if len(os.Args) > 1 && os.Args[1] == asEtcd {
		os.Args = slices.Delete(os.Args, 1, 2)
		etcdmain.Main(os.Args)
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run := compare
	if netns.Isolated() {
		run = runIsolated
	}
	err := run(ctx, os.Args[1:])
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

// A plan is what the command line asks for.
type plan struct {
	conditions
	setups []setup
	kinds  []string
	runs   int
	from   string
}

func parsePlan(args []string) (*plan, error) {
	p := new(plan)
	f := pflag.NewFlagSet("compare", pflag.ContinueOnError)
	f.SortFlags = false
	f.IntVar(&p.runs, "runs", 3, "how often each trial is run")
	f.StringSliceVar(&p.kinds, "trials", kinds, "the `kinds` of trial")
	f.IntVar(&p.Keys, "keys", 100_000, "seats that are sold at any time")
	f.DurationVar(&p.Warmup, "warmup", time.Second, "unmeasured time at the start of a sale")
	f.DurationVar(&p.Duration, "duration", 5*time.Second, "measured time of the trial peak")
	f.Float64Var(&p.Rate, "rate", 6000, "operations a second in a trial with a fault")
	f.DurationVar(&p.Outage, "outage", time.Second, "how long a fault lasts")
	f.StringVar(&p.Dir, "dir", os.TempDir(), "`folder` on the disk to use; what is put there is removed")
	f.StringVar(&p.from, "from", "", "measure nothing, and make the table from the trials' lines in this `file`")
	f.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: compare [flags] ['STORE [store flags]'...]\n\n%s\nStore flags:\n%s\nBy default:\n", f.FlagUsages(), new(setup).flags().FlagUsages())
		for _, text := range defaultSetups {
			fmt.Fprintf(os.Stderr, "  '%s'\n", text)
		}
	}
	if err := f.Parse(args); err != nil {
		return nil, err
	}
	if p.runs < 1 || p.Rate <= 0 {
		return nil, errors.New("--runs and --rate must be above 0")
	}
	for _, kind := range p.kinds {
		if !slices.Contains(kinds, kind) {
			return nil, fmt.Errorf("--trials has %q; choose among %v", kind, kinds)
		}
	}
	texts := f.Args()
	if len(texts) == 0 {
		texts = defaultSetups
	}
	for _, text := range texts {
		s, err := parseSetup(text)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", text, err)
		}
		p.setups = append(p.setups, s)
	}
	return p, nil
}

// compare prints a line for each trial, and then the table. It fails if a trial could not be run, or if Verdict gave a wrong answer.
func compare(ctx context.Context, args []string) error {
	p, err := parsePlan(args)
	if err != nil {
		return err
	}
	var results []result
	if p.from != "" {
		results, err = readResults(p.from)
	} else {
		results, err = p.measure(ctx)
	}
	if len(results) > 0 {
		fmt.Print("\n", table(results))
	}
	return err
}

func (p *plan) measure(ctx context.Context) (results []result, failed error) {
	dir, err := os.MkdirTemp(p.Dir, "verdict-compare-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := p.build(ctx, filepath.Join(dir, "verdict")); err != nil {
		return nil, err
	}
	p.Dir = filepath.Join(dir, "trial")
	for _, kind := range slices.Repeat(p.kinds, p.runs) {
		for _, s := range p.setups {
			r, err := trial{p.conditions, s, kind}.runApart(ctx)
			if ctx.Err() != nil {
				return results, ctx.Err()
			} else if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s, %s: %w", s.Name, kind, err))
				continue
			}
			fmt.Println(r)
			results = append(results, r)
			if s.Store == "verdict" && r.wrong > 0 {
				failed = errors.Join(failed, fmt.Errorf("%s, %s: wrong answers", s.Name, kind))
			}
		}
	}
	return results, failed
}

// build builds this tree's Verdict for the setups that name no other.
func (p *plan) build(ctx context.Context, binary string) error {
	for i, s := range p.setups {
		if s.Store != "verdict" || s.Binary != "" {
			continue
		}
		text, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", binary, "./cmd/verdict").CombinedOutput()
		if err != nil {
			return fmt.Errorf("building Verdict, which works only from the folder compare: %w: %s", err, text)
		}
		p.setups[i].Binary = binary
	}
	return nil
}
