package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/syntax"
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
		key, id, err := parseKeyAndID(args)
		if err != nil {
			return err
		}
		return r.decide(cmd, key, func(c *client.Client) client.Outcome {
			return c.Cancel(cmd.Context(), key, id)
		})
	}
	root.AddCommand(cmd)
}

// parseKeyAndID returns the key as it is stored, if the ID is from a proxy with --tag.
func parseKeyAndID(args []string) (key string, id client.ID, err error) {
	word, prefix := syntax.CutPrefixOfID([]byte(args[1]))
	id, err = client.ParseID(string(word))
	return string(prefix) + strings.TrimPrefix(args[0], string(prefix)), id, err
}
