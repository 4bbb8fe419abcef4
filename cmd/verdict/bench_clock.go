package main

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

func newBenchClock() *cobra.Command {
	return &cobra.Command{
		Use:   "clock ADDRESS",
		Short: "Be the common clock of a sale's parts on several machines",
		Long: `Be the common clock of a sale's parts on several machines, until interrupted.

A part with --clock asks for the time over UDP ten times a second, and keeps the
answers in its history. 'verdict check' corrects the history by them, and allows
only for the error that is left: about half a round trip. Histories that are
checked together must have followed the same process.`,
		Example: "  verdict bench clock 0.0.0.0:7300",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			conn, err := net.ListenPacket("udp", args[0])
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { conn.Close() })
			if err := history.ServeClock(conn); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
}
