package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "cancel KEY ID",
		Short: "Decide a write for good, by its request ID",
		Long: `Decide a write for good: committed if it had taken effect, and otherwise
not-applied, after which the ID can never be used. KEY is any key of the write.

` + exitHelp,
		Args: cobra.ExactArgs(2),
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := client.ParseID(args[1])
		if err != nil {
			return err
		}
		return r.decide(cmd, args[0], func(c *client.Client) client.Outcome {
			return c.Cancel(cmd.Context(), args[0], id)
		})
	}
	root.AddCommand(cmd)
}
