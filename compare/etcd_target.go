package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// An etcdTarget is the [load.Target] that reaches etcd through its Go client.
type etcdTarget struct {
	clients   []*clientv3.Client
	holdLease sharedLease

	// With a deadline, requests are retried: through healthy members, and so that a write is applied once.
	deadline    time.Duration
	healthy     *healthyMembers
	recordLease sharedLease

	// The deadline holds only during the sale. Stocking and the audit send large batches, so they get maxDeadline.
	saleEnds time.Time
}

const (
	etcdClients     = 8           // each has a connection to every member
	maxDeadline     = time.Second // of an attempt
	recordRetention = 30 * time.Second
)

// dialEtcd returns a client that finds a restarted member again soon.
func dialEtcd(addrs []string) (*clientv3.Client, error) {
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: 500 * time.Millisecond}
	return clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 20 * time.Second})}})
}

// newEtcdTarget returns a target that lasts as long as its process.
func newEtcdTarget(ctx context.Context, addrs []string, deadline time.Duration) (t *etcdTarget, err error) {
	t = &etcdTarget{deadline: deadline}
	for range etcdClients {
		c, err := dialEtcd(addrs)
		if err != nil {
			return nil, err
		}
		t.clients = append(t.clients, c)
	}
	if deadline > 0 {
		t.healthy, err = newHealthyMembers(addrs, retryPause)
		if err != nil {
			return nil, err
		}
		if err := t.recordLease.start(ctx, t.clients[0], recordRetention); err != nil {
			return nil, err
		}
	}
	return t, t.holdLease.start(ctx, t.clients[0], load.Defaults().HoldTime)
}

// Groups implements [load.Target].
func (t *etcdTarget) Groups() int { return 1 }

// Send implements [load.Target].
func (t *etcdTarget) Send(cmd *load.Command, call *load.Call) {
	r := newEtcdRequest(cmd, call)
	go func() {
		answer, err := t.complete(r)
		if err != nil {
			answer = load.Answer{Kind: history.Failed, Reason: err.Error()}
		}
		call.Finish(answer)
	}()
}

// complete makes all attempts of r.
func (t *etcdTarget) complete(r *etcdRequest) (load.Answer, error) {
	if t.deadline == 0 {
		return t.attempt(context.Background(), t.clients[rand.N(len(t.clients))], r)
	}
	began, deadline := time.Now(), t.deadline
	if began.After(t.saleEnds) {
		deadline = maxDeadline
	}
	for {
		answer, err := t.attemptWithin(deadline, r)
		if err == nil || time.Since(began) > retryLimit {
			return answer, err
		}
		if errors.Is(err, context.DeadlineExceeded) {
			// The next attempt waits for a healthy member, and then meets the
			// whole backlog. It needs longer.
			deadline = min(2*deadline, maxDeadline)
		} else {
			time.Sleep(retryPause)
		}
	}
}

// attemptWithin makes one attempt through a healthy member. One that knows of no leader refuses it at once.
func (t *etcdTarget) attemptWithin(deadline time.Duration, r *etcdRequest) (load.Answer, error) {
	member := t.healthy.await()
	sent := time.Now()
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(context.Background()), deadline)
	defer cancel()
	answer, err := t.attempt(ctx, member.client, r)
	if err != nil {
		t.healthy.failed(member, sent)
	}
	return answer, err
}

func (t *etcdTarget) attempt(ctx context.Context, c *clientv3.Client, r *etcdRequest) (load.Answer, error) {
	switch {
	case r.kind == load.Read:
		return load.Answer{Kind: history.Served}, r.read(ctx, c)
	case t.deadline > 0 && r.kind != load.Stock:
		return r.writeOnce(ctx, c, t.holdLease.current(), t.recordLease.current())
	}
	return r.write(ctx, c, t.holdLease.current())
}
