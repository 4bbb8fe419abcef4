package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/server"
)

func hasStoppedReplica(n server.NodeStatus) bool { return len(n.Stopped) > 0 }

func printStopped(w io.Writer, nodes []server.NodeStatus) {
	for _, n := range nodes {
		for _, g := range slices.Sorted(maps.Keys(n.Stopped)) {
			fmt.Fprintf(w, "%s has stopped its replica of %s: %s.\n", n.Name, placement.GroupName(g), n.Stopped[g])
		}
	}
	if slices.ContainsFunc(nodes, hasStoppedReplica) {
		fmt.Fprintln(w, placement.StoppedAdvice)
	}
}
