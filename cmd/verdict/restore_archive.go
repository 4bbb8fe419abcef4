package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// A restoreChoice holds the flags that say what may be restored.
type restoreChoice struct {
	until       time.Time
	besideOld   bool
	acceptApart bool
}

func addRestoreFlags(cmd *cobra.Command) *restoreChoice {
	c := new(restoreChoice)
	cmd.Flags().Func("until", "restore an archive to its last cut by this `time`, such as 2030-05-01T10:00:00Z", func(text string) (err error) {
		c.until, err = time.Parse(time.RFC3339, text)
		if err != nil || c.until.IsZero() {
			return errors.New("give a date, a time and a zone, such as 2030-05-01T10:00:00Z or 2030-05-01T12:00:00+02:00")
		}
		return nil
	})
	// --beside-old restores without stopping the sale. It is off because two clusters can sell one seat, and execute one ID.
	// Give it for a drill. See journal/245-a-continuous-backup.md.
	cmd.Flags().BoolVar(&c.besideOld, "beside-old", false, "restore though the old cluster still answers, or may; no gateway may then use the new one")
	// --accept-apart restores a backup that is not of one instant. It is off because that can tear carts.
	// Give it if there is no better backup. See journal/450-an-archive-that-says-when-it-fails.md.
	cmd.Flags().BoolVar(&c.acceptApart, "accept-apart", false, "restore a backup that exited with 3, though its groups are from different instants")
	return c
}

// choose finds the cut. It says where an archive ends, since only the operator can know whether it should go further.
func (c *restoreChoice) choose(ctx context.Context, place string, notes io.Writer) (*archiver.Point, error) {
	store, err := archiver.OpenStore(place)
	if err != nil {
		return nil, err
	}
	point, err := archiver.Choose(ctx, store, c.until)
	if err == nil && c.until.IsZero() {
		fmt.Fprintf(notes, "verdict: the archive ends at %s, %v ago. Any later writes are not restored; if the cluster took some, look for newer files\n",
			archiver.FormatTime(point.Asked.UnixMilli()), max(time.Since(point.Asked), 0).Round(time.Second))
	}
	return point, err
}

// replay returns the chosen cut as a backup.
func (c *restoreChoice) replay(ctx context.Context, r remote, place string, notes io.Writer) (io.ReadCloser, error) {
	point, err := c.choose(ctx, place, notes)
	if err != nil {
		return nil, err
	}
	if err := c.accept(ctx, r, backup.Header{Cluster: point.Cluster, Addrs: point.Addrs}); err != nil { // before the replay, which may take long
		return nil, err
	}
	replayed, err := point.Replay(ctx)
	if err != nil {
		return nil, err
	}
	warnOfReplay(notes, replayed)
	return replayed.Backup(), nil
}

func warnOfReplay(notes io.Writer, replayed *archiver.Replayed) {
	if replayed.Warning != "" {
		fmt.Fprintln(notes, "verdict:", replayed.Warning)
	}
}

// accept fails if the backup with this header may not found a cluster. A salvage has ended its cluster, whatever still answers.
func (c *restoreChoice) accept(ctx context.Context, r remote, h backup.Header) error {
	if err := c.checkInstant(h); err != nil || c.besideOld || len(h.Ends) > 0 {
		return err
	}
	probes, ctx := errgroup.WithContext(ctx)
	for _, addr := range h.Addrs {
		probes.Go(func() error { return r.checkStopped(ctx, h.Cluster, addr) })
	}
	return probes.Wait()
}

func (c *restoreChoice) checkInstant(h backup.Header) error {
	if h.Apart != "" && !c.acceptApart {
		return fmt.Errorf("the backup's groups are from different instants, which can tear carts (%s); use another, or give --accept-apart", h.Apart)
	}
	return nil
}

// checkStopped fails if something takes a connection at addr, and does not show that it is outside the named cluster.
func (r remote) checkStopped(ctx context.Context, cluster, addr string) error {
	conn, err := (&net.Dialer{Timeout: 2 * advertisedTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil
	}
	conn.Close()
	r.addrs, r.cluster, r.timeout = []string{addr}, "", min(r.timeout, 10*time.Second)
	found, err := r.findCluster(ctx)
	if err != nil { // only this verb tells an empty node from a member that is starting
		var status server.Status
		err = r.admin(ctx, "status", nil, &status)
		found = status.Cluster
	}
	switch {
	case found == cluster:
		return fmt.Errorf("its cluster %s still answers at %s; stop all of its nodes, or see --beside-old", cluster, addr)
	case err != nil && !strings.Contains(err.Error(), "this node belongs to no cluster yet"):
		return fmt.Errorf("something still answers at %s, where its cluster %s had a node, and does not say who it is (%v); stop all of the old nodes, or see --beside-old", addr, cluster, err)
	}
	return nil
}
