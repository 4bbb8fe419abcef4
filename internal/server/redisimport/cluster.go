package redisimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

// scanCluster reads one master after the other. It would miss a slot that moved to one
// that it has read, so it fails unless every slot has stayed where it was.
func scanCluster(ctx context.Context, options *redis.Options, visit Visit) error {
	all := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{options.Addr}, Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig,
	})
	defer all.Close()
	before, err := slotsByMaster(ctx, all)
	if err != nil {
		return err
	}
	for master := range before {
		if err := scanNode(ctx, master, visit); err != nil {
			return err
		}
	}
	after, err := slotsByMaster(ctx, all)
	if err == nil && !maps.Equal(before, after) {
		err = errors.New("slots have moved in the Redis Cluster meanwhile")
	}
	if err != nil {
		return fmt.Errorf("keys may be missing, so run the import again: %w", err)
	}
	return nil
}

// slotsByMaster asks every master for its own slots.
func slotsByMaster(ctx context.Context, all *redis.ClusterClient) (map[*redis.Client]string, error) {
	var mu sync.Mutex
	found := map[*redis.Client]string{}
	err := all.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		slots, err := ownSlots(ctx, master)
		if err != nil {
			return fmt.Errorf("asking Redis at %s: %w", master.Options().Addr, err)
		}
		mu.Lock()
		defer mu.Unlock()
		found[master] = slots
		return nil
	})
	return found, err
}

// ownSlots returns a master's slots, with its epoch, which rises if a slot leaves and returns.
func ownSlots(ctx context.Context, master *redis.Client) (string, error) {
	const flagsAt, epochAt, slotsAt = 2, 6, 8 // in a line of CLUSTER NODES
	nodes, err := master.ClusterNodes(ctx).Result()
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < slotsAt || !strings.Contains(fields[flagsAt], "myself") {
			continue
		}
		slots := strings.Join(fields[slotsAt:], " ")
		if slots == "" { // it may be an empty replica, and would be read in place of its master
			return "", errors.New("another node takes it for a master, but it has no slots; try again when they agree")
		}
		if strings.Contains(slots, "[") {
			return "", errors.New("it is moving slots; let that finish, or end it with 'redis-cli --cluster fix'")
		}
		return fields[epochAt] + " " + slots, nil
	}
	return "", errors.New("its CLUSTER NODES does not list itself")
}
