package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/network/auth"
)

func init() {
	cmd := &cobra.Command{
		Use:   "user NAME reader|writer|admin",
		Short: "Make a user's secret, and add its digest to a users file",
		Long: `Make a user's secret, and add its digest to a users file.

Give every node the users file (serve --users), which it reads when it changes. Give
the secret to the user alone. A name may have several secrets; to revoke one,
delete its line.`,
		Example: "  verdict user gateway writer\n  verdict user ops admin",
		Args:    cobra.ExactArgs(2),
	}
	users := cmd.Flags().String("users", "users", "the users `file`, made if need be")
	secretFile := cmd.Flags().String("secret-file", "", "a new `file` for the secret (default NAME.secret)")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		role, err := auth.ParseRole(args[1])
		if err != nil {
			return err
		}
		name, path := args[0], cmp.Or(*secretFile, args[0]+".secret")
		if err := auth.AddUser(*users, name, role, path); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "added to %s; connect with --user %s --secret-file %s\n", *users, name, path)
		return nil
	}
	root.AddCommand(cmd)
}
