package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A claim is one node's word on a list of addresses.
type claim struct {
	cluster string   // empty if the node has not said
	addrs   []string // its own, and those that its map lists
}

// MeantCluster returns the random name of the cluster that a list of addresses stands for, though some of them may
// be down, or have passed to another cluster. It is the one that has most of them, or else the only one that answers,
// if that has the first. Anything else is an error.
// It is [Options.Cluster] if that is set, or there is only one address, or no node knows of a cluster.
func MeantCluster(ctx context.Context, addrs []string, o Options) (string, error) {
	if o.Cluster != "" || len(addrs) < 2 {
		return o.Cluster, nil
	}
	o = o.withNames()
	ctx, cancel := context.WithTimeout(ctx, min(cmp.Or(o.Timeout, defaultTimeout), defaultTimeout))
	defer cancel()
	claims := make(chan claim, len(addrs))
	for _, addr := range addrs {
		go func() { claims <- askClaim(ctx, addr, addrs, &o) }()
	}
	claimed := map[string][]string{}
	for range addrs {
		c := <-claims
		if c.cluster == "" {
			continue
		}
		own := slices.Concat(claimed[c.cluster], c.addrs)
		claimed[c.cluster] = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !slices.Contains(own, addr) })
		if 2*len(claimed[c.cluster]) > len(addrs) {
			return c.cluster, nil
		}
	}
	var shares []string
	for _, name := range slices.Sorted(maps.Keys(claimed)) {
		if len(claimed) == 1 && claimed[name][0] == addrs[0] {
			return name, nil
		}
		shares = append(shares, fmt.Sprintf("cluster %s has only %s", name, strings.Join(claimed[name], ", ")))
	}
	if len(shares) == 0 {
		return "", nil
	}
	return "", fmt.Errorf("%w: the addresses may be of different clusters: %s; give only the nodes of one, or name it in $VERDICT_CLUSTER", ErrNotSent, strings.Join(shares, ", and "))
}

func askClaim(ctx context.Context, addr string, addrs []string, o *Options) claim {
	s, err := open(ctx, addr, o, []string{"HELLO", "3", "SETNAME", cluster.ToolName})
	if err != nil {
		return claim{}
	}
	defer s.Close()
	m, err := s.askMap(ctx)
	if err != nil {
		return claim{}
	}
	return claim{m.Cluster, append(listedIn(ctx, o.Names, m, addrs), addr)}
}
