package engine

import (
	"maps"
	"slices"
)

// Groups returns the number of consensus groups in the cluster.
func (c *Client) Groups() int { return len(c.groups) }

// Addrs returns the addresses of all nodes that the client has heard of, sorted.
func (c *Client) Addrs() []string { return slices.Sorted(maps.Keys(c.directory.Load().byAddr)) }
