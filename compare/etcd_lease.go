package main

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A sharedLease is the lease that all keys written at the moment expire by. A
// lease for each key would double etcd's writes.
type sharedLease struct{ id atomic.Int64 }

const leaseInterval = 250 * time.Millisecond

// start grants a lease, and then a new one every leaseInterval. Each lasts a
// second longer than ttl, because it is in use for a while.
func (l *sharedLease) start(ctx context.Context, c *clientv3.Client, ttl time.Duration) error {
	grant := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		granted, err := c.Grant(ctx, int64(math.Ceil(ttl.Seconds()))+1)
		if err == nil {
			l.id.Store(int64(granted.ID))
		}
		return err
	}
	go func() {
		for range time.Tick(leaseInterval) {
			go grant(context.Background()) // if it fails, the last lease serves until the next
		}
	}()
	return until(ctx, grant)
}

func (l *sharedLease) current() clientv3.LeaseID { return clientv3.LeaseID(l.id.Load()) }
