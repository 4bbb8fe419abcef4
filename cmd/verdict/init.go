package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster on running, empty nodes",
		Long: `Found a cluster, once. Every listed node must be running and empty.
If init fails part-way, run it again with the same nodes.

A setting that is not given here comes from the nodes' flags, which must then agree,
or else has its default. 'verdict config' changes it later.

Every cluster gets a random name, by which its members tell it from all others.
A name that you choose as well can be in the nodes' settings from the start.`,
		Example: "  verdict init --addr 10.0.0.1:7400 --nodes 10.0.0.1:7500,10.0.0.2:7500,10.0.0.3:7500",
		Args:    cobra.NoArgs,
	}
	r := newSlowRemote(cmd, 2*time.Minute)
	var req server.InitRequest
	addFoundingFlags(cmd, &req)
	cmd.Flags().IntVar(&req.Groups, "groups", 64, "consensus groups; only a restore can change this later")
	cmd.Flags().BoolVar(&req.IfNeeded, "if-needed", false, "succeed, and change nothing, if the nodes already form the cluster that --cluster names")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if req.IfNeeded && req.Cluster == "" {
			return errors.New("--if-needed needs --cluster, to tell this cluster from any other")
		}
		req.Settings = chosenSettings(cmd.Flags())
		var m server.Founded
		if err := r.admin(cmd.Context(), "init", req, &m); err != nil {
			return err
		}
		var unrepaired error
		if !m.IDsExpiredUntil.IsZero() { // it has finished a restore
			unrepaired = r.repairCartsAfter(cmd, r.timeout, m.Cluster, len(m.Groups))
		}
		if r.json {
			return errors.Join(printJSON(cmd.OutOrStdout(), m), unrepaired)
		}
		if m.Already {
			fmt.Fprintf(cmd.OutOrStdout(), "cluster %s is founded already\n", req.Cluster)
			return nil
		}
		printFounded(cmd.OutOrStdout(), m.Map)
		if !m.IDsExpiredUntil.IsZero() {
			printExpiredUntil(cmd.OutOrStdout(), m.IDsExpiredUntil)
		}
		return unrepaired
	}
	root.AddCommand(cmd)
}

func addFoundingFlags(cmd *cobra.Command, req *server.InitRequest) {
	f := cmd.Flags()
	f.StringSliceVar(&req.Nodes, "nodes", nil, "peer `addresses` of the nodes (default: the node at --addr, alone)")
	f.StringVar(&req.Cluster, "cluster", "", "a `name` for the nodes' --cluster, beside the cluster's random one (default: the one that all the nodes were given)")
	f.IntVar(&req.Replicas, "replicas", 0, "replicas of each group (default: a backup's or 5, but no more than there are nodes)")
	addSettingFlags(f, "")
}

func printFounded(w io.Writer, m *cluster.Map) {
	fmt.Fprintf(w, "founded cluster %s (nodes: %d, groups: %d, replicas of each: %d)\n", m.Cluster, len(m.Nodes), len(m.Groups), m.Replicas)
	fmt.Fprintln(w, "settings:", settingsLine(m.Settings))
	if m.Name != "" {
		fmt.Fprintf(w, "It also has the name %s, which you gave it.\n", m.Name)
	}
	fmt.Fprintf(w, "Every node that has --join needs '--cluster %s', because an empty node joins only a cluster that it names.\n", cmp.Or(m.Name, m.Cluster))
	printMajorities(w, placement.ZoneMajorities(m, placement.See(m, nil)))
}

func printExpiredUntil(w io.Writer, fence time.Time) {
	fmt.Fprintf(w, "Writes with request IDs get EXPIRED until %s; start the gateways then.\n", fence.Format(time.RFC3339))
}

// printUnnamed warns of the members that would not mend themselves after losing a disk. A lone node never could.
func printUnnamed(w io.Writer, s server.Status) {
	names := namesWhere(s.Nodes, func(n server.NodeStatus) bool { return n.Unnamed })
	if names != "" && len(s.Nodes) > 1 {
		fmt.Fprintf(w, "These nodes run without '--cluster %s', and would not join again on an empty folder: %s.\n", cmp.Or(s.Name, s.Cluster), names)
	}
}
