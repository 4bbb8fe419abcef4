package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "restore FILE|PLACE",
		Short: "Found a new cluster from a backup or an archive",
		Long: `Found a new cluster from a backup, on any number of running, empty nodes, in place of
'verdict init'. It has as many groups as the old one, or --groups. A damaged backup is refused
before anything is sent. A setting that neither this command nor the nodes' flags give
is taken from the backup. With - for FILE it reads standard input; damage is then found
on the way, but still before any node has written anything.

Given an archive's folder or s3://BUCKET/PREFIX, it restores the last cut, or the last
that was found by --until. It refuses a cut that is far short of that time, and says how
to name it. It needs memory for one copy of all the data.

Stop the old cluster first: a restore refuses while one of its nodes may be answering.
Writes made after the backup are lost, and their request IDs get EXPIRED.
So do new IDs for a minute, or the backup's id-lead, since they look the same.

With another number of groups, keys keep their versions and the time that they had
left, but no outcome is kept: every request ID of the old cluster gets EXPIRED.

If the file was salvaged, the new cluster succeeds the old one: an old node that dials
a new one stops for good. The restore of an ordinary backup stops nothing.`,
		Example: `  verdict restore sale.backup --addr 10.0.0.1:7400 --nodes 10.0.0.1:7500,10.0.0.2:7500,10.0.0.3:7500
  verdict restore sale.archive --until 2030-05-01T10:00:00Z --tag 'gig42:*' >gig42.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	r := newSlowRemote(cmd, time.Hour)
	var req server.InitRequest
	addFoundingFlags(cmd, &req)
	cmd.Flags().IntVar(&req.Groups, "groups", 0, "consensus groups (default: as in the backup)")
	choice := addRestoreFlags(cmd)
	tags := cmd.Flags().StringArray("tag", nil, "found nothing, but print the keys whose tag matches this `pattern`, for 'verdict load'; may be repeated")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(*tags) > 0 {
			return writeOutTags(cmd, args[0], choice, *tags)
		}
		req.Settings = chosenSettings(cmd.Flags())
		f, c, err := restoreFrom(cmd, r, args[0], choice, req)
		if err != nil {
			return err
		}
		fence := c.IDsExpiredUntil()
		if r.json {
			err = printJSON(cmd.OutOrStdout(), map[string]any{"backup": f, "map": c.Map, "ids_expired_until": fence})
		} else {
			printFounded(cmd.OutOrStdout(), c.Map)
			fmt.Fprintf(cmd.OutOrStdout(), "It has %s.\n", contentsOf(f.Header))
			printLosses(cmd.OutOrStdout(), f.Header)
			printExpiredUntil(cmd.OutOrStdout(), fence)
		}
		const loading = 5 * time.Minute // of the nodes' groups
		return errors.Join(err, r.repairCartsAfter(cmd, min(r.timeout, loading), c.Map.Cluster, len(c.Map.Groups)))
	}
	root.AddCommand(cmd)
}

func restoreFrom(cmd *cobra.Command, r *remote, path string, choice *restoreChoice, req server.InitRequest) (backup.Summary, *server.FoundingPlan, error) {
	progress := groupProgress(cmd, "sent")
	accept := func(h backup.Header) error { return choice.accept(cmd.Context(), *r, h) }
	if archiver.IsArchive(path) {
		state, err := choice.replay(cmd.Context(), *r, path, cmd.ErrOrStderr())
		if err != nil {
			return backup.Summary{}, nil, fmt.Errorf("%s cannot be restored: %w", path, err)
		}
		defer state.Close()
		return backup.RestoreStream(cmd.Context(), r.adminAt, state, req, accept, progress)
	}
	if !choice.until.IsZero() {
		return backup.Summary{}, nil, fmt.Errorf("--until needs an archive, and %s is not a folder or a bucket", path)
	}
	if path == "-" {
		return backup.RestoreStream(cmd.Context(), r.adminAt, cmd.InOrStdin(), req, accept, progress)
	}
	f, err := backup.Open(path)
	if err != nil {
		return backup.Summary{}, nil, err
	}
	defer f.Close()
	if err := accept(f.Header); err != nil {
		return f.Summary, nil, fmt.Errorf("%s cannot be restored: %w", path, err)
	}
	c, err := f.Restore(cmd.Context(), r.adminAt, req, progress)
	return f.Summary, c, err
}
