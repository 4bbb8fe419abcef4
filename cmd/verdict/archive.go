package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "archive PLACE",
		Short: "Back a cluster up continuously",
		Long: `Copy a serving cluster to a folder or to s3://BUCKET/PREFIX, and then store every write
until stopped. Each second it marks a cut: an instant to which 'verdict restore PLACE'
can return all groups. Run again, it goes on where it stopped. Of two archivers for
one PLACE, one stands by. With --json, it prints each cut once that is stored.
It exits with 1 if the cluster or the store goes on refusing it.

A bucket needs $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, and may need
$AWS_REGION and $AWS_ENDPOINT_URL.`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	var cfg archiver.Config
	f := cmd.Flags()
	f.DurationVar(&cfg.Every, "every", time.Second, "time between cuts")
	f.DurationVar(&cfg.BaseEvery, "base-every", 6*time.Hour, "time between full copies; a restore replays the writes since the last")
	f.DurationVar(&cfg.Keep, "keep", 48*time.Hour, "how far back a restore must be able to go; files that only earlier times need are removed")
	verify := f.Bool("verify", false, "only check every file, and replay to the last cut; this needs no cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if cfg.Every < 10*time.Millisecond || cfg.BaseEvery < cfg.Every || cfg.Keep < cfg.Every {
			return errors.New("--every must be at least 10ms, and --base-every and --keep at least as long")
		}
		cfg.Store, err = archiver.OpenStore(args[0])
		if err != nil {
			return err
		}
		if *verify {
			return verifyArchive(cmd, cfg.Store, args[0], r.json)
		}
		if folder, ok := cfg.Store.(archiver.Folder); ok {
			if err := folder.Prepare(); err != nil {
				return err
			}
		}
		cfg.Ask, cfg.Logger = r.askForArchive(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		if r.json {
			cfg.Stored = func(cut archive.Cut) { printJSON(cmd.OutOrStdout(), cut) }
		}
		return archiver.Run(cmd.Context(), cfg)
	}
	root.AddCommand(cmd)
}

func verifyArchive(cmd *cobra.Command, store archiver.Store, place string, asJSON bool) error {
	oldest, err := archiver.Check(cmd.Context(), store)
	if err != nil {
		return fmt.Errorf("%s is not whole: %w", place, err)
	}
	began := time.Now()
	last, err := archiver.Replay(cmd.Context(), store, time.Time{})
	if err != nil {
		return fmt.Errorf("%s cannot be restored: %w", place, err)
	}
	warnOfReplay(cmd.ErrOrStderr(), last)
	took := time.Since(began)
	if asJSON {
		return printJSON(cmd.OutOrStdout(), map[string]any{
			"cluster": last.Header.Cluster, "oldest": oldest, "last": last.Cut, "replayed_writes": last.Writes, "replay_ns": took,
		})
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is whole: cluster %s, with cuts from %s to %s; the last took %d writes and %v to replay\n", place, last.Header.Cluster,
		archiver.FormatTime(oldest.Found), archiver.FormatTime(last.Cut.Found), last.Writes, took.Round(time.Millisecond))
	return nil
}

// askForArchive is askForPieces, but keeps a connection to each node for reading entries.
func (r remote) askForArchive() backup.Ask {
	var idle sync.Map // connections, by address
	other := r.askForPieces()
	return func(ctx context.Context, addr, verb string, arg, reply any) error {
		if verb != "archive-read" || addr == "" {
			return other(ctx, addr, verb, arg, reply)
		}
		reader := r
		reader.kept, reader.connectTimeout = new(engine.AdminConn), advertisedTimeout
		if conn, ok := idle.LoadAndDelete(addr); ok {
			reader.kept = conn.(*engine.AdminConn)
		}
		err := reader.adminAt(ctx, addr, verb, arg, reply)
		if _, spare := idle.LoadOrStore(addr, reader.kept); spare {
			reader.kept.Close()
		}
		return err
	}
}
