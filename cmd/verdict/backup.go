package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a serving cluster to a file",
		Long: `Copy every key and every remembered outcome to a new file, while the cluster serves.
Each group is copied as it was at one instant, with every write that was acknowledged
before the backup began. The command must be able to reach every node's client port.

--salvage is the last resort for a cluster that has lost the majority of its placement
group. IT ENDS THE CLUSTER FOR GOOD, so that 'verdict restore' can found its successor.
A group that still serves is sealed, and copied with every write. Any other is copied
from the survivor that has most, and may lack acknowledged writes. No survivor's keys
are changed or deleted. After any failure, run it again.`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	verify := cmd.Flags().Bool("verify", false, "only check that FILE is a whole backup")
	// --salvage copies groups that have no majority. It is off because it ends the cluster, and acknowledged writes
	// can be lost. Give it only when status advises it. See journal/83-salvage.md.
	salvage := cmd.Flags().Bool("salvage", false, "end a cluster that has lost majorities, and copy what is left of it; --timeout then defaults to "+salvageTimeout.String())
	var gone []string
	addGoneFlag(cmd, &gone)
	cmd.MarkFlagsMutuallyExclusive("verify", "salvage")
	take := func(ctx context.Context, path string, progress func(done, groups int)) error {
		if !*salvage {
			return backup.Take(ctx, r.adminAt, path, progress)
		}
		if !cmd.Flags().Changed("timeout") {
			r.timeout = salvageTimeout
		}
		return backup.Salvage(ctx, r.adminAt, path, gone, progress)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(gone) > 0 && !*salvage {
			return errors.New("--gone goes only with --salvage")
		}
		if !*verify {
			notes := rate.Sometimes{Interval: 5 * time.Second}
			notes.Do(func() {}) // a short backup needs none
			err := take(cmd.Context(), args[0], func(done, groups int) {
				notes.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d groups copied\n", done, groups) })
			})
			if err != nil {
				return err
			}
		}
		f, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		if r.json {
			return printJSON(cmd.OutOrStdout(), f)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is whole: %d groups of cluster %s, %s, with %s\n",
			args[0], f.Groups, f.Cluster, humanize.IBytes(uint64(f.Bytes)), contentsOf(f.Header))
		printLosses(cmd.OutOrStdout(), f.Header)
		return nil
	}
	root.AddCommand(cmd)
}

// salvageTimeout allows for the waits of a large cluster, and for a survivor that must first read a group from its disk.
const salvageTimeout = 10 * time.Minute

// contentsOf says which writes a backup is sure to have.
func contentsOf(h backup.Header) string {
	if len(h.Ends) > 0 {
		return "what a salvage found"
	}
	return "every write acknowledged before " + h.Began.Format(time.RFC3339)
}

// printLosses says what a salvaged file may lack.
func printLosses(w io.Writer, h backup.Header) {
	var partial, empty []cluster.GroupID
	for _, lost := range h.Lost {
		if lost.Node == "" {
			empty = append(empty, lost.Group)
		} else {
			partial = append(partial, lost.Group)
		}
	}
	if len(partial) > 0 {
		fmt.Fprintf(w, "ACKNOWLEDGED WRITES MAY BE MISSING from %s, which had no majority.\n", placement.GroupNames(partial))
	}
	if len(empty) > 0 {
		fmt.Fprintf(w, "ALL KEYS ARE MISSING from %s, of which no survivor had a copy.\n", placement.GroupNames(empty))
	}
}

// addGoneFlag is for the commands that can lose acknowledged writes.
func addGoneFlag(cmd *cobra.Command, gone *[]string) {
	const usage = "the `names` of all nodes that do not answer, with commas; you vouch that they are stopped, and never start from their folders again"
	cmd.Flags().Func("gone", usage, func(list string) error {
		*gone = append(*gone, strings.Fields(strings.ReplaceAll(list, ",", " "))...)
		return nil
	})
}
