package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A stockClient runs one client against the node at addr. Each holds seats under
// many tags, which reach every group, and asks for a verdict. Its keys start
// with the test's name.
type stockClient func(t *testing.T, addr string, clustered bool)

func TestStockClients(t *testing.T) {
	t.Parallel()
	untimed(t)
	addr := startCluster(t, local.Config{}).Addrs()[0]
	for name, client := range map[string]stockClient{
		"redis-cli":       redisCLI,
		"redis-benchmark": redisBenchmark,
		"go-redis":        goRedis,
		"rueidis":         rueidisClient,
		"ioredis":         nodeScript("ioredis"),
		"node-redis":      nodeScript("node-redis"),
		"redis-py":        redisPy,
	} {
		t.Run(name+"/plain", func(t *testing.T) { client(t, addr, false) })
		t.Run(name+"/cluster", func(t *testing.T) { client(t, addr, true) })
	}
}

const stockSeats = 20

func seatKey(t *testing.T, i int) string { return fmt.Sprintf("%s:{%d}", t.Name(), i) }

// same fails the test unless got prints as want does.
func same(t testing.TB, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// output runs a program that must succeed.
func output(t *testing.T, stdin, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(bounded(t), program, args...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, out)
	}
	return string(out)
}

func redisToolFlags(addr string, clustered bool, clusterFlag string, more ...string) []string {
	host, port, _ := net.SplitHostPort(addr)
	if clustered {
		more = append([]string{clusterFlag}, more...)
	}
	return append([]string{"-h", host, "-p", port}, more...)
}

func redisCLI(t *testing.T, addr string, clustered bool) {
	needProgram(t, "redis-cli", "redis-tools")
	cli := func(stdin string, args ...string) []string {
		return strings.Fields(output(t, stdin, "redis-cli", redisToolFlags(addr, clustered, "-c", args...)...))
	}
	var script strings.Builder
	for i := range stockSeats {
		fmt.Fprintf(&script, "SET %s ann NX PX 600000\nSET %[1]s sold IFEQ ann\nGET %[1]s\n", seatKey(t, i))
	}
	same(t, cli(script.String()), strings.Fields(strings.Repeat("OK OK sold ", stockSeats)))
	same(t, len(cli("", "--scan", "--pattern", t.Name()+":*")), stockSeats)
	same(t, cli("", "-3", "REQ", newID().String(), "DEL", seatKey(t, 0))[0], "committed")
	if got := strings.Join(cli(script.String(), "--pipe"), " "); !strings.HasSuffix(got, fmt.Sprint("errors: 0, replies: ", 3*stockSeats)) {
		t.Errorf("--pipe: %s", got)
	}
}

func redisBenchmark(t *testing.T, addr string, clustered bool) {
	needProgram(t, "redis-benchmark", "redis-tools")
	flags := redisToolFlags(addr, clustered, "--cluster", "-t", "ping,set,get,incr", "-n", "2000", "-c", "6", "-P", "16", "-r", "100", "--csv")
	out := output(t, "", "redis-benchmark", flags...)
	if !strings.Contains(out, `"INCR",`) || strings.Contains(strings.ToLower(out), "error") {
		t.Error(out)
	}
}

func goRedis(t *testing.T, addr string, clustered bool) {
	for _, protocol := range []int{2, 3} {
		ctx := bounded(t)
		c := redis.NewUniversalClient(&redis.UniversalOptions{
			Addrs: []string{addr}, IsClusterMode: clustered, ReadOnly: clustered, Protocol: protocol, ClientName: "gateway", ReadTimeout: testTimeout,
		})
		defer c.Close()
		for i := range stockSeats {
			key := seatKey(t, i)
			p := c.Pipeline()
			p.Del(ctx, key)
			won, lost := p.SetNX(ctx, key, "ann", time.Hour), p.SetNX(ctx, key, "bob", time.Hour)
			seats, verdict := p.MGet(ctx, key, key+"x"), p.Do(ctx, "REQ", newID().String(), "SET", key, "sold", "IFEQ", "ann")
			verdict.SetFirstKeyPos(3) // or the ID is taken for the key, and REQ goes to another node than the rest
			_, err := p.Exec(ctx)
			must(t, err)
			same(t, []any{won.Val(), lost.Val(), seats.Val(), verdict.Val().([]any)[5]}, "[true false [ann <nil>] OK]")
		}
		same(t, c.Do(ctx, "DBSIZE", "ALL").Val(), dial(t, addr).do("DBSIZE", "ALL"))
	}
	for _, readOnly := range []bool{false, clustered} {
		c := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: clustered, ReadOnly: readOnly})
		defer c.Close()
		if size, err := c.DBSize(bounded(t)).Result(); err == nil {
			same(t, size, dial(t, addr).do("DBSIZE", "ALL"))
		} else if !strings.Contains(err.Error(), "DBSIZE ALL") {
			t.Error(err)
		}
	}
}

func rueidisClient(t *testing.T, addr string, clustered bool) {
	ctx := bounded(t)
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: !clustered})
	must(t, err)
	defer c.Close()
	same(t, c.Mode() == rueidis.ClientModeCluster, clustered)
	for i := range stockSeats {
		key := seatKey(t, i)
		replies := c.DoMulti(ctx,
			c.B().Set().Key(key).Value("ann").Nx().Px(time.Hour).Build(),
			c.B().Set().Key(key).Value("bob").Nx().Px(time.Hour).Build(),
			c.B().Arbitrary("REQ", newID().String(), "SET").Keys(key).Args("sold", "IFEQ", "ann").Build(),
			c.B().Get().Key(key).Build())
		must(t, replies[0].Error())
		verdict, err := replies[2].ToAny()
		must(t, err)
		value, err := replies[3].ToString()
		must(t, err)
		same(t, []any{rueidis.IsRedisNil(replies[1].Error()), verdict.([]any)[0], value}, "[true committed sold]")
	}
	key := seatKey(t, 0)
	for range 2 { // the second would come from its cache
		if err := c.DoCache(ctx, c.B().Get().Key(key).Cache(), time.Hour).Error(); err != rueidis.ErrDoCacheAborted {
			t.Fatalf("a read for the cache ended with %v", err)
		}
	}
	must(t, c.Do(ctx, c.B().Get().Key(key).Build()).Error())
}

// scriptArgs are what the scripts in testdata take: host, port, mode, a prefix for keys, and a request ID.
func scriptArgs(t *testing.T, script, addr string, clustered bool) []string {
	host, port, _ := net.SplitHostPort(addr)
	mode := "plain"
	if clustered {
		mode = "cluster"
	}
	return []string{script, host, port, mode, t.Name(), newID().String()}
}

func nodeScript(client string) stockClient {
	return func(t *testing.T, addr string, clustered bool) {
		needNodeModules(t, "e2e/testdata/node")
		same(t, output(t, "", "node", scriptArgs(t, "testdata/node/"+client+".mjs", addr, clustered)...), "ok\n")
	}
}

func needNodeModules(t *testing.T, dir string) {
	needProgram(t, "node", "nodejs npm")
	if _, err := os.Stat("../" + dir + "/node_modules"); err != nil {
		missing(t, "a Redis client for Node", "npm ci --prefix "+dir)
	}
}

func redisPy(t *testing.T, addr string, clustered bool) {
	same(t, output(t, "", needRedisPy(t), scriptArgs(t, "testdata/redis_py.py", addr, clustered)...), "ok\n")
}

// needRedisPy returns a Python that has redis-py.
func needRedisPy(t *testing.T) string {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import redis.cluster").Run() == nil {
			return python
		}
	}
	missing(t, "redis-py", "apt-get install python3-redis")
	return ""
}
