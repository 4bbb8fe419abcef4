package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/accept"
)

func init() {
	cmd := &cobra.Command{
		Use:   "accept PLAN",
		Short: "Test a fleet of machines with a sale and its faults",
		Long: `Test a fleet of machines with a sale and its faults.

Run the same command on every machine; only --self differs. Each follows the plan's
timetable by its own clock. A run measures the machines with a bare probe, founds a
cluster of its own, sells seats, inflicts faults, checks every answer, and deletes
its data. Then copy each machine's --out into one folder, for 'accept report'.

PLAN is sale, power, capacity, compare, fleet, or a file like those that
'accept plan' prints. Faults that drop packets need root and nft. For a plan with
TLS, make a folder like this, and give every machine a copy:

  verdict certs --dir secrets node=HOST,HOST,...
  verdict user admin admin --users secrets/users --secret-file secrets/admin.secret`,
		Example: `  verdict accept capacity --start 1893499200 --servers a,b,c,d,e --generators x,y,z --self a
  verdict accept report all-out`,
		Args: cobra.ExactArgs(1),
	}
	var m accept.Machine
	f := cmd.Flags()
	f.SortFlags = false
	start := f.Int64("start", 0, "when the first run starts, in Unix `seconds`")
	f.StringSliceVar(&m.Servers, "servers", nil, "the servers' `hosts`, with commas")
	f.StringSliceVar(&m.Zones, "zones", nil, "`zones`, which are dealt to the servers in turn")
	f.StringSliceVar(&m.Generators, "generators", nil, "the `hosts` that send the load")
	f.StringVar(&m.Operator, "operator", "", "the `host` that founds clusters, moves replicas and takes backups (default: the first generator)")
	f.StringVar(&m.Self, "self", "", "this machine's `host`, as it is given above")
	f.IntVar(&m.Port, "port", 7700, "the first port; each run takes four")
	f.StringVar(&m.Data, "data", "verdict-data", "`folder` in which each run makes, and then deletes, a folder for its node")
	f.StringVar(&m.Snapshots, "snapshots", "", "such a `folder` on another volume, for the node's snapshots")
	f.StringVar(&m.Out, "out", "out", "`folder` for the records")
	f.StringVar(&m.Secrets, "secrets", "secrets", "`folder` of certificates and users, for runs with TLS")
	binaries := f.StringSlice("binary", nil, "another build that the plan names, as `LABEL=PATH`")
	timetable := f.Bool("timetable", false, "only print when the runs and faults are due")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := m.Check(); err != nil {
			return err
		}
		if *start <= 0 {
			return errors.New("give every machine the same --start, such as $(($(date +%s) + 30))")
		}
		text, err := accept.PlanText(args[0])
		if err != nil {
			return err
		}
		plan, err := accept.ParsePlan(text, &m.Fleet, time.Unix(*start, 0))
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if *timetable {
			printTimetable(cmd.OutOrStdout(), plan)
			return nil
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		m.Operator, m.Binaries, m.Progress = cmp.Or(m.Operator, m.Generators[0]), map[string]string{"": self}, cmd.ErrOrStderr()
		for _, binary := range *binaries {
			label, path, _ := strings.Cut(binary, "=")
			m.Binaries[label] = path
		}
		return m.Follow(cmd.Context(), plan)
	}
	cmd.AddCommand(newAcceptPlan(), newAcceptReport())
	root.AddCommand(cmd)
}

func printTimetable(w io.Writer, plan *accept.Plan) {
	for _, r := range plan.Runs {
		fmt.Fprintf(w, "%d to %d: %s\n", r.Start.Unix(), r.End().Unix(), r.Name)
		for _, f := range r.Faults {
			fmt.Fprintf(w, "  %d to %d: %s\n", r.At(f.At).Unix(), r.At(f.At+f.For).Unix(), f.Kind)
		}
	}
}

func newAcceptPlan() *cobra.Command {
	return &cobra.Command{
		Use:   "plan sale|power|capacity|compare|fleet",
		Short: "Print a built-in plan, to read or to adapt",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			text, err := accept.PlanText(args[0])
			if err == nil {
				_, err = cmd.OutOrStdout().Write(text)
			}
			return err
		},
	}
}

func newAcceptReport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report FOLDER",
		Short: "Merge the machines' records, check the history, and judge each bar",
		Long:  "Merge the machines' records, which may be anywhere under FOLDER, check the history,\nand judge each bar. It exits with 1 if one was missed.",
		Args:  cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a JSON object for each run")
	details := cmd.Flags().Bool("details", false, "show each machine and each second")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		reports, err := accept.Reports(args[0])
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", " ")
		for _, r := range reports {
			if !*details {
				r.Timeline = nil
			}
			if !*asJSON {
				r.Print(cmd.OutOrStdout(), *details)
			} else if err := out.Encode(r); err != nil {
				return err
			}
			if !r.Passed() {
				err = exitCode(1)
			}
		}
		return err
	}
	return cmd
}
