package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a drained node from the cluster",
		Long:  "Remove a node that holds no replicas from the cluster. Its process stops when it\nlearns of this, and will not start again on the same data folder.",
		Args:  cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := r.admin(cmd.Context(), "remove", server.Order{Node: args[0]}, new(server.Plan)); err != nil {
			return err
		}
		if r.json {
			return printJSON(cmd.OutOrStdout(), map[string]string{"removed": args[0]})
		}
		fmt.Fprintln(cmd.OutOrStdout(), "removed", args[0])
		return nil
	}
	root.AddCommand(cmd)
}
