package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/sys/capacity"
)

func init() {
	var cfg local.Config
	cmd := &cobra.Command{
		Use:   "local --dir D [-- flags for every node's serve]",
		Short: "Run a cluster on this machine, one process a node",
		Long: `Run a cluster on this machine, one process a node, until interrupted.

A folder that already holds a cluster is resumed, with the nodes, groups and
ports that it has, and the settings that no flag here changes.
Once every group serves, D/cluster.json lists each node's
process ID and addresses, and the command that restarts it. A node that someone
kills stays down. One that was removed is left out, unless its folder is deleted:
then it comes back as a spare.`,
		Example: `  verdict local --dir verdict-data
  verdict local --dir fleet --nodes 320 --groups 64`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for serve go after --", args[0])
			}
			if cfg.Nodes < 1 || cfg.Groups < 1 || cfg.Replicas < 1 {
				return errors.New("--nodes, --groups and --replicas must each be at least 1")
			}
			if !cmd.Flags().Changed("replicas") {
				cfg.Replicas = min(cfg.Replicas, cfg.Nodes)
			}
			if !cmd.Flags().Changed("election-timeout") {
				cfg.ElectionTimeout = 0 // a cluster that is resumed keeps its own
			}
			cfg.ServeFlags, cfg.Memory = args, capacity.Shared()
			return runLocal(cmd.Context(), cmd.OutOrStdout(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&cfg.Dir, "dir", "", "folder for the nodes' data and logs (required)")
	f.IntVar(&cfg.Nodes, "nodes", 5, "nodes")
	f.IntVar(&cfg.Groups, "groups", 64, "consensus groups")
	f.IntVar(&cfg.Replicas, "replicas", 5, "replicas of each group; the default shrinks to fit --nodes")
	f.StringSliceVar(&cfg.Zones, "zones", nil, "`zones`, which are dealt to the nodes in turn")
	f.IntVar(&cfg.BasePort, "base-port", 7400, "first of the ports used, three a node; 0 picks free ones")
	// --secure gives a local cluster the TLS and roles of production, to try a client against (no gain was
	// measured). It is off because the cluster is on loopback, and clients would need its files; it also takes
	// up to a fifth more server CPU an operation (results/current.md). See journal/40-shutting-the-doors.md.
	f.BoolVar(&cfg.Secure, "secure", false, "TLS on every port, and a user for each role; the files go in D/keys")
	f.DurationVar(&cfg.ElectionTimeout, "election-timeout", local.DefaultElectionTimeout, "silence after which a leader is replaced")
	f.DurationVar(&cfg.Grace, "grace", 0, "how long a cold start waits for all of a group's replicas (default: as for serve)")
	f.DurationVar(&cfg.Retention, "retention", 0, "how long outcomes are remembered (default: as for serve)")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

func runLocal(ctx context.Context, out io.Writer, cfg local.Config) error {
	began := time.Now()
	c, err := local.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer c.Close()

	cfg = c.Config()
	addr := strings.Join(append(c.Addrs()[:1], c.Access(auth.Admin).Flags()...), " ")
	fmt.Fprintf(out, "Ready after %.1f s: %d nodes, %d groups of %d replicas. See %s.\n\n",
		time.Since(began).Seconds(), len(c.Nodes()), cfg.Groups, cfg.Replicas, filepath.Join(cfg.Dir, "cluster.json"))
	fmt.Fprintf(out, "  verdict status --addr %s\n  verdict bench --addr %s\n  %s\n\nCtrl-C stops the cluster.\n", addr, addr, c.Nodes()[0].URL("/"))

	for _, n := range c.Nodes() {
		go func() {
			<-n.Exited()
			if ctx.Err() == nil {
				fmt.Fprintf(out, "%s has ended, and stays down until someone runs its argv. Its log is %s.\n", n.Name, n.Log)
			}
		}()
	}
	<-ctx.Done()
	return nil
}
