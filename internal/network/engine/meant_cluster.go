package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A claim is one node's word on a list of addresses.
type claim struct {
	cluster string
	addr    string   // at which it answered
	listed  []string // those that its map lists
	err     error
}

// MeantCluster returns the random name of the cluster that a list of addresses stands for, though some of them may
// be down, or have passed to another cluster. It is the one that has most of them, or else the only one that answers,
// if that has half of them and the first. Anything else is an error.
// It is [Options.Cluster] if that is set, or there is only one address.
func MeantCluster(ctx context.Context, addrs []string, o Options) (string, error) {
	if o.Cluster != "" || len(addrs) < 2 {
		return o.Cluster, nil
	}
	o = o.withNames()
	ctx, cancel := context.WithTimeout(ctx, min(cmp.Or(o.Timeout, defaultTimeout), defaultTimeout))
	defer cancel()
	answers := make(chan claim, len(addrs))
	for _, addr := range addrs {
		go func() { answers <- askClaim(ctx, addr, addrs, &o) }()
	}
	var claims []claim
	var waited <-chan time.Time // for the addresses that a map lists, and that may yet answer for another cluster
	answered, unanswered := map[string]int{}, ErrNotSent
	for left := len(addrs); left > 0; {
		select {
		case c := <-answers:
			left--
			if c.err != nil {
				unanswered = fmt.Errorf("%w; %w", unanswered, c.err)
				continue
			}
			claims = append(claims, c)
			answered[c.cluster]++
			if 2*answered[c.cluster] > len(addrs) {
				return c.cluster, nil
			}
			waited = time.After(statusWait)
		case <-waited:
			for name, share := range sharesOf(addrs, claims) {
				if 2*len(share) > len(addrs) {
					return name, nil
				}
			}
		}
	}
	if len(claims) == 0 {
		return "", unanswered
	}
	shares := sharesOf(addrs, claims)
	var all []string
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		share := shares[name]
		if 2*len(share) > len(addrs) || len(shares) == 1 && 2*len(share) == len(addrs) && share[0] == addrs[0] {
			return name, nil
		}
		all = append(all, fmt.Sprintf("cluster %s has only %s", name, strings.Join(share, ", ")))
	}
	return "", fmt.Errorf("%w: the addresses may be of different clusters: %s; give only the nodes of one, or name it in $VERDICT_CLUSTER", ErrNotSent, strings.Join(all, ", and "))
}

// sharesOf returns each cluster's addresses, in their order.
func sharesOf(addrs []string, claims []claim) map[string][]string {
	shares := map[string][]string{}
	for _, addr := range addrs {
		if name := ownerOf(addr, claims); name != "" {
			shares[name] = append(shares[name], addr)
		}
	}
	return shares
}

// ownerOf returns the cluster that has answered at addr, or else the only one whose map lists it, or else nothing.
// A map goes on listing a dead node whose machine has passed to another cluster.
func ownerOf(addr string, claims []claim) (name string) {
	disputed := false
	for _, c := range claims {
		if c.addr == addr {
			return c.cluster
		} else if slices.Contains(c.listed, addr) {
			disputed = disputed || name != "" && name != c.cluster
			name = c.cluster
		}
	}
	if disputed {
		return ""
	}
	return name
}

func askClaim(ctx context.Context, addr string, addrs []string, o *Options) claim {
	s, err := open(ctx, addr, o, []string{"HELLO", "3", "SETNAME", cluster.ToolName})
	if err != nil {
		return claim{err: err}
	}
	defer s.Close()
	m, err := s.askMap(ctx)
	if err != nil {
		return claim{err: fmt.Errorf("%s: %w", addr, err)}
	}
	return claim{cluster: m.Cluster, addr: addr, listed: listedIn(ctx, o.Names, m, addrs)}
}
