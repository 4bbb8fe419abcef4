package redisimport

// This file has all that is particular to strings: reading them from either store, and writing them.

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// longestTTL is about the most that a Duration can hold.
const longestTTL = 290 * 365 * 24 * time.Hour

// readStrings adds strings to p, but for those that have gone, and returns those that were changing.
// It asks for the lengths first, and then for at most batchBytes at a time.
func readStrings(ctx context.Context, s *server, p *Page, names []string) (again []string, err error) {
	pipe, sizes := s.Pipeline(), make([]*redis.IntCmd, len(names))
	for i, name := range names {
		sizes[i] = pipe.StrLen(ctx, name)
	}
	if err := execute(ctx, pipe); err != nil {
		return nil, err
	}
	var batches [][]string
	var left int64
	for i, name := range names {
		switch size := sizes[i].Val(); {
		case size > command.MaxValue:
			p.refuse(name, "its value is over 1 MiB")
		case len(batches) == 0 || size > left:
			batches, left = append(batches, []string{name}), batchBytes-size
		default:
			batches[len(batches)-1], left = append(batches[len(batches)-1], name), left-size
		}
	}
	for i, batch := range batches {
		if i > 0 {
			if err := s.check(ctx); err != nil {
				return nil, err
			}
		}
		changing, err := readValues(ctx, s, p, batch)
		if err != nil {
			return nil, err
		}
		again = append(again, changing...)
	}
	return again, nil
}

// readValues uses no MULTI, which a full Redis refuses. A value goes with a time to live if that is the same before and after it.
func readValues(ctx context.Context, s *server, p *Page, names []string) (changing []string, err error) {
	type replies struct{ before, value, after *redis.Cmd }
	pipe, asked, began := s.Pipeline(), make([]replies, len(names)), time.Now()
	for i, name := range names {
		asked[i] = replies{pipe.Do(ctx, "PTTL", name), pipe.Do(ctx, "GET", name), pipe.Do(ctx, "PTTL", name)}
	}
	if err := execute(ctx, pipe); err != nil {
		return nil, err
	}
	took := time.Since(began).Milliseconds() + 1
	for i, name := range names {
		const absent, lasting = -2, -1
		value, isText := asked[i].value.Val().(string)
		before, err1 := asked[i].before.Int64()
		left, err2 := asked[i].after.Int64()
		switch {
		case err1 != nil || err2 != nil:
			return nil, cmp.Or(err1, err2)
		case left == absent || left == 0:
		case !isText || len(value) > command.MaxValue || (left == lasting) != (before == lasting) || left > before || left < before-took:
			changing = append(changing, name)
		case left > longestTTL.Milliseconds():
			p.refuse(name, errLongTTL.Error())
		default:
			p.Strings = append(p.Strings, Key{name, value, expiry(time.Duration(max(left, 0)) * time.Millisecond)})
		}
	}
	return changing, nil
}

// writeString makes cmd the write that copies key. Without replace, it loses if Verdict has the key.
func writeString(cmd *client.Command, key Key, replace bool) {
	args := [][]byte{[]byte(key.Value)}
	if !replace {
		args = append(args, []byte("NX"))
	}
	if !key.Expires.IsZero() {
		args = append(args, []byte("PX"), millisUntil(key.Expires))
	}
	cmd.Raw("SET", []byte(key.Name), args...)
}

// millisUntil returns a time to live, rounded up.
func millisUntil(expires time.Time) []byte {
	return strconv.AppendInt(nil, max(time.Until(expires).Milliseconds(), 0)+1, 10)
}

// A fetched is what Verdict has under the name of a key.
type fetched struct {
	key       *Key // nil if it is absent
	otherType bool
}

// fetchStrings reads Verdict's copies of keys, all at once.
func fetchStrings(c *client.Client, keys []Key) ([]fetched, error) {
	copies, errs := make([]fetched, len(keys)), make([]error, len(keys))
	var open sync.WaitGroup
	for i, key := range keys {
		open.Add(1)
		c.StartGetV([]byte(key.Name), func(items []client.Item, err error) {
			defer open.Done()
			switch reply, _ := errors.AsType[client.ServerError](err); {
			case reply.Code() == "WRONGTYPE":
				copies[i].otherType = true
			case err != nil:
				errs[i] = err
			case items[0].Found:
				copies[i].key = &Key{key.Name, string(items[0].Value), expiry(items[0].TTL)}
			}
		})
	}
	open.Wait()
	return copies, cmp.Or(errs...)
}
