package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "fate KEY ID",
		Short: "Ask what became of a write, without writing anything",
		Long: `Ask what became of a write, without writing anything. KEY is any key of the write.

With --term, the term that fenced the write, the answer is committed or not-applied
once that term is over, and until then committed or open. Without it, the answer
is committed, not-applied if the ID was cancelled, or else open.

` + exitHelp + " Open counts as unknown.",
		Args: cobra.ExactArgs(2),
	}
	r := newRemote(cmd)
	term := cmd.Flags().Uint64("term", 0, "the latest term to which an attempt was fenced")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, id, err := parseKeyAndID(args)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("term") && *term == 0 {
			return errors.New("--term is 0, but terms count from 1; leave it out if the write was not fenced")
		}
		return r.decide(cmd, key, func(c *client.Client) client.Outcome {
			return c.Fate(cmd.Context(), key, id, *term)
		})
	}
	root.AddCommand(cmd)
}
