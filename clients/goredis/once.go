// Package goredis makes it safe for go-redis to resend writes to Verdict:
//
//	r := goredis.Once(redis.NewClient(&redis.Options{Addr: "127.0.0.1:6400"}))
//
// It is apart from package client, so that users of that do not link go-redis. See docs/gateways.md for the errors.
package goredis

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Once makes each call of r take effect at most once, however often r sends it, and returns r.
// Add other hooks first, or they see each command behind its prefix. Call it before r's first command.
//
// A command that go-redis sends past its hooks, as with AutoPipelineOptions.FullDuplex, fails with [ErrUnguarded].
//
// Do not give it the clients of a ClusterClient's nodes. That resends from outside them, so each copy would get a new ID.
func Once(r *redis.Client) *redis.Client {
	r.AddHook(hook{})
	return r
}

// A hook runs outside go-redis's loops of retries, so every copy of a command has the same ID.
type hook struct{}

func (hook) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		c, err := next(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return guard(c), nil
	}
}

func (hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error { return next(ctx, withID(cmd)) }
}

func (hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		sent := make([]redis.Cmder, len(cmds))
		for i, cmd := range cmds {
			sent[i] = withID(cmd)
		}
		err := next(ctx, sent)
		return cmp.Or(refuseOvertakenReads(sent), err) // which may be only the redis.Nil of such a read
	}
}

// errOvertaken has the code of a read that may simply be made again.
var errOvertaken = errors.New("REFUSED this read was to be sent again after a later write, and might have seen that")

// refuseOvertakenReads fails the reads that were sent again with a write behind them. A read is made anew each time.
func refuseOvertakenReads(cmds []redis.Cmder) (err error) {
	if len(cmds) > 0 && cmds[0].Name() == "multi" { // its reads are a part of its one write
		return nil
	}
	writeFollows := false
	for _, cmd := range slices.Backward(cmds) {
		p, adapted := cmd.(*prefixed)
		if !reads(cmd.Name()) {
			writeFollows = true
		} else if writeFollows && adapted && p.id.copies.Load() > 1 {
			err = errOvertaken
			cmd.SetErr(err)
		}
	}
	return err
}

func reads(name string) bool {
	row := syntax.Named([]byte(name))
	return row != nil && row.Reads || slices.Contains([]string{"scan", "scanv", "changes", "dbsize", "keys"}, name)
}

// A countedID counts how often go-redis has written it.
type countedID struct {
	text   string
	copies atomic.Int32
}

func (id *countedID) String() string { return id.text }

func (id *countedID) MarshalBinary() ([]byte, error) {
	id.copies.Add(1)
	return []byte(id.text), nil
}

// A prefixed command is sent as its own args, and its reply goes to the caller's command.
type prefixed struct {
	redis.Cmder
	args []any
	id   countedID
}

func (p *prefixed) Args() []any { return p.args }

// withID prefixes reads too. The server ignores their IDs, and so no list of writes can be out of date.
func withID(cmd redis.Cmder) redis.Cmder {
	_, adapted := cmd.(*prefixed)
	if name := cmd.Name(); adapted || name == "once" || name == "multi" { // go-redis asserts the type of its MULTI
		return cmd
	}
	args := cmd.Args()
	p := &prefixed{Cmder: cmd, id: countedID{text: client.NewID().String()}}
	p.args = append(append(make([]any, 0, 2+len(args)), "once", &p.id), args...)
	return p
}
