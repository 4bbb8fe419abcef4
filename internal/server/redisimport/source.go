package redisimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// batchBytes bounds the values that one pipeline asks for. Redis counts their replies towards its maxmemory.
	batchBytes = 1 << 20
	// leastRoom is what a Redis that evicts must have free. It allows for a batch, a page of names and the buffers around them.
	leastRoom = 4 << 20
)

// A source is one connection to Redis, which is never opened again. A cursor means something
// only to the process that gave it, and a new connection may lead to another.
type source struct {
	*redis.Conn
	options redis.Options
	first   map[string]string // its INFO, at the start
}

// withSource connects for as long as use runs.
func withSource(ctx context.Context, options redis.Options, use func(*source) error) (err error) {
	s := &source{options: options}
	options.MaxRetries, options.DisableIdentity = -1, true
	options.ReadTimeout = cmp.Or(options.ReadTimeout, time.Minute)
	client := redis.NewClient(&options)
	defer client.Close()
	s.Conn = client.Conn()
	defer s.Close()
	if s.first, err = s.info(ctx); err != nil {
		return s.failed(err)
	}
	return use(s)
}

// keepOpenDuring pings Redis while step runs, since it may be set to close idle connections. If that fails, so does the next command.
func (s *source) keepOpenDuring(ctx context.Context, step func() error) error {
	done := make(chan error)
	go func() { done <- step() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(250 * time.Millisecond):
			s.Ping(ctx)
		}
	}
}

func (s *source) info(ctx context.Context) (map[string]string, error) {
	text, err := s.Info(ctx).Result()
	info := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info, err
}

// An unfit error says why a source cannot be copied whole, and what to do.
type unfit struct{ error }

func (s *source) unfit(format string, args ...any) error {
	return unfit{fmt.Errorf("the import is unfinished: Redis at %s %s", s.options.Addr, fmt.Sprintf(format, args...))}
}

func (s *source) failed(err error) error {
	if _, explained := errors.AsType[unfit](err); explained {
		return err
	}
	return fmt.Errorf("keys may be missing, so run the import again: Redis at %s: %w", s.options.Addr, err)
}

// check fails if Redis may lack keys, or if reading a batch could make it drop some.
func (s *source) check(ctx context.Context) error {
	info, err := s.info(ctx)
	if err != nil {
		return s.failed(err)
	}
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(info[name], 10, 64) // an old release may lack it
		return n
	}
	const stopEvicting = "run 'CONFIG SET maxmemory-policy noeviction' there, and import again"
	evicts := number("maxmemory") > 0 && info["maxmemory_policy"] != "noeviction"
	switch {
	case info["role"] == "slave":
		return s.unfit("is a replica, which may lack keys; import from its master, %s", net.JoinHostPort(info["master_host"], info["master_port"]))
	case info["run_id"] != s.first["run_id"]:
		return s.unfit("is another process than at the start; import again")
	case info["evicted_keys"] != s.first["evicted_keys"]:
		return s.unfit("has evicted keys meanwhile, which may be in neither store; %s", stopEvicting)
	case evicts && number("evicted_keys") > 0: // it evicts before it answers, and does not say when
		return s.unfit("has evicted %d keys so far, perhaps some for this connection; to copy the rest, %s", number("evicted_keys"), stopEvicting)
	case evicts && number("maxmemory")-number("used_memory")+number("mem_not_counted_for_evict") < leastRoom:
		return s.unfit("is so full that reading could make it evict keys; %s", stopEvicting)
	}
	return nil
}
