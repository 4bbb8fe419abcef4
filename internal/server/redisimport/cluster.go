package redisimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
)

const redisSlots = 16384

// scanCluster reads one master after the other. It would miss a slot that moved to one
// that it has read, so it fails unless every slot has stayed with the same process.
func scanCluster(ctx context.Context, first *source, visit Visit) error {
	masters, err := first.masters(ctx)
	if err != nil {
		return first.failed(err)
	}
	before, err := survey(ctx, masters)
	if err != nil {
		return err
	}
	for _, master := range masters {
		if err := withSource(ctx, master, func(s *source) error { return s.scan(ctx, visit) }); err != nil {
			return err
		}
	}
	after, err := survey(ctx, masters)
	if err == nil && !maps.Equal(before, after) {
		err = errors.New("a master has restarted or evicted keys meanwhile, or slots have moved")
	}
	if err != nil {
		return fmt.Errorf("keys may be missing, as the Redis Cluster has changed: %w", err)
	}
	return nil
}

// masters returns how to reach each master that s knows of, by its address.
func (s *source) masters(ctx context.Context) (map[string]redis.Options, error) {
	//lint:ignore SA1019 Redis 6 has no CLUSTER SHARDS
	ranges, err := s.ClusterSlots(ctx).Result()
	isLocal := func(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
	asked, _, _ := net.SplitHostPort(s.options.Addr)
	masters := map[string]redis.Options{}
	for _, r := range ranges {
		if len(r.Nodes) == 0 {
			continue
		}
		host, port, _ := net.SplitHostPort(r.Nodes[0].Addr)
		if host == "" || isLocal(host) && !isLocal(asked) {
			host = asked
		}
		options := s.options
		options.Addr = net.JoinHostPort(host, port)
		masters[options.Addr] = options
	}
	return masters, err
}

// survey returns what must stay the same of each master. It fails unless each slot has exactly one.
func survey(ctx context.Context, masters map[string]redis.Options) (map[string]string, error) {
	found, owners := map[string]string{}, make([]int, redisSlots)
	for addr, master := range masters {
		err := withSource(ctx, master, func(s *source) error {
			epoch, slots, err := s.ownSlots(ctx)
			if err != nil {
				return err
			}
			countOwner(owners, slots)
			found[addr] = fmt.Sprintln(s.first["run_id"], s.first["evicted_keys"], epoch, slots)
			return s.check(ctx)
		})
		if err != nil {
			return nil, err
		}
	}
	if slot := slices.IndexFunc(owners, func(n int) bool { return n != 1 }); slot >= 0 {
		return nil, fmt.Errorf("slot %d of the Redis Cluster has %d masters; give a node of the whole cluster, or see 'redis-cli --cluster check'", slot, owners[slot])
	}
	return found, nil
}

// countOwner counts each slot in ranges such as "0-99" and "7".
func countOwner(owners []int, ranges []string) {
	for _, r := range ranges {
		ends := strings.Split(r, "-")
		first, _ := strconv.Atoi(ends[0])
		last, _ := strconv.Atoi(ends[len(ends)-1])
		for slot := first; slot <= min(last, len(owners)-1); slot++ {
			owners[slot]++
		}
	}
}

// ownSlots returns a master's slots, with its epoch, which rises if a slot leaves and returns.
func (s *source) ownSlots(ctx context.Context) (epoch string, slots []string, err error) {
	const flagsAt, epochAt, slotsAt = 2, 6, 8 // in a line of CLUSTER NODES
	nodes, err := s.ClusterNodes(ctx).Result()
	if err != nil {
		return "", nil, s.failed(err)
	}
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < slotsAt || !strings.Contains(fields[flagsAt], "myself") {
			continue
		}
		if strings.Contains(strings.Join(fields[slotsAt:], " "), "[") {
			return "", nil, s.unfit("is moving slots; let that finish, or end it with 'redis-cli --cluster fix'")
		}
		return fields[epochAt], fields[slotsAt:], nil
	}
	return "", nil, s.unfit("does not list itself in CLUSTER NODES")
}
