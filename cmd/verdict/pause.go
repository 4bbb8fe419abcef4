package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "pause",
		Short: "Stop the cluster from moving replicas and leaders",
		Long:  "Stop the cluster from moving replicas, replacing dead nodes and balancing leaders,\nas during maintenance. Elections go on, and so do reads and writes.",
		Args:  cobra.NoArgs,
	}
	r := newRemote(cmd)
	undo := cmd.Flags().Bool("undo", false, "resume")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := r.admin(cmd.Context(), "pause", server.Order{Undo: *undo}, new(server.Plan)); err != nil {
			return err
		}
		switch {
		case r.json:
			return printJSON(cmd.OutOrStdout(), map[string]bool{"paused": !*undo})
		case *undo:
			fmt.Fprintln(cmd.OutOrStdout(), "placement has resumed")
		default:
			fmt.Fprintln(cmd.OutOrStdout(), "placement is paused")
		}
		return nil
	}
	root.AddCommand(cmd)
}
