package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// An etcdTarget is the [load.Target] that reaches etcd through its Go client.
type etcdTarget struct {
	access
	clients []*clientv3.Client
	idle    chan *clientv3.Client // if each client takes one request at a time
	healthy *healthyMembers       // if HealthCheck

	holdLease, recordLease sharedLease

	// selling is true between stocking and the audit. Those two send large
	// batches, so they get maxDeadline. They are retried, because with a short
	// election timeout their own load can cause an election.
	selling atomic.Bool

	// misled counts the holds that a blind retry reported lost, because its own
	// earlier attempt had won.
	misled atomic.Int64
}

const (
	etcdClients = 8                // each has a connection to every member
	retryLimit  = 10 * time.Second // for all attempts of a request, as in Verdict's client
	maxDeadline = time.Second      // of an attempt, where deadlines double

	defaultRetryPause = 10 * time.Millisecond
)

// dialEtcd returns a client that finds a restarted member again soon.
func dialEtcd(addrs []string) (*clientv3.Client, error) {
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: 500 * time.Millisecond}
	return clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 20 * time.Second})}})
}

// newEtcdTarget returns a target that lasts as long as its process.
func newEtcdTarget(ctx context.Context, addrs []string, a access, holdTime time.Duration) (*etcdTarget, error) {
	t := &etcdTarget{access: a}
	if err := t.dial(ctx, addrs); err != nil {
		return nil, err
	}
	leases, err := dialEtcd(addrs)
	if err != nil {
		return nil, err
	}
	if a.HealthCheck {
		if t.healthy, err = newHealthyMembers(addrs, a.RetryPause); err != nil {
			return nil, err
		}
	}
	if a.Retention > 0 {
		if err := t.recordLease.start(ctx, leases, a.Retention); err != nil {
			return nil, err
		}
	}
	return t, t.holdLease.start(ctx, leases, holdTime)
}

func (t *etcdTarget) dial(ctx context.Context, addrs []string) error {
	t.clients = make([]*clientv3.Client, etcdClients)
	if t.Plain > 0 {
		t.clients, t.idle = make([]*clientv3.Client, t.Plain), make(chan *clientv3.Client, t.Plain)
	}
	var dialers errgroup.Group
	dialers.SetLimit(64)
	for i := range t.clients {
		dialers.Go(func() (err error) {
			own := addrs
			if t.idle != nil {
				own = addrs[i%len(addrs):][:1]
			}
			if t.clients[i], err = dialEtcd(own); err == nil {
				_, err = t.clients[i].Get(ctx, "hello")
			}
			if t.idle != nil {
				t.idle <- t.clients[i]
			}
			return err
		})
	}
	return dialers.Wait()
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
	c := t.clients[rand.N(len(t.clients))]
	if t.idle != nil {
		c = <-t.idle
		defer func() { t.idle <- c }()
	}
	if t.Deadline == 0 {
		return t.attempt(context.Background(), c, r)
	}
	began, deadline := time.Now(), t.Deadline
	if !t.selling.Load() {
		deadline = maxDeadline
	}
	for {
		answer, err := t.attemptWithin(deadline, c, r)
		if err == nil || time.Since(began) > retryLimit {
			return answer, err
		}
		r.resent = true
		if !errors.Is(err, context.DeadlineExceeded) {
			time.Sleep(t.RetryPause)
		} else if t.HealthCheck {
			// The next attempt waits for a healthy member, and then meets the
			// whole backlog. It needs longer.
			deadline = min(2*deadline, maxDeadline)
		}
	}
}

// attemptWithin makes one attempt, through c or else through a healthy member.
// A member that knows of no leader refuses it at once.
func (t *etcdTarget) attemptWithin(deadline time.Duration, c *clientv3.Client, r *etcdRequest) (load.Answer, error) {
	var member *memberClient
	if t.HealthCheck {
		member = t.healthy.await()
		c = member.client
	}
	sent := time.Now()
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(context.Background()), deadline)
	defer cancel()
	answer, err := t.attempt(ctx, c, r)
	if err != nil && member != nil {
		t.healthy.failed(member, sent)
	}
	return answer, err
}

func (t *etcdTarget) attempt(ctx context.Context, c *clientv3.Client, r *etcdRequest) (load.Answer, error) {
	switch {
	case r.kind == load.Read:
		return load.Answer{Kind: history.Served}, r.read(ctx, c)
	case t.Retention > 0 && r.kind != load.Stock:
		return r.writeOnce(ctx, c, t.holdLease.current(), t.recordLease.current())
	}
	answer, misled, err := r.write(ctx, c, t.holdLease.current())
	if misled {
		t.misled.Add(1)
	}
	return answer, err
}
