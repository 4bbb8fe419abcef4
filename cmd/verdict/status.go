package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and the groups",
		Long: "Show the nodes and the groups, as the nodes describe them now. This needs no majority.\n" +
			"If any group has no leader, or a replica has stopped, say why and what to do, and exit with 1.",
		Args: cobra.NoArgs,
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var status server.Status
		if err := r.admin(cmd.Context(), "status", nil, &status); err != nil {
			return err
		}
		if r.json {
			printJSON(cmd.OutOrStdout(), status)
		} else {
			printStatus(cmd.OutOrStdout(), status)
		}
		if len(status.Outages) > 0 || status.Salvaged || slices.ContainsFunc(status.Nodes, hasStoppedReplica) {
			return exitCode(1)
		}
		return nil
	}
	root.AddCommand(cmd)
}

func printStatus(w io.Writer, s server.Status) {
	var led, up int
	groups := newTable(w, "GROUP\tTERM\tLEADER\tKEYS\tVOTERS\t")
	for _, g := range append(s.Groups, s.Placement) {
		fmt.Fprintf(groups, "%s\t%d\t%s\t%d\t%s\t%s\n", groupLabel(g.ID), g.Term, cmp.Or(g.Leader, "NONE"), g.Keys, strings.Join(g.Voters, " "), remarks(g, s.Settings))
		if g.Leader != "" && g.ID != s.Placement.ID {
			led++
		}
	}
	groups.Flush()

	fmt.Fprintln(w)
	nodes := newTable(w, "NODE\tSTATE\tZONE\tREPLICAS\tLEADERS\tADDR\tPEER\tADMIN\tRELEASE")
	for _, n := range s.Nodes {
		state := "DOWN"
		if n.Up {
			state = "up"
			up++
		} else if n.Unresolved {
			state = "NAME LOOK-UP FAILS"
		} else if n.Unreachable {
			state = "RUNS, BUT TAKES NO CALLS"
		}
		if n.Up && n.Suspected {
			state += ", slow"
		} else if n.Up && n.Avoided {
			state += ", on probation"
		} else if n.Up && n.WeakFor > 0 {
			state += ", lately slow"
		}
		if n.Trouble != "" {
			state += ", " + n.Trouble
		}
		if n.Draining {
			state += ", draining"
		}
		fmt.Fprintf(nodes, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", n.Name, state, cmp.Or(n.Zone, "-"), n.Replicas, n.Leaders, n.Addr, n.Peer, n.Admin, cmp.Or(n.Release.Name, "-"))
	}
	nodes.Flush()

	if s.Settings.Version != 0 {
		fmt.Fprintf(w, "\nsettings: %s", settingsLine(s.Settings))
	}
	if s.Level != 0 {
		fmt.Fprintf(w, "\nlevel: %d", s.Level)
	}
	if s.ArchiveAge != 0 {
		fmt.Fprintf(w, "\narchive: the last cut is %v old", s.ArchiveAge.Round(100*time.Millisecond))
	}
	fmt.Fprintf(w, "\ncluster %s: %d of %d nodes up, %d of %d groups led\n", s.Cluster, up, len(s.Nodes), led, len(s.Groups))
	if s.Salvaged {
		fmt.Fprintln(w, "A salvage has begun. The groups that it has sealed have leaders, but take no reads or writes.")
	} else if s.Placement.Leader == "" {
		fmt.Fprintln(w, "The placement group has no leader. Reads and writes do not need it; joins and moves do.")
	} else if s.Paused {
		fmt.Fprintln(w, "Placement is paused. 'verdict pause --undo' resumes it.")
	}
	if slices.ContainsFunc(s.Nodes, func(n server.NodeStatus) bool { return n.Release.Newest > s.Level }) {
		fmt.Fprintln(w, "An upgrade is not finalized yet. See 'verdict upgrade status'.")
	}
	if s.LeaderZone != "" {
		fmt.Fprintf(w, "Zone %q is preferred for leaders. 'verdict prefer --undo' ends that.\n", s.LeaderZone)
	}
	printFailures(w, s)
	printRoom(w, s.Nodes)
	printUnnamed(w, s)
	printUnmarked(w, s.Nodes)
	printHazards(w, s.Nodes)
	printMajorities(w, s.Majorities)
	printStopped(w, s.Nodes)
	for _, o := range s.Outages {
		fmt.Fprintf(w, "\nNo leader in %s.\n  Why: %s.\n  What to do: %s\n", o.Label, o.Why, o.Advice)
	}
}

// printMajorities warns of the zones that some groups cannot do without.
func printMajorities(w io.Writer, zones []placement.ZoneMajority) {
	for _, z := range zones {
		fmt.Fprintf(w, "Zone %s holds a majority, or half, of the voters of %s, which would stop with it. Add nodes to other zones; it takes at least three.\n", z.Zone, placement.GroupNames(z.Groups))
	}
}

func printUnmarked(w io.Writer, nodes []server.NodeStatus) {
	if names := namesWhere(nodes, func(n server.NodeStatus) bool { return n.Unmarked }); names != "" && len(nodes) > 1 {
		fmt.Fprintf(w, "These nodes keep no sync mark, so a restart of the process counts as one of the machine (see --marks): %s.\n", names)
	}
}

func printHazards(w io.Writer, nodes []server.NodeStatus) {
	if names := namesWhere(nodes, func(n server.NodeStatus) bool { return n.Volatile }); names != "" {
		fmt.Fprintf(w, "These nodes keep their data in memory, so a power cut would lose it (see --data): %s.\n", names)
	}
	if names := namesWhere(nodes, func(n server.NodeStatus) bool { return n.Blind }); names != "" {
		fmt.Fprintf(w, "The kernels of these nodes hide cuts in the network, so a plain write can take effect late (use REQ): %s.\n", names)
	}
}

func namesWhere(nodes []server.NodeStatus, match func(server.NodeStatus) bool) string {
	var names []string
	for _, n := range nodes {
		if match(n) {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, ", ")
}

// printFailures says why nodes did not answer.
func printFailures(w io.Writer, s server.Status) {
	for _, n := range s.Nodes {
		if n.Unresolved {
			fmt.Fprintf(w, "%s was not reached, and may be up: %s\n", n.Name, n.Failure)
		} else if n.Failure != "" {
			fmt.Fprintf(w, "%s gave no report: %s\n", n.Name, n.Failure)
		}
	}
}

func remarks(g server.GroupStatus, settings cluster.Settings) string {
	var list []string
	if !slices.Equal(g.Intended, g.Voters) {
		list = append(list, "moving to "+strings.Join(g.Intended, " "))
	}
	if len(g.NoRoom) > 0 {
		list = append(list, "no room on "+strings.Join(g.NoRoom, " "))
	}
	if len(g.Learners) > 0 {
		list = append(list, "learning: "+strings.Join(g.Learners, " "))
	}
	if len(g.Down) > 0 {
		list = append(list, "down: "+strings.Join(g.Down, " "))
	}
	behind := slices.DeleteFunc(slices.Clone(g.Lagging), func(name string) bool { return slices.Contains(g.Down, name) })
	if len(behind) > 0 {
		list = append(list, "lagging: "+strings.Join(behind, " "))
	}
	if g.Retention != 0 && g.Retention != settings.Retention.Truncate(time.Millisecond) {
		list = append(list, "retention is still "+g.Retention.String())
	}
	return strings.Join(list, "; ")
}
