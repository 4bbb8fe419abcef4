package main

import (
	"context"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// valkeyRoutes knows each shard's primary. It asks all the time, so a client learns of a
// failover within routeInterval, and needs no deadline that is fitted to the load.
type valkeyRoutes struct {
	mu        sync.Mutex
	primaries []valkeyPrimary // by shard
}

type valkeyPrimary struct {
	addr    string
	epoch   int
	current context.Context // ends when it is replaced
	replace context.CancelFunc
}

const routeInterval = 10 * time.Millisecond

func newValkeyRoutes(ctx context.Context, shards int) *valkeyRoutes {
	r := &valkeyRoutes{primaries: make([]valkeyPrimary, shards)}
	for i := range r.primaries {
		r.primaries[i].current, r.primaries[i].replace = context.WithCancel(ctx)
	}
	return r
}

func (r *valkeyRoutes) primary(shard int) valkeyPrimary {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.primaries[shard]
}

// watch learns from one server until ctx ends.
func (r *valkeyRoutes) watch(ctx context.Context, addr string) {
	for sleep.For(ctx, routeInterval) {
		connected, hangUp := context.WithCancel(ctx)
		c, err := dial(connected, addr)
		for err == nil && sleep.For(ctx, routeInterval) {
			var nodes string
			nodes, err = c.do("CLUSTER", "NODES")
			for line := range strings.Lines(nodes) {
				r.learn(ctx, line)
			}
		}
		hangUp()
	}
}

// learn reads a line of CLUSTER NODES. Of the servers that are said to have a shard's slots, the one with the highest epoch has them.
func (r *valkeyRoutes) learn(ctx context.Context, line string) {
	const addrField, epochField, slotsField = 1, 6, 8
	fields := strings.Fields(line)
	if len(fields) <= slotsField {
		return
	}
	addr, _, _ := strings.Cut(fields[addrField], "@")
	epoch, _ := strconv.Atoi(fields[epochField])
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.primaries[netip.MustParseAddrPort(addr).Port()-firstShardPort]
	if epoch > p.epoch {
		p.replace()
		p.addr, p.epoch = addr, epoch
		p.current, p.replace = context.WithCancel(ctx)
	}
}
