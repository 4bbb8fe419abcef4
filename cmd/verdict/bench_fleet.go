package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/fleetbench"
)

func newBenchFleet() *cobra.Command {
	var cfg fleetbench.Config
	cmd := &cobra.Command{
		Use:   "fleet CASE",
		Short: "Measure what a large local cluster spends on itself",
		Long: `Measure what a large local cluster spends on itself.

It prints a line for each phase of the case. Packets, bytes and dials are those of
the whole machine. The full size is meant for 32 cores and 64 GB. The cases:

` + fleetbench.Help(),
		Example: `  verdict bench fleet join --size 0.125
  verdict bench fleet starve --server /tmp/old`,
		Args: cobra.ExactArgs(1),
	}
	f := cmd.Flags()
	f.StringVar(&cfg.Server, "server", "", "the verdict `binary` to measure (default: this one)")
	f.Float64Var(&cfg.Size, "size", 1, "the `fraction` of the case's nodes, groups, connections and load")
	f.DurationVar(&cfg.Window, "window", 5*time.Second, "the unit of time for the steady phases")
	f.StringVar(&cfg.Profiles, "profiles", "", "write CPU profiles of some nodes in each phase to this `folder`")
	// --exact-timers gains nothing: nodes then take half as much processor time again. It is off because 'verdict local'
	// does not start a crowded cluster so. Use it to stand for another launcher. See journal/134-a-fleet-that-is-short-of-cores.md.
	f.BoolVar(&cfg.ExactTimers, "exact-timers", false, "do not let the timers of nodes that share cores be a millisecond late")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := fleetbench.Find(args[0])
		if err != nil {
			return err
		}
		if cfg.Size <= 0 || cfg.Window < time.Millisecond {
			return errors.New("--size must be above 0, and --window at least 1ms")
		}
		cfg.Out = cmd.OutOrStdout()
		cfg.Self, err = os.Executable()
		if err != nil {
			return err
		}
		return c.Run(cmd.Context(), cfg)
	}
	cmd.AddCommand(&cobra.Command{Use: "crowd FOLDER CONNECTIONS", Hidden: true, Args: cobra.ExactArgs(2), RunE: runCrowd})
	return cmd
}

// runCrowd is a process of clients for the case reconnect.
func runCrowd(cmd *cobra.Command, args []string) error {
	connections, err := strconv.Atoi(args[1])
	if err != nil {
		return err
	}
	failed, err := fleetbench.Crowd(cmd.Context(), args[0], connections)
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), failed)
	<-cmd.Context().Done()
	return nil
}
