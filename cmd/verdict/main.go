// Command verdict runs, uses and tests a Verdict cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Each subcommand adds itself to root from a file of its own.
var root = &cobra.Command{
	Use:           "verdict",
	Short:         "A replicated key-value store that tells every write its fate",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// An exitCode is the error of a command that has already said what happened.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	makeFlagsStrict(root)
	for _, name := range unknownVariables(root, os.Environ()) {
		fmt.Fprintf(os.Stderr, "verdict: ignoring the variable %q, which names no flag; check its spelling\n", name)
	}
	err := root.ExecuteContext(ctx)
	if code, ok := errors.AsType[exitCode](err); ok {
		os.Exit(int(code))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "verdict:", err)
		os.Exit(1)
	}
}
