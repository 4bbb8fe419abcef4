package e2e

import (
	"math"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A node takes a time to live that is longer than a Duration, which ends at 292 years.
func TestTheLongestTimesToLiveDoNotWrapRound(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, Replicas: 1})
	cl, conn := dialClient(t, c, client.Options{Patient: true}), dial(t, c.Addrs()[0])
	conn.expect("OK", "SET", "negative", "v", "EX", "9999999999")
	conn.expect("OK", "SET", "short", "v", "EX", "18446744084")
	if o := cl.Set(bounded(t), "longest", "v", math.MaxInt64); o.Status != client.Committed {
		t.Errorf("a write with the longest Duration is %v", o)
	}
	for _, key := range []string{"negative", "short", "longest"} {
		item, err := cl.GetV(bounded(t), key)
		must(t, err)
		if item.TTL < 290*365*24*time.Hour {
			t.Errorf("%s has %v to live", key, item.TTL)
		}
	}
}
