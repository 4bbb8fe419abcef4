package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move every replica off a node",
		Long:  "Move every replica off a node, living or dead, and keep new ones off it.\nIt can then be removed with 'verdict remove'.",
		Args:  cobra.ExactArgs(1),
	}
	o := newOrderer(cmd)
	cmd.Flags().BoolVar(&o.Undo, "undo", false, "let the node be given replicas again, as by 'verdict rebalance'")
	// --crowd-zones lets the last node of a zone be drained (not measured). It is off because one zone may then
	// hold a group's majority. Give it when a zone is gone for good. See
	// journal/bugs/M8-drain-crowded-a-zone-without-a-word.md.
	cmd.Flags().BoolVar(&o.CrowdZones, "crowd-zones", false, "drain even if more of a group's replicas then share a zone")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o.Node = args[0]
		return o.run(cmd)
	}
	root.AddCommand(cmd)
}
