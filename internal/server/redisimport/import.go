// Package redisimport copies the strings of a Redis server or cluster into Verdict.
package redisimport

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/model/command"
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

// Scan passes every key at url to visit, a page at a time. If url names a
// node of a Redis Cluster, it covers all masters. It changes nothing there.
func Scan(ctx context.Context, url string, visit Visit) error {
	options, err := redis.ParseURL(url)
	if err != nil {
		return errors.New("give the source as redis://[USER:PASSWORD@]HOST:PORT[/DB], or rediss:// for TLS") // err could show the password
	}
	first := redis.NewClient(options)
	defer first.Close()
	info, err := first.Info(ctx, "cluster").Result()
	if err != nil {
		return fmt.Errorf("asking Redis at %s: %w", options.Addr, err)
	}
	if !strings.Contains(info, "cluster_enabled:1") {
		return scanNode(ctx, first, visit)
	}
	return scanCluster(ctx, options, visit)
}

// scanNode reads each page while visit takes none, so a key's time to live is at most one page old.
func scanNode(ctx context.Context, node *redis.Client, visit Visit) error {
	for cursor := uint64(0); ; {
		names, next, err := node.Scan(ctx, cursor, "", pageKeys).Result()
		if err != nil {
			return fmt.Errorf("scanning Redis at %s: %w", node.Options().Addr, err)
		}
		keys, refused, err := read(ctx, node, names)
		if err != nil {
			return fmt.Errorf("reading from Redis at %s: %w", node.Options().Addr, err)
		}
		if err := visit(keys, refused); err != nil || next == 0 {
			return err
		}
		cursor = next
	}
}

// read fetches each key's type, value and time to live at one instant. It leaves out those that have gone.
func read(ctx context.Context, node *redis.Client, names []string) (keys []Key, refused []Refusal, err error) {
	pipe := node.Pipeline()
	var replies []*redis.Cmd
	for _, name := range names {
		pipe.Do(ctx, "MULTI")
		pipe.Do(ctx, "TYPE", name)
		pipe.Do(ctx, "GETRANGE", name, 0, command.MaxValue) // one byte more than fits
		pipe.Do(ctx, "PTTL", name)
		replies = append(replies, pipe.Do(ctx, "EXEC"))
	}
	if _, err := pipe.Exec(ctx); err != nil {
		return nil, nil, err
	}
	for i, name := range names {
		reply, err := replies[i].Slice()
		if err != nil || len(reply) != 3 {
			return nil, nil, fmt.Errorf("the reply for %q is %v", name, replies[i])
		}
		kind := fmt.Sprint(reply[0])
		value, isText := reply[1].(string)
		left, isNumber := reply[2].(int64)
		switch {
		case kind == "none" || isNumber && left == 0:
		case kind != "string":
			refused = append(refused, Refusal{name, "it is a " + kind})
		case !isText || !isNumber:
			return nil, nil, fmt.Errorf("the reply for %q is %v", name, reply)
		case len(name) > command.MaxKey:
			refused = append(refused, Refusal{name, "the key is over 1 KiB"})
		case len(value) > command.MaxValue:
			refused = append(refused, Refusal{name, "its value is over 1 MiB"})
		case left > longestTTL.Milliseconds():
			refused = append(refused, Refusal{name, "its time to live is over 290 years"})
		default:
			keys = append(keys, Key{name, value, time.Duration(max(left, 0)) * time.Millisecond})
		}
	}
	return keys, refused, nil
}

// longestTTL is about the most that a Duration can hold.
const longestTTL = 290 * 365 * 24 * time.Hour
