package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a serving cluster to a file",
		Long: `Copy every key and every remembered outcome to a new file, while the cluster serves.
Each group is copied as it was at one instant, with every write that was acknowledged
before the backup began. The command must be able to reach every node's client port.`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	verify := cmd.Flags().Bool("verify", false, "only check that FILE is a whole backup")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*verify {
			notes := rate.Sometimes{Interval: 5 * time.Second}
			notes.Do(func() {}) // a short backup needs none
			err := backup.Take(cmd.Context(), r.adminAt, args[0], func(done, groups int) {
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
		fmt.Fprintf(cmd.OutOrStdout(), "%s is whole: %d groups of cluster %s, %s, with every write acknowledged before %s\n",
			args[0], f.Groups, f.Cluster, humanize.IBytes(uint64(f.Bytes)), f.Began.Format(time.RFC3339))
		return nil
	}
	root.AddCommand(cmd)
}

// addGoneFlag is for the commands that can lose acknowledged writes.
func addGoneFlag(cmd *cobra.Command, gone *[]string) {
	const usage = "the `names` of all nodes that do not answer, with commas; you vouch that they are stopped, and never start from their folders again"
	cmd.Flags().Func("gone", usage, func(list string) error {
		*gone = append(*gone, strings.Fields(strings.ReplaceAll(list, ",", " "))...)
		return nil
	})
}
