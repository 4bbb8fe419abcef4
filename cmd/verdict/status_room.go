package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/server"
)

// nearlyFull is the part of a limit from which status warns.
const nearlyFull = 0.8

var roomAdvice = map[string]struct{ what, refused, remedy string }{
	"keys":     {"memory for keys", "writes that add data", "Delete keys, add nodes and rebalance, or raise the memory limit."},
	"outcomes": {"room for outcomes", "new requests, but for confirms and releases", "Send fewer writes, shorten the retention, add nodes and rebalance, or add memory or disk."},
	"disk":     {"disk", "writes that add data", "Delete keys, or free or add disk space."},
}

// fill returns the largest part that n uses of any of its limits.
func fill(n server.NodeStatus) (most float64) {
	for _, cause := range room.Causes {
		most = max(most, n.Room.Used(cause))
	}
	return most
}

func describeRoom(r room.Report) string {
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	memory := "no memory limit"
	if r.KeysLimit > 0 {
		memory = "memory for " + size(r.KeysLimit)
	}
	return fmt.Sprintf("keys %s, with %s and disk for %s; outcomes %s of %s", size(r.Keys), memory, size(r.DiskLimit), size(r.Kept), size(r.KeptLimit))
}

// printRoom describes the fullest node, and names those that are short of room or nearly so.
func printRoom(w io.Writer, nodes []server.NodeStatus) {
	measured := slices.DeleteFunc(slices.Clone(nodes), func(n server.NodeStatus) bool { return n.Room.DiskLimit == 0 })
	if len(measured) > 0 {
		n := slices.MaxFunc(measured, func(a, b server.NodeStatus) int { return cmp.Compare(fill(a), fill(b)) })
		fmt.Fprintf(w, "fullest node, %s: %s\n", n.Name, describeRoom(n.Room))
	}
	for _, cause := range room.Causes {
		var short, near []string
		for _, n := range nodes {
			if slices.Contains(n.Room.Short, cause.Name) {
				short = append(short, n.Name)
			} else if n.Room.Used(cause) >= nearlyFull {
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
