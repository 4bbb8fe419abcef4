package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "can-stop [NAME]",
		Short: "Say whether every group would go on serving without a node or a zone",
		Long: `Exit with 0 if every group would go on serving without the node, or all of the zone, and
otherwise name those that would not. A replica does not count if it is down, stopping,
rejoining or far behind, or if its disk has failed or stalled.

The answer is for this moment and for one node or zone. It reserves nothing.`,
		Example: `  verdict can-stop n3 && ssh n3 systemctl restart verdict
  verdict can-stop --zone b`,
		Args: cobra.MaximumNArgs(1),
	}
	r := newRemote(cmd)
	var req server.StopRequest
	cmd.Flags().StringVar(&req.Zone, "zone", "", "ask about all the nodes of this `zone`, in place of one")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (req.Zone == "") {
			return errors.New("give either a node's name or --zone")
		}
		subject := "zone " + req.Zone
		if len(args) == 1 {
			req.Node, subject = args[0], args[0]
		}
		var answer server.StopAnswer
		if err := r.admin(cmd.Context(), "can-stop", req, &answer); err != nil {
			return err
		}
		if r.json {
			printJSON(cmd.OutOrStdout(), answer)
		} else {
			if answer.CanStop {
				fmt.Fprintf(cmd.OutOrStdout(), "every group would go on serving without %s\n", subject)
			}
			printMajorities(cmd.OutOrStdout(), answer.Majorities)
		}
		if len(answer.Guessers) > 0 {
			return fmt.Errorf("%s may lose writes without %s; first restart %s, one at a time, which have guessed at entries of the earlier release",
				placement.GroupNames(answer.Groups), subject, strings.Join(answer.Guessers, ", "))
		}
		if !answer.CanStop {
			return fmt.Errorf("%s would not serve without %s; 'verdict status' shows who is down or lagging", placement.GroupNames(answer.Groups), subject)
		}
		return nil
	}
	root.AddCommand(cmd)
}
