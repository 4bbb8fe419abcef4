package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

func init() {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the release, and the formats that it reads and speaks",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), map[string]any{
				"version": release(), "go": runtime.Version(),
				"oldest_level": cluster.OldestLevel, "newest_level": cluster.NewestLevel,
				"log_format": wal.Version, "snapshot_format": snapshot.Version, "peer_protocol": transport.Version,
			})
		}
		fmt.Fprintf(cmd.OutOrStdout(), "verdict %s, built with %s\nlevels %d to %d; log format %d, snapshot format %d, peer protocol %d\n",
			release(), runtime.Version(), cluster.OldestLevel, cluster.NewestLevel, wal.Version, snapshot.Version, transport.Version)
		return nil
	}
	root.Version = release()
	root.AddCommand(cmd)
}

// stamp is set by deploy/release.
var stamp string

// release returns the stamp, or else the tag or commit that the go command built from.
func release() string {
	if stamp != "" {
		return stamp
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}
