package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "config [set NAME VALUE]",
		Short: "Show or change the cluster's settings",
		Long: `Show the settings that all nodes share, or change one while the cluster serves.

A change needs the placement group. The command returns once every node that answers
has the new value; the others get it when they are back. A new retention must also be
in force in every group: a longer one is at once, a shorter one after ten seconds.

A shorter election-timeout is refused if it is under four round trips of any link within
a group. If the timeout is too short already, see --min-election-timeout of 'verdict serve'.

'set replicas N' grows or shrinks every group, and follows the moves as 'rebalance' does.
The number must be at least 3, before and after.`,
		Example: "  verdict config\n  verdict config set retention 15m\n  verdict config set replicas 5",
	}
	r := newSlowRemote(cmd, 2*time.Minute)
	crowdZones := cmd.Flags().Bool("crowd-zones", false, "set replicas even if one zone then has half of a group's replicas")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 3 && args[0] == "set" && args[1] == "replicas" {
			return setReplicas(cmd, r, args[2], *crowdZones)
		}
		req, err := parseConfigArgs(args)
		if err != nil {
			return err
		}
		var settings server.Configuration
		if err := r.admin(cmd.Context(), "config", req, &settings); err != nil {
			return err
		}
		if r.json {
			return printJSON(cmd.OutOrStdout(), settings)
		}
		printSettings(cmd.OutOrStdout(), settings)
		return nil
	}
	root.AddCommand(cmd)
}

func setReplicas(cmd *cobra.Command, r *remote, value string, crowdZones bool) error {
	replicas, err := strconv.Atoi(value)
	if err != nil {
		return fmt.Errorf("replicas %q: give a whole number such as 5", value)
	}
	o := orderer{remote: r, Order: server.Order{Replicas: replicas, CrowdZones: crowdZones}}
	return o.send(cmd, "resize")
}

func parseConfigArgs(args []string) (req server.ConfigRequest, err error) {
	if len(args) == 0 {
		return req, nil
	}
	if len(args) != 3 || args[0] != "set" {
		return req, fmt.Errorf("unexpected arguments %q; give none, or 'set NAME VALUE'", strings.Join(args, " "))
	}
	if _, err := cluster.SettingNamed(args[1]); err != nil {
		return req, fmt.Errorf("%w, replicas", err)
	}
	if err := checkSeparators(args[2]); err != nil {
		return req, fmt.Errorf("%s %q: %w", args[1], args[2], err)
	}
	value, err := time.ParseDuration(args[2])
	if err != nil {
		return req, fmt.Errorf("%s %q: give a duration such as 500ms or 15m", args[1], args[2])
	}
	req.Set = cluster.Choices{args[1]: value}
	return req, nil
}

func printSettings(w io.Writer, s server.Configuration) {
	table := newTable(w, "SETTING\tVALUE\tMEANING")
	for _, x := range cluster.AllSettings {
		fmt.Fprintf(table, "%s\t%v\t%s\n", x.Name, x.Get(s.Settings), x.Help)
	}
	if s.Replicas != 0 {
		fmt.Fprintf(table, "replicas\t%d\thow many nodes keep each group\n", s.Replicas)
	}
	table.Flush()
	if s.Version == 0 {
		fmt.Fprintln(w, "\nThese are provisional: the cluster adopts its settings once the placement group has a leader.")
	}
}

// settingsLine lists the settings on one line.
func settingsLine(s cluster.Settings) string {
	var list []string
	for _, x := range cluster.AllSettings {
		list = append(list, fmt.Sprint(x.Name, " ", x.Get(s)))
	}
	return strings.Join(list, ", ")
}

// addSettingFlags adds a flag for each of the cluster's settings, whose help starts with prefix.
func addSettingFlags(f *pflag.FlagSet, prefix string) {
	for _, x := range cluster.AllSettings {
		f.Duration(x.Name, x.Get(cluster.DefaultSettings()), prefix+x.Help)
	}
}

// chosenSettings returns the values of those flags that were given.
func chosenSettings(f *pflag.FlagSet) cluster.Choices {
	chosen := cluster.Choices{}
	for _, x := range cluster.AllSettings {
		if f.Changed(x.Name) {
			chosen[x.Name], _ = f.GetDuration(x.Name)
		}
	}
	return chosen
}
