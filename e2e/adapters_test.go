package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/clients/goredis"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// kindsOfCall are the ways in which each library's program increments a new key, lose:KIND. It prints the kind and the
// result, or "lost" for a broken connection. Before that it checks replies that no fault disturbs.
var kindsOfCall = []string{"script", "single", "pipeline", "transaction", "watched", "scripted"}

// The proxy is killed in every call, after the write has committed and before the library has its reply.
func TestWithAnAdapterNoWriteRunsTwice(t *testing.T) {
	t.Parallel()
	untimed(t)
	python := func(find func(*testing.T) string, style string) func(*testing.T, string, string) string {
		return func(t *testing.T, port, mode string) string {
			textOf(t, "../clients/python/verdict/adapter.py") // for the test cache
			return output(t, "", "env", "PYTHONPATH=../clients/python", find(t), "-B", tempFile(t, "calls.py", textOf(t, "testdata/adapters/calls.py")), port, mode, style)
		}
	}
	for name, library := range map[string]struct {
		run     func(t *testing.T, port, mode string) string
		mayLose []string // the kinds that it does not resend
	}{
		"go-redis":                {callInGoRedis, []string{"transaction", "watched", "scripted"}},
		"redis-py":                {python(needRedisPy, "sync"), []string{"pipeline", "transaction", "scripted"}},
		"redis-py asyncio":        {python(needRedisPy, "asyncio"), []string{"pipeline", "transaction", "scripted"}},
		"newest redis-py":         {python(needNewestRedisPy, "sync"), nil},
		"newest redis-py asyncio": {python(needNewestRedisPy, "asyncio"), nil},
		"ioredis": {func(t *testing.T, port, mode string) string {
			argv := append(inNode(t, "testdata/adapters/calls.mjs"), port, mode)
			return output(t, "", argv[0], argv[1:]...)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withoutElections)
			node := dial(t, c.Addrs()[0])
			lines := strings.Split(library.run(t, startProxyKiller(t, c), "adapted"), "\n")
			for i, kind := range kindsOfCall {
				node.expect("1", "GET", "lose:"+kind)
				said := strings.TrimPrefix(lines[i], kind+" ")
				switch code, id, _ := strings.Cut(said, " "); {
				case code == "UNKNOWN" && kind == "watched":
					same(t, node.do("CANCEL", "lose:"+kind, id).([]any)[5], "[1]")
				case code == "COMMITTED" && kind == "scripted" && strings.Contains(name, "redis-py"):
				case code == "lost" && slices.Contains(library.mayLose, kind):
				default:
					same(t, lines[i], kind+" 1")
				}
				node.do("DEL", "lose:"+kind)
			}
			node.do("DEL", "contended")
			node.do("DEL", "unloaded")

			library.run(t, startProxyKiller(t, c), "bare")
			node.expect("2", "GET", "lose:single")
			node.expect("2", "GET", "lose:script")
		})
	}
}

func needNewestRedisPy(t *testing.T) string {
	const python = "/opt/redis-py/bin/python"
	if _, err := exec.LookPath(python); err != nil {
		missing(t, "the newest redis-py", "micromamba create -p /opt/redis-py -c conda-forge redis-py")
	}
	return python
}

func callInGoRedis(t *testing.T, port, mode string) (said string) {
	ctx, r := bounded(t), redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port, ReadTimeout: testTimeout})
	defer r.Close()
	if mode == "adapted" {
		goredis.Once(goredis.Once(r))
	}
	increment := redis.NewScript("return redis.call('INCR', KEYS[1])")
	first := func(p redis.Pipeliner, key string) (int64, error) {
		sum := p.Incr(ctx, key)
		p.Get(ctx, key)
		_, err := p.Exec(ctx)
		return sum.Val(), err
	}
	watched := func(key string, meanwhile func()) (sum int64, err error) {
		err = r.Watch(ctx, func(tx *redis.Tx) (err error) {
			meanwhile()
			sum, err = first(tx.TxPipeline(), key)
			return err
		}, key)
		return sum, err
	}
	same(t, r.Ping(ctx).Val(), "PONG")
	same(t, r.Get(ctx, "contended").Err(), redis.Nil)
	_, err := watched("contended", func() { r.Incr(ctx, "contended") })
	same(t, err, redis.TxFailedErr)
	same(t, increment.Run(ctx, r, []string{"unloaded"}).Val(), 1)

	calls := map[string]func(key string) (int64, error){
		"script":      func(key string) (int64, error) { return increment.Run(ctx, r, []string{key}).Int64() },
		"single":      func(key string) (int64, error) { return r.Incr(ctx, key).Result() },
		"pipeline":    func(key string) (int64, error) { return first(r.Pipeline(), key) },
		"transaction": func(key string) (int64, error) { return first(r.TxPipeline(), key) },
		"watched":     func(key string) (int64, error) { return watched(key, func() {}) },
		"scripted": func(key string) (int64, error) {
			p := r.TxPipeline()
			sum := increment.Eval(ctx, p, []string{key})
			p.Exec(ctx)
			return sum.Int64()
		},
	}
	for _, kind := range kindsOfCall {
		sum, err := calls[kind]("lose:" + kind)
		switch err.(type) {
		case nil:
			said += fmt.Sprintln(kind, sum)
		case redis.Error:
			said += fmt.Sprintln(kind, err)
		default:
			said += fmt.Sprintln(kind, "lost")
		}
	}
	return said
}

var doomedWrite = regexp.MustCompile(`(?is)(?:incr|eval).*?(lose:\w+)`)

// startProxyKiller returns the port of a relay to a proxy. It withholds the reply to the first write of each
// key that begins with lose:, replaces the proxy once that has committed, and then closes the connection.
func startProxyKiller(t *testing.T, c *local.Cluster) (port string) {
	p, node := startSidecar(t, c), dial(t, c.Addrs()[0])
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var relays sync.WaitGroup
	var struck sync.Map
	relay := func(library net.Conn) {
		defer library.Close()
		proxy, err := net.Dial("tcp", p.addr)
		if err != nil {
			return
		}
		defer proxy.Close()
		var muted atomic.Bool
		relays.Go(func() {
			for chunk := range chunksOf(proxy) {
				if !muted.Load() {
					library.Write(chunk)
				}
			}
			if !muted.Load() {
				library.Close()
			}
		})
		for chunk := range chunksOf(library) {
			var key string
			if match := doomedWrite.FindSubmatch(chunk); match != nil {
				key = string(match[1])
				_, again := struck.LoadOrStore(key, true)
				muted.Store(!again)
			}
			proxy.Write(chunk)
			if muted.Load() {
				eventually(t, "the write has committed", func() bool { return node.do("GET", key) == "1" })
				p.Process.Kill()
				p.Wait()
				p.start(c.Addrs())
				p.awaitPage("/readyz", "ok\n")
				return
			}
		}
	}
	relays.Go(func() {
		for library, err := l.Accept(); err == nil; library, err = l.Accept() {
			relays.Go(func() { relay(library) })
		}
	})
	t.Cleanup(func() {
		l.Close()
		relays.Wait()
	})
	_, port, _ = net.SplitHostPort(l.Addr().String())
	return port
}

// chunksOf yields what each read of c returns.
func chunksOf(c net.Conn) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		buffer := make([]byte, 1<<16)
		for n, err := c.Read(buffer); err == nil && yield(buffer[:n]); n, err = c.Read(buffer) {
		}
	}
}
