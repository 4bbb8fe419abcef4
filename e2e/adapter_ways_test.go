package e2e

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/clients/goredis"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func TestIoredisSendsNothingLateOrOutsideItsTransaction(t *testing.T) {
	t.Parallel()
	untimed(t)
	argv := inNode(t, "testdata/adapters/ways.mjs")
	c := startCluster(t, withoutElections)
	_, port, _ := net.SplitHostPort(startSidecar(t, c).addr)
	for way := range strings.FieldsSeq(`offline offline-pipeline offline-transaction offline-script behind-a-block blocking-timeout
		forgotten-script unpipelined-multi unpipelined-cut unpipelined-dropped-exec unpipelined-resent unpipelined-resent-without-multi
		lost-watched-exec no-ready-check reconnect-on-error overtaken-read overtaken-transaction autopipelining no-resending no-offline-queue resp2`) {
		t.Run(way, func(t *testing.T) {
			same(t, strings.TrimSpace(output(t, "", argv[0], append(argv[1:], port, way, c.Addrs()[0])...)), "ok")
		})
	}
}

// The reply to an EXEC is lost. The adapter's word for it must lead CANCEL to the tag's group, and not to that of the bare key.
func TestAnAdaptersWordForAWriteInDoubtNamesTheProxysTag(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	node, tag := dial(t, c.Addrs()[0]), "shop"
	groupOf := func(key string) any { return node.do("LOCATE", key).([]any)[0] }
	const way = "lost-watched-exec"
	for groupOf(tag) == groupOf(way) || groupOf(tag) == groupOf("no-ready-check") || groupOf(tag) == groupOf("other-info") {
		tag += "s"
	}
	_, port, _ := net.SplitHostPort(startSidecar(t, c, "--tag", tag).addr)
	for _, way := range []string{way, "no-ready-check", "other-info"} {
		t.Run("ioredis "+way, func(t *testing.T) {
			argv := append(inNode(t, "testdata/adapters/ways.mjs"), port, way, c.Addrs()[0])
			same(t, output(t, "", argv[0], argv[1:]...), "ok\n")
		})
	}
	textOf(t, "../clients/python/verdict/adapter.py") // for the test cache
	for name, find := range map[string]func(*testing.T) string{"oldest": needRedisPy, "newest": needNewestRedisPy} {
		for _, library := range []string{"redis", "redis.asyncio"} {
			t.Run(name+" "+library, func(t *testing.T) {
				key := "{" + way + "}" + name + library
				program := tempFile(t, "lost_exec.py", textOf(t, "testdata/adapters/lost_exec.py"))
				said := strings.Fields(output(t, "", "env", "PYTHONPATH=../clients/python", find(t), "-B", program, port, library, key))
				same(t, said[0], "UNKNOWN")
				same(t, node.do("CANCEL", key, said[1]).([]any)[0], "committed")
			})
		}
	}
}

// The INFO of b01ab46a's proxy lacks the tag.
func TestAnAdapterNamesNoBareIDAtAProxyThatHidesItsTag(t *testing.T) {
	open := mark.OpenBug(t, "door11-3", "a bare ID")
	t.Parallel()
	untimed(t)
	_, port, _ := net.SplitHostPort(startSidecar(t, startCluster(t, withoutElections), "--tag", "shop").addr)
	argv := append(inNode(t, "testdata/adapters/ways.mjs"), port, "old-info")
	if said := output(t, "", argv[0], argv[1:]...); strings.HasPrefix(said, "UNKNOWN") && !strings.Contains(said, "{") {
		open.Errorf("a bare ID: %s", said)
	}
}

func TestInRedisPyAWatchDiesWithItsConnection(t *testing.T) {
	t.Parallel()
	untimed(t)
	textOf(t, "../clients/python/verdict/adapter.py") // for the test cache
	_, port, _ := net.SplitHostPort(startSidecar(t, startCluster(t, withoutElections)).addr)
	for name, find := range map[string]func(*testing.T) string{"oldest": needRedisPy, "newest": needNewestRedisPy} {
		for _, style := range []string{"sync", "asyncio"} {
			t.Run(name+" "+style, func(t *testing.T) {
				program := tempFile(t, "watches.py", textOf(t, "testdata/adapters/watches.py"))
				same(t, strings.TrimSpace(output(t, "", "env", "PYTHONPATH=../clients/python", find(t), "-B", program, port, style)), "ok")
			})
		}
	}
}

// Each way of sending loses its reply. One that go-redis takes past its hooks must be refused instead.
func TestNoModeOfGoRedisPassesTheAdapterBy(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	node, ctx := dial(t, c.Addrs()[0]), bounded(t)
	addr := "127.0.0.1:" + startProxyKiller(t, c)
	duplex := &redis.AutoPipelineOptions{FullDuplex: true}
	for name, way := range map[string]func(*redis.Client) (redis.Cmdable, error){
		"timeout":     func(r *redis.Client) (redis.Cmdable, error) { return r.WithTimeout(testTimeout), nil },
		"auto":        func(r *redis.Client) (redis.Cmdable, error) { return r.AutoPipeline() },
		"async":       func(r *redis.Client) (redis.Cmdable, error) { return r.AsyncAutoPipeline() },
		"duplex":      func(r *redis.Client) (redis.Cmdable, error) { return r.AutoPipelineWithOptions(duplex) },
		"duplexAsync": func(r *redis.Client) (redis.Cmdable, error) { return r.AsyncAutoPipelineWithOptions(duplex) },
	} {
		r := goredis.Once(redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: testTimeout}))
		via, err := way(r)
		must(t, err)
		sum, err := via.Incr(ctx, "lose:"+name).Result()
		if strings.HasPrefix(name, "duplex") {
			same(t, errors.Is(err, goredis.ErrUnguarded), true)
			same(t, node.do("EXISTS", "lose:"+name), 0)
		} else {
			must(t, err)
			same(t, sum, 1)
			node.expect("1", "GET", "lose:"+name)
		}
		messages := r.Subscribe(ctx, "news")
		_, err = messages.Receive(ctx)
		must(t, errors.Join(err, messages.Close(), r.Close()))
	}
}

func TestAResentPipelineDoesNotReadItsOwnFuture(t *testing.T) {
	t.Parallel()
	untimed(t)
	ctx, port := bounded(t), startProxyKiller(t, startCluster(t, withoutElections))
	r := goredis.Once(redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port, ReadTimeout: testTimeout}))
	defer r.Close()
	for key, want := range map[string]string{"lose:go": "REFUSED", "kept": "redis:"} {
		p := r.Pipeline()
		before, sum, after := p.Get(ctx, key), p.Incr(ctx, key), p.Get(ctx, key)
		p.Exec(ctx)
		same(t, strings.Fields(fmt.Sprint(before.Err()))[0], want)
		same(t, fmt.Sprint(sum.Val(), after.Val()), "11")
	}
	program := tempFile(t, "future.py", `
import asyncio, sys, redis, redis.asyncio, verdict
def calls(library, key):
    return verdict.once(library.Redis(host="127.0.0.1", port=int(sys.argv[1]))).pipeline(transaction=False).get(key).incr(key).get(key)
async def awaited():
    return await calls(redis.asyncio, "lose:asyncio").execute(raise_on_error=False)
for before, *rest in calls(redis, "lose:sync").execute(raise_on_error=False), asyncio.run(awaited()), calls(redis, "safe").execute():
    print(str(before).split()[0], *rest)
`)
	same(t, output(t, "", "env", "PYTHONPATH=../clients/python", needNewestRedisPy(t), "-B", program, port), "REFUSED 1 b'1'\nREFUSED 1 b'1'\nNone 1 b'1'\n")
}

func TestRedisPyRefusesAResentReadOnlyIfAWriteHadToWaitForIt(t *testing.T) {
	t.Parallel()
	untimed(t)
	textOf(t, "../clients/python/verdict/adapter.py") // for the test cache
	c := startCluster(t, withoutElections)
	program := tempFile(t, "resent_reads.py", textOf(t, "testdata/adapters/resent_reads.py"))
	for _, each := range []struct {
		flags []string
		want  string
	}{
		{nil, "None REFUSED REFUSED REFUSED REFUSED REFUSED\n"},
		{[]string{"--tag", "shop"}, "REFUSED REFUSED REFUSED REFUSED REFUSED REFUSED\n"},
	} {
		_, port, _ := net.SplitHostPort(startSidecar(t, c, each.flags...).addr)
		same(t, output(t, "", "env", "PYTHONPATH=../clients/python", needNewestRedisPy(t), "-B", program, port), each.want+each.want)
	}
}

func TestTheAdaptersKnowEveryRead(t *testing.T) {
	for _, path := range []string{"../clients/python/verdict/adapter.py", "../clients/node/adapter.mjs"} {
		_, list, _ := strings.Cut(textOf(t, path), "READS = ")
		list, _, _ = strings.Cut(list, ".split(")
		for _, row := range syntax.Commands {
			if slices.Contains(strings.Fields(list), row.Name) != row.Reads {
				t.Errorf("%s is wrong about whether %s only reads", path, row.Name)
			}
		}
	}
}

func TestAnUnknownScriptInATransactionDoesNotMakeIoredisRunItAlone(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := dial(t, startCluster(t, withoutElections).Addrs()[0])
	c.expect("OK", "MULTI")
	if reply := c.do("EVALSHA", strings.Repeat("0", 40), 1, "seat"); !isError(reply, "ERR") || strings.Contains(fmt.Sprint(reply), "NOSCRIPT") {
		t.Errorf("got %v, want an error without the word that ioredis looks for", reply)
	}
	c.expectError("EXECABORT", "EXEC")
}
