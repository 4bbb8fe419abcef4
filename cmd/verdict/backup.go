package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// exitApart is for a backup that can be restored, but is not of one instant.
const exitApart exitCode = 3

func init() {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a serving cluster to a file",
		Long: `Copy every key and every remembered outcome to a new file, while the cluster serves.
All groups are copied as they were at one instant, with every write that was acknowledged
before the backup began. The command must be able to reach every node's client port.
With - for FILE it writes to standard output, or verifies standard input.

The exit status is 3 if FILE is whole, but its groups are from different instants. Its
restore can then have half-sold carts, and needs --accept-apart. Keep it until another
backup exits with 0.
--verify gives the status with which FILE was made.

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
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, path, out, began := cmd.Context(), args[0], cmd.OutOrStdout(), time.Now()
		progress := groupProgress(cmd, "copied")
		var s backup.Summary
		var err error
		ask := r.askForPieces()
		switch {
		case len(gone) > 0 && !*salvage:
			return errors.New("--gone goes only with --salvage")
		case *salvage && path == "-":
			return errors.New("--salvage needs a file, since a stream cannot be taken back")
		case *salvage:
			if !cmd.Flags().Changed("timeout") {
				r.timeout = salvageTimeout
			}
			err = backup.Salvage(ctx, ask, path, gone, progress)
		case *verify && path == "-":
			s, err = backup.Verify(cmd.InOrStdin())
			if err != nil {
				return fmt.Errorf("the input is not a usable backup: %w", err)
			}
		case *verify:
			s, err = verifyFile(path)
		case path == "-":
			counted := &countingWriter{Writer: out}
			s.Header, err = backup.TakeStream(ctx, ask, counted, progress)
			s.Bytes, out = counted.bytes, cmd.ErrOrStderr()
		default:
			s.Header, err = backup.Take(ctx, ask, path, progress)
		}
		apart := s.Apart
		if err == nil && path != "-" && !*verify {
			s, err = summaryOf(path)
			s.Apart = cmp.Or(apart, s.Apart)
		}
		if err != nil {
			return err
		}
		var status error
		if s.Apart != "" {
			status = exitApart
			defer fmt.Fprintf(cmd.ErrOrStderr(), "verdict: THE GROUPS ARE FROM DIFFERENT INSTANTS, which can tear carts; keep this backup only until you have another (%s)\n", s.Apart)
		} else if !*verify && !*salvage {
			noteBackup(cmd, *r, server.BackedUp{Cluster: s.Cluster, Took: time.Since(began)})
		}
		if r.json {
			s.Cut = nil
			return cmp.Or(printJSON(out, s), status)
		}
		fmt.Fprintf(out, "%s is whole: %d groups of cluster %s, %s, with %s\n",
			path, s.Groups, s.Cluster, humanize.IBytes(uint64(s.Bytes)), contentsOf(s.Header))
		printLosses(out, s.Header)
		return status
	}
	root.AddCommand(cmd)
}

func verifyFile(path string) (backup.Summary, error) {
	f, err := os.Open(path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer f.Close()
	s, err := backup.Verify(f)
	if err != nil {
		return s, fmt.Errorf("%s is not a usable backup: %w", path, err)
	}
	return s, nil
}

// summaryOf checks a new backup's sums, which takes little memory.
func summaryOf(path string) (backup.Summary, error) {
	f, err := backup.Open(path)
	if err != nil {
		return backup.Summary{}, err
	}
	return f.Summary, f.Close()
}

// noteBackup tells the cluster of a whole backup. That needs the placement group, which the backup did not.
func noteBackup(cmd *cobra.Command, r remote, b server.BackedUp) {
	r.timeout = min(r.timeout, 2*time.Second)
	if err := r.admin(cmd.Context(), "backed-up", b, new(struct{})); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "verdict_backup_age_seconds may not count this backup:", err)
	}
}

func groupProgress(cmd *cobra.Command, verb string) backup.Progress {
	notes := newNotes()
	return func(done, groups int) {
		notes.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d groups %s\n", done, groups, verb) })
	}
}

type countingWriter struct {
	io.Writer
	bytes int64
}

func (w *countingWriter) Write(b []byte) (int, error) {
	n, err := w.Writer.Write(b)
	w.bytes += int64(n)
	return n, err
}

// salvageTimeout allows for the waits of a large cluster, and for a survivor that must first read a group from its disk.
const salvageTimeout = 10 * time.Minute

// contentsOf says which writes a backup is sure to have.
func contentsOf(h backup.Header) string {
	if len(h.Ends) > 0 {
		return "what a salvage found"
	}
	return "every write acknowledged before " + h.Began.Format(time.RFC3339Nano)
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
