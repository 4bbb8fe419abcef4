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
		sum, err := mergeResults(paths)
		if err != nil {
			return err
		}
		if err := reportSale(cmd.OutOrStdout(), sum, *asJSON); err != nil {
			return err
		}
		return noteUnserved(cmd.ErrOrStderr(), sum.Total.Counts)
	}
	return cmd
}

// mergeResults reads the results of the parts of one sale, and combines them.
func mergeResults(paths []string) (*load.Result, error) {
	parts := make([]*load.Result, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parts[i] = new(load.Result)
		if err := json.Unmarshal(text, parts[i]); err != nil {
			return nil, fmt.Errorf("%s is not the output of 'verdict bench --json': %w", path, err)
		}
	}
	return load.Merge(parts...)
}
