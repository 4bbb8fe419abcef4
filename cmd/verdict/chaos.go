package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func init() {
	var (
		cfg          chaos.Config
		expect, skip []string
		maxDiskGiB   int64
		asJSON       bool
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Run a local cluster under load and faults, and judge what its clients saw",
		Long: fmt.Sprintf(`Chaos starts a cluster of its own, keeps it under load, and kills, pauses, slows,
cuts off and robs its nodes. Then it heals everything, settles every request,
reads every key back and judges the history as 'verdict check' does. It exits
with 1 if a promise was broken, a node crashed or the cluster did not recover.

The history and the nodes' logs stay in the folder; so does their data, unless
the run passes.

The faults are %v.`, chaos.Faults()),
		Example: `  verdict chaos --duration 30m
  verdict chaos --seed 7 --faults pause,isolate --expect linearizable,not-applied`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cfg.Check.Expect, err = namedChecks(expect)
			if err != nil {
				return err
			}
			cfg.Check.Skip, err = namedChecks(skip)
			if err != nil {
				return err
			}
			if expect == nil && cfg.Seats {
				cfg.Check.Expect = []check.Check{check.Seats}
			} else if expect == nil && cfg.Collections {
				cfg.Check.Expect = []check.Check{check.Collections}
			} else if expect == nil && cfg.Faults == nil {
				cfg.Check.Expect = check.All()
				if cfg.Cluster.Nodes == 5 {
					cfg.Check.Expect = check.All(check.Membership)
				}
			}
			if !cmd.Flags().Changed("seed") {
				cfg.Seed = rand.Uint64N(1e9)
			}
			if cfg.Cluster.Dir == "" {
				cfg.Cluster.Dir, err = os.MkdirTemp("", "verdict-chaos-")
				if err != nil {
					return err
				}
			}
			cfg.MaxDisk, cfg.Progress = maxDiskGiB<<30, cmd.ErrOrStderr()
			fmt.Fprintf(cfg.Progress, "seed %d, in %s\n", cfg.Seed, cfg.Cluster.Dir)

			result, err := chaos.Run(cmd.Context(), cfg)
			if result != nil && asJSON {
				json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			} else if result != nil {
				fmt.Fprint(cmd.OutOrStdout(), result)
			}
			return err
		},
	}
	f := cmd.Flags()
	f.BoolVar(&cfg.Collections, "collections", false, "in place of the usual load, use every type of collection")
	f.BoolVar(&cfg.Seats, "seats", false, "in place of the usual load, use rows of seats, and holds that read first")
	f.StringVar(&cfg.Cluster.Dir, "dir", "", "empty folder for the cluster and the history (default: a temporary one)")
	f.IntVar(&cfg.Cluster.Nodes, "nodes", 6, "nodes; with only five, no replica is moved")
	f.IntVar(&cfg.Cluster.Groups, "groups", 64, "consensus groups")
	f.DurationVar(&cfg.Cluster.ElectionTimeout, "election-timeout", local.DefaultElectionTimeout, "silence after which a leader is replaced")
	f.Uint64Var(&cfg.Seed, "seed", 0, "picks the faults and the commands (default: at random)")
	f.DurationVar(&cfg.Duration, "duration", 2*time.Minute, "how long faults go on; 0 for each of them once")
	f.IntVar(&cfg.Rate, "rate", 60_000, "operations a second to offer")
	f.StringSliceVar(&cfg.Faults, "faults", nil, "faults to use (default: all)")
	f.StringVar(&cfg.UpgradeFrom, "upgrade-from", "", "begin with this earlier `binary`, and run the faults twice: during an upgrade with a rollback, and after it")
	// --archive also checks every cut against the history. It is off because it adds an archiver and restores to the run, and
	// excludes --upgrade-from. Give it after a change to the archive or the log. See journal/245-a-continuous-backup.md.
	f.BoolVar(&cfg.Archive, "archive", false, "keep an archive meanwhile, and end by restoring and checking it")
	f.Int64Var(&maxDiskGiB, "max-disk", 10, "GiB that the folder may grow to; checking briefly needs the history's size again")
	f.StringSliceVar(&expect, "expect", nil, "checks that must see a relevant case (default: all that the default faults exercise)")
	f.StringSliceVar(&skip, "skip", nil, "checks to leave out")
	f.Float64Var(&cfg.Check.Share, "share", 1, "share of keys for Porcupine's second opinion, besides the hottest")
	f.BoolVar(&asJSON, "json", false, "print the result as JSON")
	root.AddCommand(cmd)
}
