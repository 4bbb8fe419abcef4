package api

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// maxItemHead is the most that an item takes besides its value.
const maxItemHead = 32

// An itemsForm appends the reply to a read that was answered, with an item for each key.
type itemsForm func(dst []byte, k *call, items command.Items) []byte

// read returns the handler of a command whose arguments are all keys.
func read(kind command.QueryKind, f itemsForm) func(*conn, [][]byte) error {
	reply := func(dst []byte, k *call) []byte {
		switch r := k.request(); {
		case r.Refused:
			return appendFailure(dst, errRefused)
		case len(r.Items) == 0:
			return appendFailure(dst, errReplyTooLarge)
		default:
			return f(dst, k, r.Items)
		}
	}
	return func(c *conn, args [][]byte) error { return c.startRead(kind, args[1:], reply) }
}

func (c *conn) startRead(kind command.QueryKind, keys [][]byte, f form) error {
	slot, err := c.route(keys)
	if err != nil {
		return err
	}
	values, reserve := 0, len(keys)*maxItemHead
	if kind == command.Values {
		values, reserve = len(keys), len(keys)*int(c.guess)
	}
	k := c.newCall(sizeOf(keys)+reserve, f)
	q := command.NewQuery(k.buf, kind)
	for _, key := range keys {
		q = q.With(key)
	}
	k.slot, k.buf, k.values, k.reserve = slot, q, values, reserve
	r := k.request()
	r.Kind, r.Group, r.Query = request.Read, c.groupOf(slot), q
	c.start(k)
	return nil
}

func valueForm(dst []byte, k *call, items command.Items) []byte {
	for it := range items.All() {
		if it.Version == 0 {
			dst = k.version.AppendNull(dst)
		} else {
			dst = resp.AppendBulk(dst, it.Value)
		}
	}
	return dst
}

func valuesForm(dst []byte, k *call, items command.Items) []byte {
	return valueForm(resp.AppendArray(dst, k.values), k, items)
}

func versionedForm(dst []byte, k *call, items command.Items) []byte {
	it := first(items)
	dst = valueForm(resp.AppendArray(dst, 3), k, items)
	return appendInts(dst, int64(it.Version), ttlOf(it, milliseconds))
}

func existsForm(dst []byte, _ *call, items command.Items) []byte {
	var present int64
	for it := range items.All() {
		if it.Version != 0 {
			present++
		}
	}
	return resp.AppendInt(dst, present)
}

func lengthForm(dst []byte, _ *call, items command.Items) []byte {
	return resp.AppendInt(dst, int64(first(items).Size))
}

func ttlForm(u unit) itemsForm {
	return func(dst []byte, _ *call, items command.Items) []byte {
		return resp.AppendInt(dst, ttlOf(first(items), u))
	}
}

// ttlOf is -2 for an absent key, -1 for one that does not expire, and otherwise
// the time left, to the nearest unit.
func ttlOf(it command.Item, u unit) int64 {
	switch {
	case it.Version == 0:
		return -2
	case it.TTL == 0:
		return -1
	}
	return (it.TTL + int64(u)/2) / int64(u)
}

func first(items command.Items) command.Item {
	for it := range items.All() {
		return it
	}
	return command.Item{}
}
