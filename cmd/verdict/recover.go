package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
)

const recoverRisks = `Recovery starts each group again from one replica, and this is what it risks:
  - Acknowledged writes that this replica lacks, or does not know to be committed,
    are lost for good, so a seat that was held or sold may be free again.
  - Request IDs from before, and for about a minute after, get EXPIRED unless
    their outcomes survived: what became of them can no longer be known.
  - If the missing nodes are only cut off and still serving, there will be two
    of each group. Make sure that they are stopped.
If those nodes can be brought back, do that instead: nothing is then lost.`

func init() {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Start again the groups that have lost their majority for good",
		Long: "For each group that has lost its majority, make the reachable replica with the best\n" +
			"log its only voter. The cluster then grows the group again; drain the nodes that are\n" +
			"gone, or start empty ones under their names.\n\n" + recoverRisks,
		Args: cobra.NoArgs,
	}
	r := newSlowRemote(cmd, 2*time.Minute)
	var req server.RecoverRequest
	groups := cmd.Flags().StringSlice("group", nil, "only these `groups`: numbers, or 'placement'")
	cmd.Flags().BoolVar(&req.Yes, "yes", false, "accept the risks; without this, only show what would be done")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if req.Groups, err = parseGroups(*groups); err != nil {
			return err
		}
		var recoveries []server.Recovery
		if err := r.admin(cmd.Context(), "recover", req, &recoveries); err != nil {
			return err
		}
		printRecoveries(cmd.OutOrStdout(), recoveries, r.json)
		fmt.Fprintf(cmd.ErrOrStderr(), "\n%s\n\n", recoverRisks)
		if !req.Yes {
			return errors.New("nothing was changed; to go ahead, add --yes")
		} else if slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return r.Reason != "" }) {
			return errors.New("some groups were not recovered")
		}
		return nil
	}
	root.AddCommand(cmd)
}

func printRecoveries(w io.Writer, recoveries []server.Recovery, asJSON bool) {
	if asJSON {
		for _, r := range recoveries {
			printJSON(w, r)
		}
		return
	}
	table := newTable(w, "GROUP\tVOTERS UP\tFROM\tINDEX\tOUTCOME\t")
	for _, r := range recoveries {
		fmt.Fprintf(table, "%s\t%d of %d\t%s\t%d\t%s\t%s\n", groupLabel(r.Group), r.Reachable, r.Voters, r.Node, r.Index, r.Outcome, r.Reason)
	}
	table.Flush()
}
