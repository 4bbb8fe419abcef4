package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Spread replicas evenly over zones and nodes",
		Long:  "Spread replicas evenly over the zones, and over the nodes that are up, by\ntheir work and bytes. A node that has joined is a spare until this is run.\nLeaders balance by themselves.",
		Args:  cobra.NoArgs,
	}
	o := newOrderer(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd) }
	root.AddCommand(cmd)
}
