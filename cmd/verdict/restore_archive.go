package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/server/archiver"
)

// An archiveChoice holds the flags of restore that only an archive has.
type archiveChoice struct {
	until     time.Time
	besideOld bool
}

func addArchiveFlags(cmd *cobra.Command) *archiveChoice {
	c := new(archiveChoice)
	cmd.Flags().Func("until", "restore an archive to its last cut by this `time`, such as 2030-05-01T10:00:00Z", func(text string) (err error) {
		c.until, err = time.Parse(time.RFC3339, text)
		if err != nil || c.until.IsZero() {
			return errors.New("give a date, a time and a zone, such as 2030-05-01T10:00:00Z or 2030-05-01T12:00:00+02:00")
		}
		return nil
	})
	// --beside-old restores without stopping the sale. It is off because two clusters can sell one seat, and execute one ID.
	// Give it for a drill. See journal/245-a-continuous-backup.md.
	cmd.Flags().BoolVar(&c.besideOld, "beside-old", false, "restore an archive though its cluster still answers; no gateway may then use the new one")
	return c
}

// replay returns the chosen cut as a backup.
func (c *archiveChoice) replay(ctx context.Context, r remote, place string) (io.ReadCloser, error) {
	store, err := archiver.OpenStore(place)
	if err != nil {
		return nil, err
	}
	point, err := archiver.Choose(ctx, store, c.until)
	if err != nil {
		return nil, err
	}
	if !c.besideOld {
		if err := r.checkStopped(ctx, point.Cluster, point.Addrs); err != nil {
			return nil, err
		}
	}
	replayed, err := point.Replay(ctx)
	if err != nil {
		return nil, err
	}
	return replayed.Backup(), nil
}

// checkStopped fails if a node at one of addrs says that it is in the named cluster.
func (r remote) checkStopped(ctx context.Context, cluster string, addrs []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*advertisedTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, addr := range addrs {
		one := r
		one.addrs, one.cluster = []string{addr}, ""
		probes.Go(func() error {
			if found, _ := one.findCluster(ctx); found == cluster {
				return fmt.Errorf("its cluster %s still answers at %s; stop all of its nodes, or see --beside-old", cluster, addr)
			}
			return nil
		})
	}
	return probes.Wait()
}
