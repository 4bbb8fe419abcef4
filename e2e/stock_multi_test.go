package e2e

import (
	"errors"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestTransactionsOfStockClients(t *testing.T) {
	t.Parallel()
	untimed(t)
	addr := startCluster(t, local.Config{}).Addrs()[0]
	t.Run("redis-py", func(t *testing.T) {
		same(t, output(t, "", needRedisPy(t), scriptArgs(t, "testdata/redis_py_multi.py", addr, false)...), "ok\n")
	})
	for name, client := range map[string]stockClient{"go-redis": goRedisTransactions, "ioredis": nodeScript("ioredis-multi")} {
		t.Run(name+"/plain", func(t *testing.T) { client(t, addr, false) })
		t.Run(name+"/cluster", func(t *testing.T) { client(t, addr, true) })
	}
}

func goRedisTransactions(t *testing.T, addr string, clustered bool) {
	for _, protocol := range []int{2, 3} {
		ctx, key := bounded(t), seatKey(t, protocol)
		c := redis.NewUniversalClient(&redis.UniversalOptions{
			Addrs: []string{addr}, IsClusterMode: clustered, Protocol: protocol, ReadTimeout: testTimeout,
		})
		defer c.Close()

		p := c.TxPipeline()
		won, lost, count, seats := p.SetNX(ctx, key, "ann", time.Hour), p.SetNX(ctx, key, "bob", time.Hour), p.Incr(ctx, key+"n"), p.MGet(ctx, key, key+"x")
		_, err := p.Exec(ctx)
		must(t, err)
		same(t, []any{won.Val(), lost.Val(), count.Val(), seats.Val()}, "[true false 1 [ann <nil>]]")

		// sell runs a transaction that watches an absent key, after calling meanwhile.
		sell := func(meanwhile func()) error {
			return c.Watch(ctx, func(tx *redis.Tx) error {
				meanwhile()
				_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, key+"n").Err() })
				return err
			}, key+"x")
		}
		err = sell(func() {
			must(t, c.Set(ctx, key+"x", "cat", 0).Err())
			must(t, c.Del(ctx, key+"x").Err())
		})
		same(t, errors.Is(err, redis.TxFailedErr), true)
		must(t, sell(func() {}))
		same(t, c.Get(ctx, key+"n").Val(), "2")
	}
}

// A watch dies with its connection. A library that reconnects unnoticed then runs the transaction without it.
func TestTheGuidesSettingsLoseNoWatchUnnoticed(t *testing.T) {
	t.Parallel()
	needNodeModules(t, "e2e/testdata/node")
	guide, err := os.ReadFile("../docs/stock-clients.md")
	must(t, err)
	_, port, _ := net.SplitHostPort(startCluster(t, local.Config{Nodes: 1, Groups: 1, Replicas: 1}).Addrs()[0])
	for _, library := range []string{"ioredis", "node-redis"} {
		row := regexp.MustCompile(`(?m)^\| ` + library + ` \|.*$`).FindString(string(guide))
		var settings []string
		for _, m := range regexp.MustCompile("`(\\w+: [^`]+)`").FindAllStringSubmatch(row, -1) {
			settings = append(settings, m[1])
		}
		owner := output(t, "", "node", "testdata/node/lost-watch.mjs", library, strings.Join(settings, ","), port, newID().String())
		if owner != "bob\n" {
			t.Errorf("with %s and %q, bob's seat went to %s", library, settings, owner)
		}
	}
}

// Any other error in a verdict of committed means that nothing was changed, and the guide says to try again.
func TestTheGuideDoesNotAdviseRunningACommittedTransactionAgain(t *testing.T) {
	guide, err := os.ReadFile("../docs/gateways.md")
	must(t, err)
	if !regexp.MustCompile("(?m)^\\| `committed`.*`COMMITTED`.*Do not run it again").Match(guide) {
		t.Error("the guide's table of answers has no row for the error COMMITTED")
	}
}

// For a write with a condition, 0 means that it lost, and the guide says that a later try needs a new ID.
func TestTheGuideDoesNotCallACounterOfZeroALoss(t *testing.T) {
	guide, err := os.ReadFile("../docs/gateways.md")
	must(t, err)
	if !regexp.MustCompile("(?m)^\\| `committed`.*`DECR`.*also if that is 0.*Do not run it again").Match(guide) {
		t.Error("the guide's table of answers has no row for a counter")
	}
}
