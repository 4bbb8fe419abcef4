package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
)

func init() {
	cmd := &cobra.Command{
		Use:     "del KEY",
		Short:   "Delete a key, and print the write's outcome",
		Long:    "Delete a key, and print the write's outcome.\n\n" + exitHelp,
		Example: "  verdict del {gig}:A1 --ifeq ann    # release a seat",
		Args:    cobra.ExactArgs(1),
	}
	w := newWriter(cmd)
	ifeq := cmd.Flags().String("ifeq", "", "only if the key has this `value`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		write := new(client.Command).Del([]byte(args[0]))
		if cmd.Flags().Changed("ifeq") {
			write.Release([]byte(args[0]), []byte(*ifeq))
		}
		return w.run(cmd, args[0], write)
	}
	root.AddCommand(cmd)
}
