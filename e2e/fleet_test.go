package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A cluster of over 16 nodes starts through hubs. verdict bench fleet does this with hundreds.
func TestAnyNodeOfALargeClusterServesAnyKeyOnceItIsReady(t *testing.T) {
	heavy(t)
	const groups = 8
	cfg := local.Config{Dir: t.TempDir(), Nodes: 40, Groups: groups, ElectionTimeout: time.Second}
	for start := range 2 { // the founding, and a start after a power cut
		c := startCluster(t, cfg)
		keys := map[cluster.GroupID]string{}
		for i := 0; len(keys) < groups; i++ {
			keys[c.GroupOf(strconv.Itoa(i))] = strconv.Itoa(i)
		}
		for i, n := range c.Nodes() {
			conn, count := dial(t, n.Addr), start*cfg.Nodes+i
			for _, key := range keys {
				conn.expect(min(count, 1), "EXISTS", key)
				conn.expect(count+1, "INCR", key)
			}
		}
		c.Close()
	}
}
