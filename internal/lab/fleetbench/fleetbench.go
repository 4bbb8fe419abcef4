// Package fleetbench measures what a large cluster spends on itself: on being founded, on growing,
// on moving replicas, and on coming back after a shortage. Every node is a process on this machine.
package fleetbench

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Config is what all cases have in common.
type Config struct {
	Server   string        // the verdict binary to measure
	Self     string        // a verdict binary that has the command "bench fleet"
	Size     float64       // of nodes, groups, connections and rates, as a fraction of the full case
	Window   time.Duration // for which a steady state is measured
	Profiles string        // if set, a folder for CPU profiles of some nodes during each phase
	Out      io.Writer

	ExactTimers bool // see [local.Config]
}

// scaled returns the part of full that cfg asks for, and no less than least.
func (cfg Config) scaled(full, least int) int {
	return max(int(math.Round(float64(full)*cfg.Size)), least)
}

// A Case is one benchmark.
type Case struct {
	Name, Help string
	run        func(*trial) error
}

// Cases lists the benchmarks. Each is described at its full size.
var Cases = []Case{
	{"found", "found 1,000 nodes and 200 groups with a timeout of 1 s, leave them idle, and kill a leader", found},
	{"join", "240 nodes join 80 at once, under load", join},
	{"moves", "all 64 groups on 320 nodes move a replica at once, under load", moves},
	{"starve", "320 nodes, each with a stock client, are held to 4 cores for four windows, and freed", starve},
	{"reconnect", "30,000 TLS connections come to five nodes at once, and each writes", reconnect},
	{"groups", "five nodes with 1,024 groups idle, serve all that they can, and lose a node", groups},
	{"grow", "five nodes hand replicas to ten more, at 700,000 operations a second", grow},
	{"age", "five nodes idle and serve, after 1,000 others have joined, lost their disks and left", age},
	{"restart", "a node with 5 million keys is killed and started, after loading and after a sale", restart},
}

// Help returns a line for each case.
func Help() string {
	var b strings.Builder
	for _, c := range Cases {
		fmt.Fprintf(&b, "  %-10s %s\n", c.Name, c.Help)
	}
	return b.String()
}

// Find returns the case with a name.
func Find(name string) (Case, error) {
	i := slices.IndexFunc(Cases, func(c Case) bool { return c.Name == name })
	if i < 0 {
		return Case{}, fmt.Errorf("there is no case %q; the cases are:\n%s", name, Help())
	}
	return Cases[i], nil
}

// Run runs c on a fresh cluster, and prints a line for each of its phases.
func (c Case) Run(ctx context.Context, cfg Config) error {
	dir, err := os.MkdirTemp("", "verdict-fleet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &trial{Config: cfg, ctx: ctx, name: c.Name, dir: dir}
	err = c.run(t)
	if t.cluster != nil {
		t.cluster.Close()
	}
	return err
}

// A trial is one run of a case.
type trial struct {
	Config
	ctx       context.Context
	name, dir string
	cluster   *local.Cluster
}

func (t *trial) printf(format string, args ...any) {
	fmt.Fprintf(t.Out, "%s: %s\n", t.name, fmt.Sprintf(format, args...))
}

// start founds the trial's cluster.
func (t *trial) start(cfg local.Config) (err error) {
	cfg.Dir, cfg.Binary, cfg.ExactTimers = t.dir, t.Server, t.ExactTimers
	before := readCounters(local.Usage{})
	t.cluster, err = local.Start(t.ctx, cfg)
	if err != nil {
		return err
	}
	t.printf("%d nodes, %d groups, ready: %s", cfg.Nodes, cfg.Groups, readCounters(t.cluster.Usage()).since(before))
	return nil
}
