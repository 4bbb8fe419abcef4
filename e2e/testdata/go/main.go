// Uses redsync, redislock and redis_rate, for TestLockAndRateLimitLibraries. It is a module of its own, so that Verdict does not require them.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

func expect(want string, got ...any) {
	if fmt.Sprint(got) != "["+want+"]" {
		panic(fmt.Sprintf("got %v, want %s", got, want))
	}
}

func must(err error) { expect("<nil>", err) }

func main() {
	ctx, name := context.Background(), os.Args[4]
	rdb := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{net.JoinHostPort(os.Args[1], os.Args[2])}, IsClusterMode: os.Args[3] == "cluster"})

	locks := redsync.New(goredis.NewPool(rdb))
	options := []redsync.Option{redsync.WithExpiry(10 * time.Minute), redsync.WithTries(1)}
	ours, theirs := locks.NewMutex(name, options...), locks.NewMutex(name, options...)
	must(ours.Lock())
	expect("true", theirs.Lock() != nil)
	expect("true <nil>", fmt.Sprint(ours.Extend()))
	expect("true <nil>", fmt.Sprint(ours.Unlock()))
	must(theirs.Lock())

	lock, err := redislock.Obtain(ctx, rdb, name+"2", time.Minute, nil)
	must(err)
	_, err = redislock.Obtain(ctx, rdb, name+"2", time.Minute, nil)
	expect(redislock.ErrNotObtained.Error(), err)
	must(lock.Refresh(ctx, time.Hour, nil))
	ttl, err := lock.TTL(ctx)
	expect("true <nil>", ttl > time.Minute, err)
	must(lock.Release(ctx))

	limiter := redis_rate.NewLimiter(rdb)
	for _, want := range []string{"1 false", "1 false", "1 false", "0 true"} {
		result, err := limiter.Allow(ctx, name, redis_rate.PerHour(3))
		must(err)
		expect(want, result.Allowed, result.RetryAfter > 0)
	}
	must(limiter.Reset(ctx, name))
	result, err := limiter.AllowAtMost(ctx, name, redis_rate.PerHour(4), 9)
	must(err)
	expect("4", result.Allowed)
	fmt.Println("ok")
}
