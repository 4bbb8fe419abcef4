package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

// stockRedis starts a Redis with so many keys of the given size.
func stockRedis(t *testing.T, keys, size int) (string, *conn) {
	addr := startRedis(t)
	c := dial(t, addr)
	c.expect(nil, "EVAL", "for i = 1, ARGV[1] do redis.call('SET', 'seat' .. i, ARGV[2], 'EX', 86400) end", 0, keys, strings.Repeat("v", size))
	return addr, c
}

func scanURL(t *testing.T, url string, visit redisimport.Visit) error {
	source, err := redisimport.Open(bounded(t), redisimport.Address{URL: url, DB: redisimport.AnyDB})
	if err != nil {
		return err
	}
	defer source.Close()
	return source.Scan(bounded(t), visit)
}

// scanRedis counts the different keys that an import would copy. It calls afterPage after each page.
func scanRedis(t *testing.T, addr string, afterPage func(n int)) (int, error) {
	seen, pages := map[string]bool{}, 0
	err := scanURL(t, "redis://"+addr, func(p redisimport.Page) error {
		for _, key := range p.Strings {
			seen[key.Name] = true
		}
		pages++
		afterPage(pages)
		return nil
	})
	return len(seen), err
}

// limitRedis leaves Redis so many bytes free.
func limitRedis(c *conn, policy string, room int) {
	var used int
	_, text, _ := strings.Cut(c.do("INFO", "memory").(string), "used_memory:")
	fmt.Sscan(text, &used)
	c.expect("OK", "CONFIG", "SET", "maxmemory-policy", policy, "maxmemory", used+room)
}

// That is a restart, or a failover behind one address.
func TestAnImportFailsIfItsAddressLeadsToAnotherRedis(t *testing.T) {
	t.Parallel()
	first, c := stockRedis(t, 5000, 1)
	second, _ := stockRedis(t, 5000, 1)
	var target atomic.Value
	target.Store(first)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", target.Load().(string)); err == nil {
				go func() { io.Copy(in, out); in.Close() }()
				go func() { io.Copy(out, in); out.Close() }()
			}
		}
	}()
	n, err := scanRedis(t, l.Addr().String(), func(page int) {
		if page == 10 {
			target.Store(second)
			c.do("CLIENT", "KILL", "TYPE", "normal")
		}
	})
	if err == nil && n < 5000 {
		t.Errorf("it succeeded with %d keys of 5000", n)
	}
}

func TestAnImportMakesRedisEvictNothing(t *testing.T) {
	t.Parallel()
	for _, room := range []int{1 << 20, 5 << 20} {
		addr, c := stockRedis(t, 300, 100_000)
		limitRedis(c, "volatile-lru", room)
		n, err := scanRedis(t, addr, func(int) {})
		c.expect(300, "DBSIZE")
		if room > 4<<20 && (err != nil || n != 300) || room < 4<<20 && !strings.Contains(fmt.Sprint(err), "noeviction") {
			t.Errorf("with %d bytes free, it read %d keys, and ended with %v", room, n, err)
		}
	}
}

func TestAnImportFailsIfRedisEvictsMeanwhile(t *testing.T) {
	t.Parallel()
	addr, c := stockRedis(t, 2000, 10_000)
	_, err := scanRedis(t, addr, func(page int) {
		if page == 1 {
			limitRedis(c, "allkeys-random", -5<<20)
			eventually(t, "Redis evicts", func() bool { return c.do("DBSIZE").(int64) < 2000 })
			c.expect("OK", "CONFIG", "SET", "maxmemory", 0)
		}
	})
	same(t, strings.Contains(fmt.Sprint(err), "has evicted keys"), true)
}

// If the import's own connection evicts a large key, that leaves room, and nothing but the count shows it.
func TestAnImportFailsIfItsConnectionMayHaveEvictedKeys(t *testing.T) {
	t.Parallel()
	addr, c := stockRedis(t, 3, 6<<20)
	limitRedis(c, "allkeys-random", -1<<20)
	eventually(t, "Redis evicts", func() bool { return c.do("DBSIZE").(int64) < 3 })
	_, err := scanRedis(t, addr, func(int) {})
	same(t, strings.Contains(fmt.Sprint(err), "perhaps some for this connection"), true)
	c.expect("OK", "CONFIG", "SET", "maxmemory-policy", "noeviction")
	_, err = scanRedis(t, addr, func(int) {})
	must(t, err)
}

func TestAFullRedisIsImported(t *testing.T) {
	t.Parallel()
	addr, c := stockRedis(t, 2000, 10_000)
	limitRedis(c, "noeviction", -1<<20)
	n, err := scanRedis(t, addr, func(int) {})
	must(t, err)
	same(t, n, 2000)
}

func TestASourceThatMayLackKeysIsRefused(t *testing.T) {
	t.Parallel()
	host, port, _ := net.SplitHostPort(newLoneNode(t).addr) // where nothing listens
	for why, flags := range map[string][]string{"is a replica": {"--replicaof", host, port}, "has 0 masters": {"--cluster-enabled", "yes"}} {
		if _, err := scanRedis(t, startRedis(t, flags...), func(int) {}); !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%v: got %v, want %q", flags, err, why)
		}
	}
}

func TestAReservedKeyDoesNotStopAnImport(t *testing.T) {
	t.Parallel()
	addr, c := stockRedis(t, 1000, 1)
	c.expect("OK", "SET", "\xff\x00\xfehold\x00x", 1)
	exitsWith(t, "1000 keys copied, 0 there already, 1 not copied", "import", hasRoom, "redis://"+addr, "--addr", startCluster(t, local.Config{Nodes: 1}).Addrs()[0])
}

func TestAnImportKeepsRedisPasswordOutOfTheProcessList(t *testing.T) {
	t.Parallel()
	node := startCluster(t, local.Config{Nodes: 1}).Addrs()[0]
	file := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(file, []byte("open sesame\r\n"), 0o600))
	must(t, background(t, binary(t), "import", hasRoom, "redis://"+startRedis(t, "--requirepass", "open sesame"), "--redis-password-file", file, "--addr", node).Wait())

	exitsWith(t, "shows in the process list", "import", hasRoom, "redis://:sesame@"+newLoneNode(t).addr, "--addr", node)

	spaced := exec.CommandContext(bounded(t), binary(t), "import", hasRoom, "redis://"+startRedis(t, "--requirepass", " sesame "), "--addr", node)
	spaced.Env = append(os.Environ(), "REDISCLI_AUTH= sesame ")
	must(t, spaced.Run())
}

// The keys fit, but not beside all of their outcomes.
func TestAnImportWaitsForRoomForItsOutcomes(t *testing.T) {
	heavy(t)
	t.Parallel()
	addr, _ := stockRedis(t, 5000, 1)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, Retention: 20 * time.Second, ServeFlags: []string{"--memory-limit", "1MiB"}})
	filler := dial(t, c.Addrs()[0])
	filler.store("filler", strings.Repeat("v", 100_000))
	eventually(t, "outcomes have no room", func() bool {
		return strings.Contains(fmt.Sprintf("%.20s", filler.do("REQ", newID(), "SET", "filler", "", "NX", "GET")), "no-room")
	})
	if said := mustRun(t, "import", hasRoom, "redis://"+addr, "--addr", c.Addrs()[0], "--surplus", "keep"); !strings.Contains(said, "5000 keys copied") {
		t.Error(said)
	}
}

func TestAnImportThatWaitsIsNotClosedAsIdle(t *testing.T) {
	heavy(t)
	t.Parallel()
	addr, c := stockRedis(t, 1000, 1)
	c.expect("OK", "CONFIG", "SET", "timeout", 5)
	n, err := scanRedis(t, addr, func(page int) {
		if page == 1 {
			time.Sleep(8 * time.Second)
		}
	})
	must(t, err)
	same(t, n, 1000)
}
