package e2e

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// guideSets reports whether the manual's table gives a library that setting.
func guideSets(t *testing.T, library, setting string) bool {
	guide, err := os.ReadFile("../docs/stock-clients.md")
	must(t, err)
	_, row, _ := strings.Cut(string(guide), "\n| "+library+" |")
	row, _, _ = strings.Cut(row, "\n")
	return strings.Contains(row, "`"+setting+"`")
}

// The library's own timeouts add up over the pool, the dial and the greeting. Here they are long, so only the context can end the wait.
func TestWithTheGuidesSettingsOneDeadlineBoundsAnAttemptOfGoRedis(t *testing.T) {
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer frozen.Close()
	c := redis.NewClient(&redis.Options{
		Addr: frozen.Addr().String(), ReadTimeout: testTimeout, MaxRetries: -1,
		ContextTimeoutEnabled: guideSets(t, "go-redis", "ContextTimeoutEnabled: true"),
	})
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	began := time.Now()
	if c.Ping(ctx).Err() == nil || time.Since(began) >= testTimeout {
		t.Error("the attempt did not end with its context")
	}
}

// As a cluster client it would send each attempt to the key's leader, which may be the node that the loop has just left.
func TestWithTheGuidesSettingsRueidisAsksTheNodeThatItWasGiven(t *testing.T) {
	t.Parallel()
	untimed(t)
	c, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: startCluster(t, local.Config{Nodes: 1, Groups: 1, Replicas: 1}).Addrs(), DisableCache: true,
		ForceSingleClient: guideSets(t, "rueidis", "ForceSingleClient: true"),
	})
	must(t, err)
	defer c.Close()
	same(t, c.Mode(), rueidis.ClientModeStandalone)
}
