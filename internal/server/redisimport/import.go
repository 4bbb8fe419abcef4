// Package redisimport copies the strings of a Redis server or cluster into Verdict.
package redisimport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A Key is a string with its time to live, which is zero for none.
type Key struct {
	Name, Value string
	TTL         time.Duration
}

// A Refusal is a key that Verdict cannot hold.
type Refusal struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

// pageKeys bounds the memory that one step takes, at 1 MiB for each key.
const pageKeys = 200

// A Visit takes a page of keys. A key may come twice, as Redis's SCAN allows.
type Visit func([]Key, []Refusal) error

// Scan passes every key at url to visit, a page at a time, or fails. If url names a
// node of a Redis Cluster, it covers all masters. It changes nothing there.
// A password that is not empty takes the place of the URL's.
func Scan(ctx context.Context, url, password string, visit Visit) error {
	options, err := redis.ParseURL(url)
	if err != nil {
		return errors.New("give the source as redis://[USER@]HOST:PORT[/DB], or rediss:// for TLS") // err could show a password
	}
	options.Password = cmp.Or(password, options.Password)
	return withSource(ctx, *options, func(s *source) error {
		if s.first["cluster_enabled"] == "1" {
			return scanCluster(ctx, s, visit)
		}
		return s.scan(ctx, visit)
	})
}

// scan reads each page while visit takes none, so a key's time to live is at most one page old.
func (s *source) scan(ctx context.Context, visit Visit) error {
	for cursor, done := uint64(0), false; ; {
		if err := s.check(ctx); err != nil || done {
			return err
		}
		names, next, err := s.Scan(ctx, cursor, "", pageKeys).Result()
		var p page
		for err == nil && len(names) > 0 {
			names, err = p.read(ctx, s, names)
		}
		if err != nil {
			return s.failed(err)
		}
		if err := s.keepOpenDuring(ctx, func() error { return visit(p.keys, p.refused) }); err != nil {
			return err
		}
		cursor, done = next, next == 0
	}
}

// A page is what has been read of one step of a scan.
type page struct {
	keys    []Key
	refused []Refusal
}

func (p *page) refuse(name, reason string) { p.refused = append(p.refused, Refusal{name, reason}) }

// read adds keys to p, but for those that have gone. It returns those that must be read again, since they were changing.
func (p *page) read(ctx context.Context, s *source, names []string) (again []string, err error) {
	names = slices.DeleteFunc(names, p.refusesName)
	pipe := s.Pipeline()
	kinds, sizes := make([]*redis.StatusCmd, len(names)), make([]*redis.IntCmd, len(names))
	for i, name := range names {
		kinds[i], sizes[i] = pipe.Type(ctx, name), pipe.StrLen(ctx, name)
	}
	if err := execute(ctx, pipe); err != nil {
		return nil, err
	}
	var batches [][]string
	var left int64
	for i, name := range names {
		switch kind, size := kinds[i].Val(), sizes[i].Val(); {
		case kind == "none":
		case kind != "string":
			p.refuse(name, "it is a "+kind)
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
		changing, err := p.readValues(ctx, s, batch)
		if err != nil {
			return nil, err
		}
		again = append(again, changing...)
	}
	return again, nil
}

func (p *page) refusesName(name string) bool {
	switch {
	case len(name) > command.MaxKey:
		p.refuse(name, "the key is over 1 KiB")
	case effect.Reserved([]byte(name)):
		p.refuse(name, "the key begins with the prefix that is reserved for pools")
	default:
		return false
	}
	return true
}

// readValues uses no MULTI, which a full Redis refuses. A value goes with a time to live if that is the same before and after it.
func (p *page) readValues(ctx context.Context, s *source, names []string) (changing []string, err error) {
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
			p.refuse(name, "its time to live is over 290 years")
		default:
			p.keys = append(p.keys, Key{name, value, time.Duration(max(left, 0)) * time.Millisecond})
		}
	}
	return changing, nil
}

// execute runs a pipeline. A key that is absent, or of another type, is no error.
func execute(ctx context.Context, pipe redis.Pipeliner) error {
	harmless := func(err error) bool { return err == nil || err == redis.Nil || redis.HasErrorPrefix(err, "WRONGTYPE") }
	replies, err := pipe.Exec(ctx)
	for _, reply := range replies {
		if harmless(err) {
			err = reply.Err()
		}
	}
	if harmless(err) {
		return nil
	}
	return err
}

// longestTTL is about the most that a Duration can hold.
const longestTTL = 290 * 365 * 24 * time.Hour
