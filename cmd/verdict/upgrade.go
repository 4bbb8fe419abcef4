package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "upgrade status|compare|finalize",
		Short: "Show the nodes' releases, compare their data, or finish an upgrade",
		Long: `A cluster has one level, which fixes its formats on disk and between nodes. Releases that
support that level serve together, so nodes are upgraded one at a time, and can go back.

'status' shows each node's release, the cluster's level, and what keeps it from rising.

'compare' reads every replica of every group at one instant, and exits with 1 if two differ, or one
cannot be read. Nodes of the earlier release take part too. It cannot run beside a backup.

'finalize' raises the level to the newest that the nodes support, while the cluster serves.
It needs an answer from every node. Afterwards the earlier release refuses to start, and
that cannot be undone. If the level is the newest already, it changes nothing. From level 11
it compares the replicas first, which takes about as long as a backup of each.

Nodes whose folders are from before level 10 serve no client until 'finalize'. There it needs
an answer from most nodes, and the others follow when they start with this release.`,
		Example:   "  verdict upgrade status\n  verdict upgrade finalize",
		ValidArgs: []string{"status", "compare", "finalize"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	r := newSlowRemote(cmd, 2*time.Minute)
	var req server.FinalizeRequest
	// --gone lets folders from before level 10 be finalized without most nodes. It is off because a node that is only cut off
	// would be pinned for good. Give it to salvage a cluster whose other nodes are lost. See journal/212-no-client-below-level-10.md.
	cmd.Flags().StringSliceVar(&req.Gone, "gone", nil, "lost `nodes` that finalize need not count, for folders from before level 10")
	// --unchecked saves finalize the reading of all data. It is off because replicas that differ then stop, or stay unnoticed.
	// Give it if 'compare' has passed since the last node was upgraded. See journal/419-one-log-gives-one-state.md.
	unchecked := cmd.Flags().Bool("unchecked", false, "finalize from level 11 without comparing the replicas first")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "compare" {
			return compareReplicas(cmd, r)
		}
		if args[0] == "finalize" && !*unchecked {
			if err := compareBeforeFinalize(cmd, r); err != nil {
				return err
			}
		}
		var u server.Upgrade
		if err := r.admin(cmd.Context(), "upgrade-"+args[0], req, &u); err != nil {
			return err
		}
		if r.json {
			return printJSON(cmd.OutOrStdout(), u)
		}
		printUpgrade(cmd.OutOrStdout(), u)
		if args[0] == "finalize" && slices.ContainsFunc(u.Nodes, func(n server.UpgradeNode) bool { return !n.Up }) {
			fmt.Fprintln(cmd.OutOrStdout(), "Start the missing nodes with this release. If groups wait for them, 'verdict status' says how to go on without.")
		}
		return nil
	}
	root.AddCommand(cmd)
}

// compareBeforeFinalize fails unless all replicas are alike, if the cluster can rise from the one level at which they may not be.
func compareBeforeFinalize(cmd *cobra.Command, r *remote) error {
	var u server.Upgrade
	if err := r.admin(cmd.Context(), "upgrade-status", server.FinalizeRequest{}, &u); err != nil {
		return err
	}
	if u.Level != cluster.CollectionLevel || u.Target == u.Level {
		return nil
	}
	if err := u.Refusal(); err != nil { // the obstacle may be gone when finalize looks
		return err
	}
	differences, err := backup.Compare(cmd.Context(), r.askForPieces(), groupProgress(cmd, "compared"))
	if len(differences) > 0 {
		printDifferences(cmd.ErrOrStderr(), differences)
		return fmt.Errorf("nothing was changed: %w", errReplicasDiffer)
	} else if err != nil {
		return fmt.Errorf("nothing was changed, since %w; try again, or see --unchecked", err)
	}
	return nil
}

var errReplicasDiffer = errors.New("some replicas differ; restart no node, and follow 'Replicas differ' in docs/troubleshooting.md")

func compareReplicas(cmd *cobra.Command, r *remote) error {
	differences, err := backup.Compare(cmd.Context(), r.askForPieces(), groupProgress(cmd, "compared"))
	if err == nil && len(differences) > 0 {
		err = errReplicasDiffer
	}
	out := cmd.OutOrStdout()
	if r.json {
		return cmp.Or(printJSON(out, differences), err)
	}
	printDifferences(out, differences)
	if err == nil {
		fmt.Fprintln(out, "All replicas of every group have the same data.")
	}
	return err
}

func printDifferences(out io.Writer, differences []backup.Difference) {
	for _, d := range differences {
		fmt.Fprintf(out, "Group %d has %d different copies:\n", d.Group, len(d.Copies))
		for _, c := range d.Copies {
			fmt.Fprintf(out, "  %s: %d keys, at version %d", strings.Join(c.Nodes, ", "), c.Keys, c.Version)
			if len(c.Unlike) > 0 {
				fmt.Fprintf(out, "; unlike the first in %q", c.Unlike)
			}
			fmt.Fprintln(out)
		}
	}
}

func printUpgrade(w io.Writer, u server.Upgrade) {
	table := newTable(w, "NODE\tRELEASE\tLEVELS")
	for _, n := range u.Nodes {
		if n.Up {
			fmt.Fprintf(table, "%s\t%s\t%d to %d\n", n.Name, cmp.Or(n.Release.Name, "-"), n.Release.Oldest, n.Release.Newest)
		} else {
			fmt.Fprintf(table, "%s\tDOWN\t-\n", n.Name)
		}
	}
	table.Flush()
	fmt.Fprintf(w, "\nThe cluster is at level %d", u.Level)
	switch {
	case u.Target == u.Level:
		fmt.Fprintln(w, ", the newest that its nodes support.")
	case len(u.Obstacles) == 0:
		fmt.Fprintf(w, ". 'verdict upgrade finalize' raises it to %d, after which the earlier release cannot return.\n", u.Target)
	default:
		fmt.Fprintf(w, ", and cannot rise to %d yet:\n", u.Target)
	}
	for _, obstacle := range u.Obstacles {
		fmt.Fprintf(w, "  %s.\n", obstacle)
	}
}
