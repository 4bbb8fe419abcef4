package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhoe/verdict/internal/lab/faultbench"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/sys/heap"
)

func newBenchFaults() *cobra.Command {
	var cfg faultbench.Config
	var out string
	cmd := &cobra.Command{
		Use:   "faults KIND[=LENGTH]...",
		Short: "Measure what buyers feel when one machine fails, on a local cluster",
		Long: `Measure what buyers feel when one machine fails, on a local cluster.

Each kind gets a fresh cluster and a flash sale, whose refusals are retried. Faults
strike the leader of the hottest group. It prints a line for each kind, which
compare/README.md explains. A missed target is a result; a wrong answer or a
cluster that does not recover makes the exit status 1. It needs Linux, iproute2,
and root or user namespaces. The kinds, with their default lengths:

` + faultbench.Help() + `
The names all-loss (kill to second), all-slow (delay to throttle, and seat-maps),
all-catch-up (return to moves), all-busy, all-overload and all (everything but
capacity, closed and open) stand for several.`,
		Example: `  verdict bench faults freeze --count 2
  verdict bench faults capacity all return=15s --keys 2000000 --count 20 --out faults.json
  verdict bench faults all-slow --capacity 800000 --server /tmp/old --generator /tmp/old
  verdict bench faults closed all-busy all-overload --node-cores 4 --overload 10 --clients 200
  verdict bench faults hour --retention 5m --rate 600000 --keys 500000 --clients 300 --strict
  verdict bench faults idle --nodes 320`,
		Args: cobra.MinimumNArgs(1),
	}
	addFaultFlags(cmd.Flags(), &cfg)
	cmd.Flags().StringVar(&out, "out", "", "write JSON, with every fault and a timeline, to this `file`")
	// --strict makes a missed target fail a script (no gain to measure). It is off because a busy machine misses
	// targets by itself. Use it on a quiet one, as CI does. See
	// journal/bugs/F9-timed-steps-on-a-machine-that-is-not-run.md.
	strict := cmd.Flags().Bool("strict", false, "exit with status 1 if a target is missed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		kinds, err := faultbench.ParseKinds(args)
		if err != nil {
			return err
		}
		if !netns.Isolated() {
			err := netns.Isolate(cmd.Context(), os.Args[1:])
			if exit, ok := errors.AsType[*exec.ExitError](err); ok {
				return exitCode(exit.ExitCode())
			}
			return err
		}
		self, err := os.Executable()
		if err := errors.Join(err, netns.Init()); err != nil {
			return err
		}
		go heap.Tend(cmd.Context()) // delayed packets pass through this process
		cfg.Generator, cfg.Progress = cmp.Or(cfg.Generator, self), cmd.ErrOrStderr()
		rows, void := faultbench.Run(cmd.Context(), cfg, kinds)
		if *strict && slices.ContainsFunc(rows, func(r *impact.Row) bool { return len(r.Missed) > 0 }) {
			void = errors.Join(void, errors.New("a target was missed"))
		}
		return errors.Join(void, reportRows(cmd.OutOrStdout(), rows, out))
	}
	return cmd
}

func addFaultFlags(f *pflag.FlagSet, cfg *faultbench.Config) {
	f.SortFlags = false
	f.StringVar(&cfg.Cluster.Binary, "server", "", "the verdict `binary` to measure (default: this one)")
	f.StringVar(&cfg.Generator, "generator", "", "the verdict `binary` whose bench command and Go client make the load (default: this one)")
	f.IntVar(&cfg.Count, "count", 3, "faults of each kind")
	f.Float64Var(&cfg.Rate, "rate", 0, "operations a second (default: half of capacity, or 20,000 if that is not known)")
	f.Float64Var(&cfg.Capacity, "capacity", 0, "the capacity, if it is known; the kind capacity begins its search there")
	f.Float64Var(&cfg.MaxRate, "max-rate", 0, "the most that the search for capacity may offer (default: no limit)")
	f.Float64Var(&cfg.Overload, "overload", 3, "the rate of a surge, as a multiple of capacity")
	f.Float64Var(&cfg.Busy, "busy", 0.7, "the rate of the busy kinds, as a share of capacity")
	f.IntVar(&cfg.Keys, "keys", 200_000, "keys in the store")
	f.IntVar(&cfg.ValueSize, "value-size", load.Defaults().ValueSize, "bytes in each of their values")
	f.IntVar(&cfg.Clients, "clients", 0, "Go clients (default: to suit the rate)")
	f.DurationVar(&cfg.Warmup, "warmup", 10*time.Second, "unmeasured time at the start of a sale, in which leaders are balanced")
	f.DurationVar(&cfg.Usual, "usual", 5*time.Second, "measured time before the first fault")
	f.DurationVar(&cfg.Settle, "settle", 10*time.Second, "the longest wait for leaders to move back after a fault")

	f.IntVar(&cfg.Cluster.Nodes, "nodes", 5, "nodes")
	f.IntVar(&cfg.Cluster.Groups, "groups", 64, "consensus groups")
	f.IntVar(&cfg.Cluster.Replicas, "replicas", 0, "replicas of each group (default: 5, or --nodes if that is fewer)")
	f.DurationVar(&cfg.Cluster.ElectionTimeout, "election-timeout", local.DefaultElectionTimeout, "silence after which a leader is replaced")
	f.DurationVar(&cfg.Cluster.Retention, "retention", 30*time.Second, "how long the outcome of a request ID is remembered")
	f.DurationVar(&cfg.ZoneDelay, "zone-round-trip", 0, "put nodes and clients in three zones, with this round trip between them")
	f.DurationVar(&cfg.SyncDelay, "sync-delay", 0, "make every sync of every node take so much longer")
	f.IntVar(&cfg.ClientLink, "client-link", 0, "hold all clients together to so many Mbit/s each way")
	f.IntVar(&cfg.NodePackets, "node-packets", 0, "hold each node's link to so many packets a second each way")
	f.Float64Var(&cfg.Stolen, "stolen", 0, "stop all nodes at random during a sale, for up to this share of their time")
	f.IntVar(&cfg.NodeCores, "node-cores", 0, "hold all nodes to so many cores, and the clients to the others")
	f.IntVar(&cfg.CoresEach, "cores-each", 0, "give each node so many cores of its own, and the clients the others")
	f.StringArrayVar(&cfg.Cluster.Env, "node-env", nil, "a variable for every node, as in GOMAXPROCS=1; may be repeated")
	f.StringArrayVar(&cfg.BenchFlags, "bench-flag", nil, "a flag for the generator, as in --bench-flag=--spread-reads; may be repeated")
	f.IntVar(&cfg.Pending, "pending", 20_000, "holds in the kinds pending, forwarded and pending-sale")
	f.IntVar(&cfg.BacklogWrites, "backlog-writes", 20_000, "writes that gather in the kinds backlog and woken")
	f.IntVar(&cfg.BacklogSize, "backlog-size", 384, "bytes in each of their values")

	// --record also checks that the answers were true (no gain to measure). It is off because recording takes CPU
	// from what is being timed. Use it after a change to the core. See journal/24-judging-histories.md.
	f.BoolVar(&cfg.Record, "record", false, "record each sale's history, and judge it as 'verdict check' does")
	f.StringVar(&cfg.Cluster.Dir, "dir", "", "`folder` on the disk to use (default: the temporary one)")
	f.StringVar(&cfg.ArchiveDir, "archive-dir", "", "`folder` for the archive of the kind hour (default: beside the nodes)")
	f.StringVar(&cfg.Keep, "keep", "", "keep each trial's logs and history in this `folder`")
}

// reportRows prints rows, and writes them as JSON to path, unless that is empty.
func reportRows(out io.Writer, rows []*impact.Row, path string) error {
	fmt.Fprint(out, impact.Table(rows))
	if path == "" {
		return nil
	}
	var text bytes.Buffer
	if err := printJSON(&text, rows); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
