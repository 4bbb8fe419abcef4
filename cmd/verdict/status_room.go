package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/server"
)

// nearlyFull is the percentage of a limit from which status warns.
const nearlyFull = 80

var roomAdvice = map[string]struct{ what, refused, remedy string }{
	"keys":     {"memory for keys", "writes that add data", "Delete keys, add nodes and rebalance, or raise the memory limit."},
	"outcomes": {"room for outcomes", "new requests, but for confirms and releases", "Send fewer writes, shorten the retention, add nodes and rebalance, or add memory or disk."},
	"disk":     {"disk", "writes that add data", "Delete keys, or free or add disk space."},
}

// percentUsed returns how much of the limit for cause is in use, or 0 if there is none.
func percentUsed(r room.Report, cause string) int64 {
	switch {
	case cause == "keys" && r.KeysLimit > 0:
		return 100 * r.Keys / r.KeysLimit
	case cause == "outcomes" && r.KeptLimit > 0:
		return 100 * r.Kept / r.KeptLimit
	}
	return 0
}

// printRoom describes the fullest node, and names those that are short of room or nearly so.
func printRoom(w io.Writer, nodes []server.NodeStatus) {
	fill := func(n server.NodeStatus) int64 {
		return max(percentUsed(n.Room, "keys"), percentUsed(n.Room, "outcomes"))
	}
	limited := slices.DeleteFunc(slices.Clone(nodes), func(n server.NodeStatus) bool { return n.Room.KeysLimit == 0 })
	if len(limited) > 0 {
		n := slices.MaxFunc(limited, func(a, b server.NodeStatus) int { return int(fill(a) - fill(b)) })
		size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
		fmt.Fprintf(w, "memory of the fullest node, %s: keys %s of %s, outcomes %s of %s\n",
			n.Name, size(n.Room.Keys), size(n.Room.KeysLimit), size(n.Room.Kept), size(n.Room.KeptLimit))
	}
	for _, cause := range room.Causes {
		var short, near []string
		for _, n := range nodes {
			if slices.Contains(n.Room.Short, cause.Name) {
				short = append(short, n.Name)
			} else if percentUsed(n.Room, cause.Name) >= nearlyFull {
				near = append(near, n.Name)
			}
		}
		a := roomAdvice[cause.Name]
		if short != nil {
			fmt.Fprintf(w, "OUT OF %s: %s. Their groups refuse %s. %s\n", strings.ToUpper(a.what), strings.Join(short, " "), a.refused, a.remedy)
		}
		if near != nil {
			fmt.Fprintf(w, "Nearly out of %s: %s. %s\n", a.what, strings.Join(near, " "), a.remedy)
		}
	}
}
