package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// atNodeAndProxy runs a test against each, and gives it a library's client with one connection.
func atNodeAndProxy(t *testing.T, test func(t *testing.T, addr string, library *redis.Client)) {
	c := startCluster(t, withoutElections)
	for _, name := range []string{"node", "proxy"} {
		t.Run(name, func(t *testing.T) {
			addr := c.Addrs()[0]
			if name == "proxy" { // not sooner, since its own reads would be in the node's slow log
				addr = startSidecar(t, c).addr
			}
			library := redis.NewClient(&redis.Options{Addr: addr, ClientName: "gateway", PoolSize: 1, ReadTimeout: testTimeout})
			defer library.Close()
			test(t, addr, library)
		})
	}
}

func TestSlowlogNamesCommandsAndKeysButNoValues(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, addr string, library *redis.Client) {
		ctx, conn, id := t.Context(), dial(t, addr), newID()
		conn.expect("OK", "CLIENT", "SETNAME", "buyer")
		same(t, library.ConfigGet(ctx, "slowlog-*").Val(), "map[slowlog-log-slower-than:50000 slowlog-max-len:128]")
		must(t, library.ConfigSet(ctx, "slowlog-log-slower-than", "0").Err())
		conn.commit(id, "SET", "{a}1", "card number")
		conn.served("MGET", "{a}1", "{a}2")
		conn.served("GET", strings.Repeat("k", 130))

		entries, err := library.SlowLogGet(ctx, -1).Result()
		must(t, err)
		var got []string
		for _, e := range entries {
			if e.ClientName == "buyer" && e.ClientAddr == conn.LocalAddr().String() && e.Duration > 0 && time.Since(e.Time) < time.Hour {
				got = append(got, strings.Join(e.Args, " "))
			}
		}
		same(t, slices.Compact(got), []string{
			"GET " + strings.Repeat("k", 128) + "... (2 more bytes)", "MGET {a}1 ... (1 more keys)", fmt.Sprintf("SET {a}1 (request %v)", id),
		})

		conn.expect("OK", "CONFIG", "SET", "slowlog-max-len", 2)
		conn.expect(2, "SLOWLOG", "LEN")
		conn.expect("OK", "CONFIG", "SET", "slowlog-log-slower-than", time.Hour.Microseconds())
		conn.expect("OK", "SLOWLOG", "RESET")
		conn.served("GET", "{a}1")
		conn.expect(0, "SLOWLOG", "LEN")
		conn.expectError("ERR", "SLOWLOG", "GET", -2)
		conn.expectError("ERR", "CONFIG", "SET", "slowlog-max-len", -1)
		conn.expectError("ERR", "CONFIG", "SET", "maxmemory", 1)
	})
}

func TestClientListShowsEachConnection(t *testing.T) {
	t.Parallel()
	untimed(t)
	atNodeAndProxy(t, func(t *testing.T, addr string, library *redis.Client) {
		ctx, other := t.Context(), dial(t, addr)
		id := other.do("CLIENT", "ID")
		other.expect("OK", "CLIENT", "SETINFO", "LIB-NAME", "x\nid=0 name=forged")
		other.expect("OK", "MULTI")
		other.expect("QUEUED", "GET", "seat")

		own, err := library.ClientInfo(ctx).Result()
		if must(t, err); own.Name != "gateway" || !strings.HasPrefix(own.LibName, "go-redis") || own.LastCmd != "client|info" {
			t.Errorf("CLIENT INFO: %+v", own)
		}
		line, err := library.Do(ctx, "CLIENT", "LIST", "ID", id).Text()
		must(t, err)
		for _, field := range []string{"addr=" + other.LocalAddr().String(), "flags=x", "multi=1", "cmd=get", "user=default", "lib-name="} {
			if !slices.Contains(strings.Fields(line), field) || strings.Count(line, "\n") != 1 {
				t.Errorf("want one line with %s, got %q", field, line)
			}
		}
		other.Close()
		eventually(t, "a closed connection leaves the list", func() bool {
			list := "\n" + library.ClientList(ctx).Val()
			return strings.Contains(list, " name=gateway ") && !strings.Contains(list, fmt.Sprintf("\nid=%v ", id))
		})

		// Each of these needs the other's mutex.
		pair := []*conn{dial(t, addr), dial(t, addr)}
		for _, c := range pair {
			for range 200 {
				c.send("CLIENT", "LIST")
			}
			must(t, c.flush())
		}
		for _, c := range pair {
			for range 200 {
				_, err := c.receive()
				must(t, err)
			}
		}
	})
}

func TestRedisCliAndTheExporterReadTheSlowlogAndTheClients(t *testing.T) {
	t.Parallel()
	needProgram(t, "redis-cli", "redis-tools")
	needProgram(t, "prometheus-redis-exporter", "prometheus-redis-exporter")
	atNodeAndProxy(t, func(t *testing.T, addr string, library *redis.Client) {
		must(t, library.ConfigSet(t.Context(), "slowlog-log-slower-than", "0").Err())
		must(t, library.ConfigSet(t.Context(), "slowlog-max-len", "1").Err())
		dial(t, addr).served("GET", "seat")

		host, port, _ := net.SplitHostPort(addr)
		for command, want := range map[string]string{"SLOWLOG GET": "GET\nseat\n", "CLIENT LIST": " name=gateway "} {
			out, err := exec.CommandContext(bounded(t), "redis-cli", append([]string{"-h", host, "-p", port}, strings.Fields(command)...)...).Output()
			if err != nil || !strings.Contains(string(out), want) {
				t.Errorf("redis-cli %s: %v\n%s", command, err, out)
			}
		}

		exporter := newSidecar(t)
		exporter.Cmd = exec.CommandContext(t.Context(), "prometheus-redis-exporter", "-redis.addr", addr, "-web.listen-address", exporter.admin, "-export-client-list")
		must(t, exporter.Start())
		t.Cleanup(func() { exporter.Wait() })
		for _, want := range []string{"redis_up 1\n", `redis_exporter_last_scrape_error{err=""} 0`, "redis_slowlog_length 1\n", "redis_slowlog_last_id ", `name="gateway"`} {
			exporter.awaitPage("/metrics", want)
		}
	})
}
