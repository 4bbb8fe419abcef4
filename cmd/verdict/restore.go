package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Found a new cluster from a backup",
		Long: `Found a new cluster from a backup, on any number of running, empty nodes, in place of
'verdict init'. It has as many groups as the old one. A damaged backup is refused
before anything is sent. A setting that neither this command nor the nodes' flags give
is taken from the backup.

Stop the old cluster first. Writes made after the backup are lost, and their request
IDs get EXPIRED. So do new IDs for about a minute, since they look just the same.

If the file was salvaged, the new cluster succeeds the old one: an old node that dials
a new one stops for good. The restore of an ordinary backup stops nothing.`,
		Example: "  verdict restore sale.backup --addr 10.0.0.1:7400 --nodes 10.0.0.1:7500,10.0.0.2:7500,10.0.0.3:7500",
		Args:    cobra.ExactArgs(1),
	}
	r := newSlowRemote(cmd, time.Hour)
	var req server.InitRequest
	addFoundingFlags(cmd, &req)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		req.Settings = chosenSettings(cmd.Flags())
		c, err := f.Restore(cmd.Context(), r.adminAt, req)
		if err != nil {
			return err
		}
		fence := c.IDsExpiredUntil()
		if r.json {
			return printJSON(cmd.OutOrStdout(), map[string]any{"backup": f, "map": c.Map, "ids_expired_until": fence})
		}
		printFounded(cmd.OutOrStdout(), c.Map)
		fmt.Fprintf(cmd.OutOrStdout(), "It has %s.\n", contentsOf(f.Header))
		printLosses(cmd.OutOrStdout(), f.Header)
		printExpiredUntil(cmd.OutOrStdout(), fence)
		return nil
	}
	root.AddCommand(cmd)
}
