package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

func init() {
	var (
		options      check.Options
		expect, skip []string
		asJSON, dump bool
		match        string
	)
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Judge a recorded history against Verdict's promises",
		Long: fmt.Sprintf(`Check judges what clients sent and got back, as recorded by chaos or bench.
Give it the files of all the recorders of one run. It exits with 1 if a promise
was broken, a search was undecided, or an expected check saw no relevant case.

Bench does not know what was done to the cluster. For prompt and cut-off-only,
add a file of JSON that says so. Times are Unix nanoseconds, by the common clock
if there was one, and prompt_library holds bench's Go client to the promise:

  {"election_timeout": 200000000, "nodes": ["n1", "n2", "n3"], "prompt_library": true,
   "faults": [{"kind": "down", "node": "n2", "start": 1893499230000000000}]}

A node that is down counts so until "end", when it has rejoined. For cut-off-only
it counts so only until "restarted", if that is given: when its process answered again.

Keys do not age while every machine of their group is off. For expiry, give such times
in the same file: {"unwitnessed": [{"start": 1893499240000000000, "end": 1893499300000000000}]}

The checks are %v.`, check.All()),
		Example: `  verdict check run/history --expect not-applied,expiry
  verdict check run/history --dump --match '{show7}' | sort
  verdict check part1 part2 faults.json --expect prompt`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			if dump {
				return history.Dump(cmd.OutOrStdout(), paths, match)
			}
			options.Expect, err = namedChecks(expect)
			if err != nil {
				return err
			}
			options.Skip, err = namedChecks(skip)
			if err != nil {
				return err
			}
			report, err := check.Files(paths, options)
			if err != nil {
				return err
			}
			if !asJSON {
				fmt.Fprint(cmd.OutOrStdout(), report)
			} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(report); err != nil {
				return err
			}
			return report.Err()
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&expect, "expect", nil, "checks that must see a relevant case, or all")
	f.StringSliceVar(&skip, "skip", nil, "checks to leave out")
	f.Float64Var(&options.Share, "share", 0.1, "share of keys for Porcupine's second opinion, besides the hottest")
	f.IntVar(&options.Budget, "budget", check.DefaultBudget, "steps that one Porcupine search may take")
	f.DurationVar(&options.Early, "early", check.DefaultEarly, "how early a key may expire")
	f.DurationVar(&options.Late, "late", check.DefaultLate, "how late a key may expire")
	f.BoolVar(&asJSON, "json", false, "print the report as JSON")
	f.BoolVar(&dump, "dump", false, "print the history instead of judging it")
	f.StringVar(&match, "match", "", "with --dump, only lines that contain this")
	root.AddCommand(cmd)
}

func namedChecks(names []string) ([]check.Check, error) {
	if slices.Contains(names, "all") {
		return check.All(), nil
	}
	checks := make([]check.Check, len(names))
	for i, name := range names {
		if err := checks[i].UnmarshalText([]byte(name)); err != nil {
			return nil, err
		}
	}
	return checks, nil
}
