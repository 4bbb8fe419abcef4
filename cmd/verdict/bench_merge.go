package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

func newBenchMerge() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON results of the parts of one sale",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		parts := make([]*load.Result, len(paths))
		for i, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			parts[i] = new(load.Result)
			if err := json.Unmarshal(text, parts[i]); err != nil {
				return fmt.Errorf("%s is not the output of 'verdict bench --json': %w", path, err)
			}
		}
		sum, err := load.Merge(parts...)
		if err != nil {
			return err
		}
		return reportSale(cmd.OutOrStdout(), sum, *asJSON)
	}
	return cmd
}
