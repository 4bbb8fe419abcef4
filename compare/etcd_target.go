package main

import (
	"context"
	"errors"
	"math"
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
	lease   atomic.Int64          // shared by the holds of the moment

	// misled counts the holds that a blind retry reported lost, because its own
	// earlier attempt had won.
	misled atomic.Int64
}

const (
	etcdClients = 8 // each has a connection to every member
	leaseTurn   = 250 * time.Millisecond
)

// dialEtcd returns a client that finds a restarted member again soon.
func dialEtcd(addrs []string) (*clientv3.Client, error) {
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: 500 * time.Millisecond}
	return clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 20 * time.Second})}})
}

// newEtcdTarget returns a target that lasts as long as its process.
func newEtcdTarget(ctx context.Context, addrs []string, a access, holdTime time.Duration) (*etcdTarget, error) {
	t := &etcdTarget{access: a, clients: make([]*clientv3.Client, etcdClients)}
	if a.Plain > 0 {
		t.clients, t.idle = make([]*clientv3.Client, a.Plain), make(chan *clientv3.Client, a.Plain)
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
	if err := dialers.Wait(); err != nil {
		return nil, err
	}
	leases, err := dialEtcd(addrs)
	if err != nil {
		return nil, err
	}
	// A lease is in use for a while, so it outlasts a hold by a second.
	grant := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		granted, err := leases.Grant(ctx, int64(math.Ceil(holdTime.Seconds()))+1)
		if err == nil {
			t.lease.Store(int64(granted.ID))
		}
		return err
	}
	go func() {
		for range time.Tick(leaseTurn) {
			go grant(context.Background()) // if it fails, the last lease serves until the next
		}
	}()
	return t, until(ctx, grant)
}

// Groups implements [load.Target].
func (t *etcdTarget) Groups() int { return 1 }

// An etcdRequest is a command as a transaction.
type etcdRequest struct {
	kind       load.Kind
	conditions []clientv3.Cmp
	ops        []clientv3.Op
	key, value string // one that a hold stores
}

// Send implements [load.Target].
func (t *etcdTarget) Send(cmd *load.Command, call *load.Call) {
	r := &etcdRequest{kind: cmd.Kind}
	for i, k := range cmd.Keys {
		key := string(k)
		switch cmd.Kind {
		case load.Hold:
			r.conditions = append(r.conditions, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		case load.Confirm, load.Release:
			r.conditions = append(r.conditions, clientv3.Compare(clientv3.Value(key), "=", string(cmd.Expected[i])))
		}
		switch {
		case cmd.Kind == load.Read:
			r.ops = append(r.ops, clientv3.OpGet(key))
		case cmd.Deletes(i):
			r.ops = append(r.ops, clientv3.OpDelete(key))
		case cmd.Kind == load.Hold:
			r.key, r.value = key, string(cmd.Values[i])
			r.ops = append(r.ops, clientv3.OpPut(key, r.value, clientv3.WithLease(clientv3.LeaseID(t.lease.Load()))))
		default:
			r.ops = append(r.ops, clientv3.OpPut(key, string(cmd.Values[i])))
		}
	}
	go func() { call.Finish(t.settle(r, call)) }()
}

func (t *etcdTarget) settle(r *etcdRequest, call *load.Call) load.Answer {
	c := t.clients[rand.N(len(t.clients))]
	if t.idle != nil {
		c = <-t.idle
		defer func() { t.idle <- c }()
	}
	for resends := 0; ; resends++ {
		answer, err := t.attempt(c, r, call, resends > 0)
		if err == nil {
			return answer
		} else if resends == t.Resends {
			return load.Answer{Kind: history.Failed, Reason: err.Error()}
		} else if !errors.Is(err, context.DeadlineExceeded) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (t *etcdTarget) attempt(c *clientv3.Client, r *etcdRequest, call *load.Call, resent bool) (load.Answer, error) {
	ctx := context.Background()
	if t.Deadline > 0 && r.kind != load.Stock {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.Deadline)
		defer cancel()
	}
	if r.kind == load.Read {
		return load.Answer{Kind: history.Served}, r.read(ctx, c, call)
	}
	txn := c.Txn(ctx).If(r.conditions...).Then(r.ops...)
	inspect := resent && r.kind == load.Hold
	if inspect {
		txn = txn.Else(clientv3.OpGet(r.key))
	}
	reply, err := txn.Commit()
	if err != nil {
		return load.Answer{}, err
	}
	if inspect && !reply.Succeeded && string(valueOf((*clientv3.GetResponse)(reply.Responses[0].GetResponseRange()))) == r.value {
		t.misled.Add(1)
	}
	return load.Answer{Kind: history.Committed, Won: reply.Succeeded, Position: history.Position{Term: reply.Header.RaftTerm}}, nil
}

// read is linearizable. A transaction that only reads does not go through etcd's log.
func (r *etcdRequest) read(ctx context.Context, c *clientv3.Client, call *load.Call) error {
	if len(r.ops) == 1 {
		reply, err := c.Do(ctx, r.ops[0])
		if err == nil {
			call.Saw(valueOf(reply.Get()))
		}
		return err
	}
	reply, err := c.Txn(ctx).Then(r.ops...).Commit()
	if err != nil {
		return err
	}
	for _, each := range reply.Responses {
		call.Saw(valueOf((*clientv3.GetResponse)(each.GetResponseRange())))
	}
	return nil
}

func valueOf(r *clientv3.GetResponse) []byte {
	if len(r.Kvs) == 0 {
		return nil
	}
	return r.Kvs[0].Value
}
