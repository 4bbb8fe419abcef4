package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/carts"
)

func init() {
	cmd := &cobra.Command{
		Use:   "repair-carts",
		Short: "Make each cart whole or absent after a loss of writes",
		Long: `Make each cart whole or absent. 'verdict restore' and 'verdict recover --accept-data-loss'
do this as their last step, so you need it only if that step failed or was interrupted.
Every group must serve. Do not run two at once.

A cart that is sold anywhere gets its lost seats and units back. If another buyer has
any of them, the whole cart becomes void, and is named: its buyer may have paid.`,
		Args: cobra.NoArgs,
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := r.repairCarts(cmd.Context(), "", 0)
		if r.json {
			printJSON(cmd.OutOrStdout(), report)
		} else if !printCarts(cmd.OutOrStdout(), report) && err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "No cart needs repair.")
		}
		return err
	}
	root.AddCommand(cmd)
}

// repairCarts asks for the cluster's ID and its number of groups, unless it is given them.
func (r remote) repairCarts(ctx context.Context, clusterID string, groups int) (carts.Report, error) {
	access, err := r.engineOptions()
	if err == nil && clusterID == "" {
		var status server.Status
		err = r.admin(ctx, "status", nil, &status)
		clusterID, groups = status.Cluster, len(status.Groups)
	}
	if err != nil {
		return carts.Report{}, err
	}
	return carts.Repair(ctx, engine.PlainConn{Addrs: r.addrs, Options: access, Cluster: clusterID}, groups)
}

// repairCartsAfter is the last step of a command that loses writes. It waits for so long for a group to serve.
func (r remote) repairCartsAfter(cmd *cobra.Command, wait time.Duration, clusterID string, groups int) error {
	r.timeout = wait
	report, err := r.repairCarts(cmd.Context(), clusterID, groups)
	printCarts(cmd.ErrOrStderr(), report)
	if err != nil {
		return fmt.Errorf("do not repeat the %s for this, but carts may be half sold; once every group serves, run 'verdict repair-carts': %w", cmd.Name(), err)
	}
	return nil
}

func printCarts(w io.Writer, r carts.Report) (printed bool) {
	changed := len(r.Sold) + len(r.Void) + len(r.Undone) + len(r.Reopened)
	if changed > 0 {
		fmt.Fprintf(w, "Carts repaired: %d sold, %d void, %d left for the gateways to finish.\n", len(r.Sold), len(r.Void)+len(r.Undone), len(r.Reopened))
	}
	for _, name := range r.Undone {
		fmt.Fprintf(w, "Cart %s WAS SOLD AND IS NOW VOID: a part was lost, and another buyer has it. Refund its payment.\n", name)
	}
	for _, name := range r.Unknown {
		fmt.Fprintf(w, "Cart %s CANNOT BE REPAIRED: an older gateway locked it, and its record is lost. Sell or delete its seats, which have the value lock:%[1]s.\n", name)
	}
	return changed+len(r.Unknown) > 0
}
