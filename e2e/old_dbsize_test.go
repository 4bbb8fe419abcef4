package e2e

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// sizeAsInGoRedis8 does what ClusterClient.DBSize of go-redis 8.11.5 does. It sends
// no handshake, and adds up what the masters say. If one of them fails, it gives 0 and drops the error.
func sizeAsInGoRedis8(t *testing.T, addr string) (size int64) {
	masters := map[string]bool{}
	for _, slots := range dial(t, addr).served("CLUSTER", "SLOTS").([]any) {
		master := slots.([]any)[2].([]any)
		masters[fmt.Sprint(master[0], ":", master[1])] = true
	}
	for master := range masters {
		n, ok := dial(t, master).do("DBSIZE").(int64)
		if !ok {
			return 0
		}
		size += n
	}
	return size
}

func TestAClusterClientThatDropsErrorsGetsTheRightSize(t *testing.T) {
	open := mark.OpenBug(t, "K12", "counts 0 of")
	t.Parallel()
	c := startCluster(t, local.Config{})
	const keys = 10
	conn := dial(t, c.Addrs()[0])
	for i := range keys {
		conn.store(fmt.Sprint("seat:", i), "sold")
	}
	if size := sizeAsInGoRedis8(t, c.Addrs()[0]); size != keys {
		open.Errorf("it counts %d of %d keys", size, keys)
	}
}
