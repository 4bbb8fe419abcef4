package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "can-stop NAME",
		Short: "Say whether every group would go on serving without a node",
		Long: `Exit with 0 if every group would go on serving without the node, and otherwise name
those that would not. A replica does not count if it is down, stopping, rejoining or
far behind, or if its disk has failed or stalled.

The answer is for this moment and for one node. It reserves nothing.`,
		Example: `  verdict can-stop n3 && ssh n3 systemctl restart verdict`,
		Args:    cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var answer server.StopAnswer
		if err := r.admin(cmd.Context(), "can-stop", server.StopRequest{Node: args[0]}, &answer); err != nil {
			return err
		}
		if r.json {
			printJSON(cmd.OutOrStdout(), answer)
		} else if answer.CanStop {
			fmt.Fprintf(cmd.OutOrStdout(), "every group would go on serving without %s\n", answer.Node)
		}
		if !answer.CanStop {
			return fmt.Errorf("%s would not serve without %s; 'verdict status' shows who is down or lagging", placement.GroupNames(answer.Groups), answer.Node)
		}
		return nil
	}
	root.AddCommand(cmd)
}
