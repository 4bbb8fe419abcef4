package redisimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// batchBytes bounds the values that one pipeline asks for. Redis counts their replies towards its maxmemory.
	batchBytes = 1 << 20
	// leastRoom is what a Redis that evicts must have free. It allows for a batch, a page of names and the buffers around them.
	leastRoom = 4 << 20
	// pingEvery is well below the shortest time after which Redis can be set to close an idle connection.
	pingEvery = 250 * time.Millisecond
)

// A server is one connection to Redis, which is never opened again. A cursor or a count
// means something only to the process that gave it, and a new connection may lead to another.
type server struct {
	*redis.Client
	name   string            // for messages
	first  map[string]string // its INFO, at the start
	writes writeCounter
	share  *share // nil outside a Redis Cluster

	fieldsAlwaysLast atomic.Bool // it is known to lack HPTTL
}

// connect returns a server that the caller must close.
func connect(ctx context.Context, options redis.Options) (*server, error) {
	asGiven := options
	asGiven.DialTimeout = cmp.Or(options.DialTimeout, 5*time.Second)
	var dialled atomic.Bool
	options.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if dialled.Swap(true) {
			return nil, errors.New("the connection has broken")
		}
		return redis.NewDialer(&asGiven)(ctx, network, addr)
	}
	options.PoolSize, options.MinIdleConns, options.ConnMaxIdleTime, options.ConnMaxLifetime = 1, 0, -1, 0
	options.MaxRetries, options.DialerRetries, options.DisableIdentity, options.Protocol = -1, 1, true, 2
	options.ReadTimeout = cmp.Or(options.ReadTimeout, time.Minute)
	s := &server{Client: redis.NewClient(&options), name: "Redis at " + options.Addr}
	var err error
	if s.first, err = s.info(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("cannot read %s: %w%s", s.name, err, adviceOn(err, options.TLSConfig))
	}
	go s.keepOpen(ctx)
	return s, nil
}

// keepOpen pings Redis until that fails, as it does after Close. The next command then fails too.
func (s *server) keepOpen(ctx context.Context) {
	for {
		time.Sleep(pingEvery)
		err := s.Ping(ctx).Err()
		if _, answered := errors.AsType[redis.Error](err); err != nil && !answered {
			return
		}
	}
}

func (s *server) info(ctx context.Context, sections ...string) (map[string]string, error) {
	text, err := s.Info(ctx, sections...).Result()
	info := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info, err
}

// An unfit error says why a source cannot be copied whole, and what to do.
type unfit struct{ error }

func (s *server) unfit(format string, args ...any) error {
	return unfit{fmt.Errorf("the import is unfinished: %s %s", s.name, fmt.Sprintf(format, args...))}
}

func (s *server) failed(err error) error {
	if _, explained := errors.AsType[unfit](err); explained {
		return err
	}
	if redis.HasErrorPrefix(err, "NOPERM") || redis.HasErrorPrefix(err, "unknown command") {
		return s.unfit("refuses a command that the import needs; allow it, or import its file with --rdb: %v", err)
	}
	return fmt.Errorf("keys may be missing, so run the import again: %s: %w", s.name, err)
}

// check fails if Redis may lack keys, or if reading a batch could make it drop some.
func (s *server) check(ctx context.Context) error {
	info, err := s.info(ctx)
	if err != nil {
		return s.failed(err)
	}
	return s.judge(info)
}

func (s *server) judge(info map[string]string) error {
	switch {
	case info["role"] == "slave":
		return s.unfit("is a replica, which may lack keys; import from its master, %s", net.JoinHostPort(info["master_host"], info["master_port"]))
	case info["run_id"] != s.first["run_id"]:
		return s.unfit("is another process than at the start; import again")
	}
	return s.judgeEviction(info)
}

func (s *server) judgeEviction(info map[string]string) error {
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(info[name], 10, 64) // an old release may lack it
		return n
	}
	const advice = "import its file with --rdb, which evicts nothing. " +
		"'CONFIG SET maxmemory-policy noeviction' also lets the import run, but at the very limit, connecting to send that evicts keys"
	evicts := number("maxmemory") > 0 && info["maxmemory_policy"] != "noeviction"
	switch {
	case info["evicted_keys"] != s.first["evicted_keys"]:
		return s.unfit("has evicted keys meanwhile, which may be in neither store; %s", advice)
	case evicts && number("evicted_keys") > 0: // it evicts before it answers, and does not say when
		return s.unfit("has evicted %d keys so far, perhaps some for this connection, and its last saved file may still have them; %s", number("evicted_keys"), advice)
	case evicts && number("maxmemory")-number("used_memory")+number("mem_not_counted_for_evict") < leastRoom:
		return s.unfit("is so full that reading could make it evict keys; %s", advice)
	}
	return nil
}
