package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/faultbench"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func newBenchImpact() *cobra.Command {
	var setup impact.Setup
	var out string
	cmd := &cobra.Command{
		Use:   "impact FAULTS RESULT...",
		Short: "Print the lines of 'bench faults' for a sale and faults that were run by other means",
		Long: `Print the lines of 'bench faults' for a sale and faults that were run by other means,
such as on several machines.

Each RESULT is the output of one part of 'verdict bench --until-served --json'. The
time before the first fault is what is usual. FAULTS has a JSON object for each fault:

  {"kind": "freeze", "start": "2030-01-01T12:00:10.25Z", "end": "2030-01-01T12:00:12.25Z"}

The kinds are those of 'bench faults'. "end" is when the fault was undone, or when
the moves began. Kinds that catch up also need "caught_up", and are measured from
"end" until then, or until "settled" if that is given. "elections" is optional.`,
		Example: "  verdict bench impact --round-trip 1ms faults.jsonl 1.json 2.json",
		Args:    cobra.MinimumNArgs(2),
	}
	f := cmd.Flags()
	f.DurationVar(&setup.RoundTrip, "round-trip", 0, "between the machines; three are added to each limit")
	f.DurationVar(&setup.ElectionTimeout, "election-timeout", local.DefaultElectionTimeout, "the cluster's, for the kind overload")
	f.Float64Var(&setup.Capacity, "capacity", 0, "operations a second, for the kind overload")
	f.IntVar(&setup.Groups, "groups", 64, "the cluster's, for the kind quiet")
	f.StringVar(&out, "out", "", "write JSON, with every fault and a timeline, to this `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		faults, err := readFaults(args[0])
		if err != nil {
			return err
		}
		result, err := mergeResults(args[1:])
		if err != nil {
			return err
		}
		sale, err := impact.NewSale(result, faults, setup)
		if err != nil {
			return err
		}
		rows, err := measureKinds(sale, faults)
		if err != nil {
			return err
		}
		return errors.Join(reportRows(cmd.OutOrStdout(), rows, out), result.Err())
	}
	return cmd
}

func readFaults(path string) (faults []impact.Fault, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for {
		var f impact.Fault
		if err := decoder.Decode(&f); err == io.EOF {
			return faults, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, fault %d: %w", path, len(faults)+1, err)
		}
		faults = append(faults, f)
	}
}

// measureKinds returns a row for each kind, in the order in which they first appear.
func measureKinds(sale *impact.Sale, faults []impact.Fault) (rows []*impact.Row, err error) {
	for len(faults) > 0 {
		kind := faults[0].Kind
		class, err := faultbench.ClassOf(kind)
		if err != nil {
			return nil, err
		}
		if class == impact.Overload && sale.Capacity == 0 {
			return nil, errors.New("the kind overload needs --capacity")
		}
		ofKind := slices.DeleteFunc(slices.Clone(faults), func(f impact.Fault) bool { return f.Kind != kind })
		rows = append(rows, sale.Measure(class, ofKind))
		faults = slices.DeleteFunc(slices.Clone(faults), func(f impact.Fault) bool { return f.Kind == kind })
	}
	return rows, nil
}
