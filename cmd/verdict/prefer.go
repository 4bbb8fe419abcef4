package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "prefer ZONE",
		Short: "Keep the leaders in one zone",
		Long: "Keep the leaders in one zone, such as that of your programs. A group is led from\n" +
			"another only while it has no healthy replica there. The zone's nodes must have\n" +
			"the capacity for all reads. Leaders move within a few seconds.",
		Example: "  verdict prefer eu-west-1a\n  verdict prefer --undo",
		Args:    cobra.MaximumNArgs(1),
	}
	r := newRemote(cmd)
	undo := cmd.Flags().Bool("undo", false, "spread the leaders over all zones again")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var order server.Order
		if len(args) > 0 {
			order.Zone = args[0]
		}
		if *undo == (order.Zone != "") {
			return errors.New("give either a zone or --undo")
		}
		if err := r.admin(cmd.Context(), "prefer", order, new(server.Plan)); err != nil {
			return err
		}
		switch {
		case r.json:
			return printJSON(cmd.OutOrStdout(), map[string]string{"leader_zone": order.Zone})
		case *undo:
			fmt.Fprintln(cmd.OutOrStdout(), "no zone is preferred for leaders")
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "zone %q is preferred for leaders\n", order.Zone)
		}
		return nil
	}
	root.AddCommand(cmd)
}
