package client

import (
	"bytes"
	"context"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

// An Item is what a read found under one key: whether it was Found, and its Value. GetV also gives the
// Version, which rises with every write to the key and never repeats, and the TTL, which is zero if the key does not expire.
type Item = engine.Item

// Get reads key. Every read is linearizable: it sees all writes committed before it began.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	return c.readOne(ctx, "GET", key)
}

// GetV reads key with its version and time to live.
func (c *Client) GetV(ctx context.Context, key string) (Item, error) {
	return c.readOne(ctx, "GETV", key)
}

// MGet reads keys, which must share a {tag}, at one instant.
func (c *Client) MGet(ctx context.Context, keys ...string) ([]Item, error) {
	w := c.newWaiter()
	defer c.recycle(w)
	w.items = make([]Item, 0, len(keys))
	w.wait(ctx, startRead(c, "MGET", keys, ctx.Err(), (*readWaiter)(w)))
	if w.err != nil {
		return nil, w.err
	}
	return w.items, nil
}

func (c *Client) readOne(ctx context.Context, name, key string) (Item, error) {
	w := c.newWaiter()
	defer c.recycle(w)
	w.items = w.one[:0]
	w.wait(ctx, startRead(c, name, []string{key}, ctx.Err(), (*readWaiter)(w)))
	if w.err != nil {
		return Item{}, w.err
	}
	return w.items[0], nil
}

// A ReadFunc receives an item for each key, or an error, under the same rules as
// the callback of [Client.Start]. The items and their values are valid only until it returns.
type ReadFunc func(items []Item, err error)

type readCaller ReadFunc

func (f readCaller) Finished(r engine.Report, items []Item) { f(items, r.Err) }

// StartGet is [Client.Get] with a callback.
func (c *Client) StartGet(key []byte, done ReadFunc) {
	c.startOne("GET", key, done)
}

// StartGetV is [Client.GetV] with a callback.
func (c *Client) StartGetV(key []byte, done ReadFunc) {
	c.startOne("GETV", key, done)
}

// startOne is not inlined: in the caller's package, the compiler would put the list of keys on the heap.
//
//go:noinline
func (c *Client) startOne(name string, key []byte, done ReadFunc) {
	c.startValues(name, [][]byte{key}, done)
}

// StartMGet is [Client.MGet] with a callback.
func (c *Client) StartMGet(keys [][]byte, done ReadFunc) {
	c.startValues("MGET", keys, done)
}

func startRead[K string | []byte](c *Client, name string, keys []K, refuse error, caller engine.Caller) engine.Handle {
	slot, err := slotOfAll(keys)
	if err != nil {
		refuse = err
	}
	return engine.SubmitRead(c.engine, name, slot, keys, refuse, caller)
}

// startValues starts a read that cannot be abandoned. A GET or an MGET may then share its request with others.
func (c *Client) startValues(name string, keys [][]byte, done ReadFunc) {
	slot, err := slotOfAll(keys)
	if err != nil || name == "GETV" || !c.engine.Bundle(name, slot, keys, readCaller(done)) {
		engine.SubmitRead(c.engine, name, slot, keys, err, readCaller(done))
	}
}

func slotOfAll[K string | []byte](keys []K) (slot int, err error) {
	if len(keys) == 0 {
		return 0, ErrLimit
	}
	first := []byte(keys[0])
	tag, tagged := cluster.Tag(first)
	slot = cluster.SlotOfTag(tag)
	var throughTag []byte // a key that begins with it has the same tag
	if tagged && len(keys) > 1 {
		throughTag = first[:bytes.IndexByte(first, '{')+len(tag)+2]
	}
	for _, key := range keys[1:] {
		sameTag := tagged && bytes.HasPrefix([]byte(key), throughTag)
		if !sameTag && cluster.Slot([]byte(key)) != slot {
			return slot, ErrCrossSlot
		}
	}
	return slot, nil
}
