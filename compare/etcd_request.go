package main

import (
	"context"
	"crypto/rand"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// An etcdRequest is a command in etcd's terms, kept for all of its attempts.
type etcdRequest struct {
	kind         load.Kind
	call         *load.Call
	conditions   []clientv3.Cmp
	keys, values []string // a write deletes the keys whose value is empty
	recordKey    string   // see writeOnce
}

func newEtcdRequest(cmd *load.Command, call *load.Call) *etcdRequest {
	r := &etcdRequest{kind: cmd.Kind, call: call}
	for i, k := range cmd.Keys {
		key, value := string(k), ""
		switch cmd.Kind {
		case load.Hold:
			r.conditions = append(r.conditions, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		case load.Confirm, load.Release:
			r.conditions = append(r.conditions, clientv3.Compare(clientv3.Value(key), "=", string(cmd.Expected[i])))
		}
		if cmd.Kind != load.Read && !cmd.Deletes(i) {
			value = string(cmd.Values[i])
		}
		r.keys, r.values = append(r.keys, key), append(r.values, value)
	}
	return r
}

// ops returns what r does if its conditions hold. Each attempt passes a fresh
// lease, because that of an earlier attempt may have expired.
func (r *etcdRequest) ops(holdLease clientv3.LeaseID) (ops []clientv3.Op) {
	for i, key := range r.keys {
		switch {
		case r.kind == load.Read:
			ops = append(ops, clientv3.OpGet(key))
		case r.values[i] == "":
			ops = append(ops, clientv3.OpDelete(key))
		case r.kind == load.Hold:
			ops = append(ops, clientv3.OpPut(key, r.values[i], clientv3.WithLease(holdLease)))
		default:
			ops = append(ops, clientv3.OpPut(key, r.values[i]))
		}
	}
	return ops
}

// write sends r as a transaction, which takes no account of earlier attempts.
func (r *etcdRequest) write(ctx context.Context, c *clientv3.Client, holdLease clientv3.LeaseID) (load.Answer, error) {
	reply, err := c.Txn(ctx).If(r.conditions...).Then(r.ops(holdLease)...).Commit()
	if err != nil {
		return load.Answer{}, err
	}
	return committed(reply, reply.Succeeded), nil
}

// writeOnce is the idempotent form of write. The first attempt to be applied
// records its result under a key of the request's own, in the same transaction.
// Any other attempt finds that key, changes nothing, and returns the result.
func (r *etcdRequest) writeOnce(ctx context.Context, c *clientv3.Client, holdLease, recordLease clientv3.LeaseID) (load.Answer, error) {
	if r.recordKey == "" {
		r.recordKey = "request/" + rand.Text()
	}
	record := func(result string) clientv3.Op {
		return clientv3.OpPut(r.recordKey, result, clientv3.WithLease(recordLease))
	}
	isFirst := clientv3.Compare(clientv3.CreateRevision(r.recordKey), "=", 0)
	apply := clientv3.OpTxn(r.conditions, append(r.ops(holdLease), record("won")), []clientv3.Op{record("lost")})
	reply, err := c.Txn(ctx).If(isFirst).Then(apply).Else(clientv3.OpGet(r.recordKey)).Commit()
	if err != nil {
		return load.Answer{}, err
	}
	if reply.Succeeded {
		return committed(reply, reply.Responses[0].GetResponseTxn().Succeeded), nil
	}
	return committed(reply, string(valueAt(reply, 0)) == "won"), nil
}

// read is linearizable. A transaction that only reads does not go through etcd's log.
func (r *etcdRequest) read(ctx context.Context, c *clientv3.Client) error {
	if len(r.keys) == 1 {
		reply, err := c.Get(ctx, r.keys[0])
		if err == nil {
			r.call.Saw(valueOf(reply))
		}
		return err
	}
	reply, err := c.Txn(ctx).Then(r.ops(clientv3.NoLease)...).Commit()
	if err != nil {
		return err
	}
	for i := range reply.Responses {
		r.call.Saw(valueAt(reply, i))
	}
	return nil
}

func committed(reply *clientv3.TxnResponse, won bool) load.Answer {
	return load.Answer{Kind: history.Committed, Won: won, Position: history.Position{Term: reply.Header.RaftTerm}}
}

// valueAt returns the value that a transaction's i'th operation read.
func valueAt(reply *clientv3.TxnResponse, i int) []byte {
	return valueOf((*clientv3.GetResponse)(reply.Responses[i].GetResponseRange()))
}

func valueOf(r *clientv3.GetResponse) []byte {
	if len(r.Kvs) == 0 {
		return nil
	}
	return r.Kvs[0].Value
}
