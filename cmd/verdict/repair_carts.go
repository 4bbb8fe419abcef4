package main

import (
	"context"
	"errors"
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
		Short: "End stranded locks and name half-sold carts after a loss of writes",
		Long: `End the locks that a loss of writes has stranded, and name the carts that it has left
half sold. 'verdict restore' and 'verdict recover --accept-data-loss' do this as their
last step. Every group must serve.

It never takes a seat or a unit, and frees a sold one only if its cart was refunded. It
fails for as long as a cart is left for you to settle; see docs/lost-majority.md.`,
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
		return errors.Join(err, unsettledCarts(report))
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
	if err := unsettledCarts(report); err != nil {
		return fmt.Errorf("do not repeat the %s for this, but %w", cmd.Name(), err)
	}
	return nil
}

var errHalfSold = errors.New("may be half sold; settle them as docs/lost-majority.md says, and check with 'verdict repair-carts'")

func unsettledCarts(r carts.Report) error {
	if len(r.Unsettled) == 0 {
		return nil
	}
	return fmt.Errorf("%d of the carts %w", len(r.Unsettled), errHalfSold)
}

func printCarts(w io.Writer, r carts.Report) (printed bool) {
	changed := len(r.Sold) + len(r.Void) + len(r.Refunded) + len(r.Reopened)
	if changed > 0 {
		fmt.Fprintf(w, "Carts repaired: %d sold, %d void, %d refunded, %d opened again.\n", len(r.Sold), len(r.Void), len(r.Refunded), len(r.Reopened))
	}
	for _, c := range r.Unsettled {
		if c.Parts == "" {
			fmt.Fprintf(w, "Cart %s MAY BE HALF SOLD. Its record is lost, and its seats have the value lock:%[1]s or sold:%[1]s.\n", c.Name)
		} else {
			fmt.Fprintf(w, "Cart %s MAY BE HALF SOLD. It had %s\n", c.Name, c.Parts)
		}
	}
	return changed+len(r.Unsettled) > 0
}
