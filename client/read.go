package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// An Item is what a read found under one key: whether it was Found, and its Value. GetV also gives the
// Version, which rises with every write to the key and never repeats, and the TTL, which is zero if the key does not expire.
type Item = engine.Item

// Get reads key. Every read is linearizable: it sees all writes committed before it began.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	return only(c.read(ctx, "GET", key))
}

// GetV reads key with its version and time to live.
func (c *Client) GetV(ctx context.Context, key string) (Item, error) {
	return only(c.read(ctx, "GETV", key))
}

// MGet reads keys, which must share a {tag}, at one instant.
func (c *Client) MGet(ctx context.Context, keys ...string) ([]Item, error) {
	return c.read(ctx, "MGET", keys...)
}

// A ReadFunc receives an item for each key, or an error, under the same rules as
// the callback of [Client.Start]. The items and their values are valid only until it returns.
type ReadFunc func(items []Item, err error)

type readCaller ReadFunc

func (f readCaller) Finished(r engine.Report, items []Item) { f(items, r.Err) }

// StartGet is [Client.Get] with a callback.
func (c *Client) StartGet(key []byte, done ReadFunc) { c.startRead("GET", [][]byte{key}, nil, done) }

// StartGetV is [Client.GetV] with a callback.
func (c *Client) StartGetV(key []byte, done ReadFunc) { c.startRead("GETV", [][]byte{key}, nil, done) }

// StartMGet is [Client.MGet] with a callback.
func (c *Client) StartMGet(keys [][]byte, done ReadFunc) { c.startRead("MGET", keys, nil, done) }

func (c *Client) startRead(name string, keys [][]byte, refuse error, done ReadFunc) engine.Handle {
	slot := 0
	if len(keys) > 0 {
		slot = cluster.Slot(keys[0])
	} else {
		refuse = ErrLimit
	}
	for i := 1; i < len(keys); i++ {
		if cluster.Slot(keys[i]) != slot {
			refuse = ErrCrossSlot
		}
	}
	return c.engine.Submit(slot, c.engine.Now(), refuse, func(r *engine.Request) {
		cmd := Command{body: r.Data.Body}
		cmd.begin(name)
		for _, key := range keys {
			cmd.body = resp.AppendBulk(cmd.body, key)
		}
		r.Kind = settle.Read
		r.Data = engine.Job{Body: cmd.body, Words: 1 + len(keys), Items: int32(len(keys)), Versioned: name == "GETV", Caller: readCaller(done)}
	})
}

func (c *Client) read(ctx context.Context, name string, keys ...string) ([]Item, error) {
	type result struct {
		items []Item
		err   error
	}
	r := await(ctx, func(refuse error, done func(result)) engine.Handle {
		return c.startRead(name, asBytes(keys), refuse, func(items []Item, err error) {
			items = slices.Clone(items)
			for i := range items {
				items[i].Value = bytes.Clone(items[i].Value)
			}
			done(result{items, err})
		})
	})
	return r.items, r.err
}

func only(items []Item, err error) (Item, error) {
	if err != nil {
		return Item{}, err
	}
	return items[0], nil
}
