package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

// startRedisCluster returns three masters, and then a replica of the first.
func startRedisCluster(t *testing.T, password string) (addrs []string, nodes []*conn) {
	needProgram(t, "redis-cli", "redis-tools")
	for range 4 {
		addr := startRedis(t, "--cluster-enabled", "yes", "--requirepass", password, "--masterauth", password, "--repl-diskless-sync-delay", "0")
		c := dial(t, addr)
		c.expect("OK", "AUTH", password)
		addrs, nodes = append(addrs, addr), append(nodes, c)
	}
	for _, args := range [][]string{
		{"create", addrs[0], addrs[1], addrs[2], "--cluster-yes"},
		{"add-node", addrs[3], addrs[0]},
	} {
		if out, err := exec.CommandContext(bounded(t), "redis-cli", append([]string{"-a", password, "--cluster"}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("redis-cli %v: %v\n%s", args, err, out)
		}
	}
	await := func(flag string, count int) {
		for _, c := range nodes {
			eventually(t, "the Redis Cluster serves, and its nodes agree", func() bool {
				return strings.Contains(c.do("CLUSTER", "INFO").(string), "cluster_state:ok") && strings.Count(c.do("CLUSTER", "NODES").(string), flag) == count
			})
		}
	}
	await("master", 4)
	nodes[3].expect("OK", "CLUSTER", "REPLICATE", nodes[0].do("CLUSTER", "MYID"))
	await("slave", 1)
	return addrs, nodes
}

func TestImportFromARedisCluster(t *testing.T) {
	heavy(t)
	t.Parallel()
	const seats, password = 3000, "sesame"
	addrs, nodes := startRedisCluster(t, password)
	url := func(node int) string { return "redis://" + addrs[node] }
	file := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(file, []byte(password), 0o600))
	login := "--redis-password-file=" + file
	all := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addrs[0]}, Password: password})
	defer all.Close()
	_, err := all.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range seats {
			p.Do(t.Context(), "SET", fmt.Sprint("seat", i), i, "EX", 3600)
		}
		return p.MSet(t.Context(), "{b}1", "ann", "{b}2", "bob").Err() // on the first master
	})
	must(t, err)

	o := operate(t, local.Config{})
	o.says(fmt.Sprint(seats+2, " keys copied, 0 there already"), "import", hasRoom, login, url(3))
	o.says(fmt.Sprint("0 keys copied, ", seats+2, " there already"), "import", hasRoom, login, url(1))
	c := dial(t, o.Addrs()[0])
	for i := range seats {
		same(t, c.served("GET", fmt.Sprint("seat", i)), fmt.Sprint(i))
	}
	if left := c.served("TTL", "seat7").(int64); left < 3000 || left > 3600 {
		t.Errorf("a seat has %d s left, of an hour", left)
	}

	c.store("released since", "sold")
	o.says("0 differ, 0 surplus, 1 deleted", "import", hasRoom, login, url(0), "--surplus", "delete")

	slot := nodes[0].do("CLUSTER", "KEYSLOT", "b")
	id := func(node int) any { return nodes[node].do("CLUSTER", "MYID") }
	beginMove := func(from, to int) (finish func()) {
		host, port, _ := net.SplitHostPort(addrs[to])
		migrate := func(key string) { nodes[from].expect("OK", "MIGRATE", host, port, key, 0, 60_000, "AUTH", password) }
		nodes[to].expect("OK", "CLUSTER", "SETSLOT", slot, "IMPORTING", id(from))
		nodes[from].expect("OK", "CLUSTER", "SETSLOT", slot, "MIGRATING", id(to))
		migrate("{b}1")
		return func() {
			migrate("{b}2")
			for _, node := range []int{to, from, 3 - to - from} {
				nodes[node].expect("OK", "CLUSTER", "SETSLOT", slot, "NODE", id(to))
			}
		}
	}
	finish := beginMove(0, 1)
	o.refuses("moving slots", "import", hasRoom, login, url(2))
	finish()

	// A slot that moves to a master which has been read would be missed.
	pages := 0
	err = scanURL(t, "redis://:"+password+"@"+addrs[0], func(redisimport.Page) error {
		pages++
		if pages == 1 {
			beginMove(1, 2)()
		}
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "may be missing") {
		t.Errorf("an import during which a slot moved ended with %v", err)
	}

	nodes[1].send("SHUTDOWN", "NOSAVE")
	must(t, nodes[1].flush())
	expectHangUp(t, nodes[1], testTimeout)
	o.refuses(addrs[1], "import", hasRoom, login, url(0))
}
