package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestRedisToolsAreToldTheTruth(t *testing.T) {
	t.Parallel()
	needProgram(t, "redis-cli", "redis-tools")
	cluster := startCluster(t, withoutElections)
	addrs := cluster.Addrs()
	c := dial(t, addrs[0])
	for i := range 30 {
		c.expect("OK", "SET", i, strings.Repeat("v", i), "EX", 9000)
	}
	c.expect(1, "RESERVE", "floor", "ann", 1, "PX", 3600_000, "LIMIT", 5)

	host, port, _ := net.SplitHostPort(startSidecar(t, cluster).addr) // --bigkeys sends a plain DBSIZE
	for want, args := range map[string][]string{
		`[OK] 31 keys in 3 masters`:                {"--cluster", "info", addrs[0]},
		`Biggest string found '"29"' has 29 bytes`: {"-h", host, "-p", port, "--bigkeys"},
	} {
		out, err := exec.CommandContext(bounded(t), "redis-cli", args...).CombinedOutput()
		if unquoted := strings.NewReplacer(`"`, "", "'", ""); err != nil || !strings.Contains(unquoted.Replace(string(out)), unquoted.Replace(want)) {
			t.Errorf("redis-cli %s: %v\n%s", args, err, out)
		}
	}
	eventually(t, "the nodes' keys add up", func() bool {
		var sums [2]int
		for _, addr := range addrs {
			found := regexp.MustCompile(`db0:keys=(\d+),expires=(\d+)`).FindStringSubmatch(fmt.Sprint(dial(t, addr).do("INFO")))
			for i := 1; i < len(found); i++ {
				n, _ := strconv.Atoi(found[i])
				sums[i-1] += n
			}
		}
		return sums == [2]int{31, 30}
	})

	library := redis.NewClient(&redis.Options{Addr: addrs[0]})
	defer library.Close()
	shards, err := library.ClusterShards(t.Context()).Result()
	must(t, err)
	var slots int64
	for _, shard := range shards {
		for _, r := range shard.Slots {
			slots += r.End - r.Start + 1
		}
		if n := shard.Nodes[0]; n.Health != "online" || !slices.Contains(addrs, net.JoinHostPort(n.Endpoint, fmt.Sprint(n.Port))) {
			t.Errorf("CLUSTER SHARDS lists %+v", n)
		}
	}
	same(t, slots, "16384")
	if _, err := library.Time(t.Context()).Result(); err != nil || !strings.Contains(library.ClusterInfo(t.Context()).Val(), "cluster_state:ok") {
		t.Errorf("TIME: %v; %v", err, library.ClusterInfo(t.Context()))
	}

	for _, n := range cluster.Nodes()[1:] {
		n.Kill()
	}
	eventually(t, "the loss shows", func() bool {
		info, nodes := library.ClusterInfo(t.Context()).Val(), library.ClusterNodes(t.Context()).Val()
		return strings.Contains(info, "cluster_state:fail") && strings.Contains(info, "cluster_slots_ok:0") && strings.Count(nodes, "disconnected") == 2
	})
}
