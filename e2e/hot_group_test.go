package e2e

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestAHotGroupsReadsSpreadAndStayCurrent(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 5, Groups: 8})
	cl, ctx := dialClient(t, c, client.Options{Patient: true}), bounded(t)
	keys := slices.Repeat([]string{"counter"}, 200)
	var confirmed atomic.Int64
	increment := func() {
		o := cl.Incr(ctx, "counter", 1)
		if o.Status != client.Committed {
			t.Fatalf("an increment is %v", o)
		}
		confirmed.Store(o.Result.N)
	}
	read := func() bool {
		least := confirmed.Load()
		items, err := cl.MGet(ctx, keys...)
		if err != nil {
			t.Error(err)
			return false
		}
		if got, _ := strconv.ParseInt(string(items[0].Value), 10, 64); got < least {
			t.Errorf("read %d after %d was confirmed", got, least)
		}
		return true
	}
	for range 20 {
		increment()
		read()
	}

	var stop atomic.Bool
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop.Store(true)
	for range 500 {
		wg.Go(func() {
			for !stop.Load() && read() {
			}
		})
	}
	eventually(t, "four nodes have served many reads", func() bool {
		increment()
		serving := 0
		for _, n := range c.Nodes() {
			if metric(t, n, "reads_total") > 3000 {
				serving++
			}
		}
		return serving >= 4
	})
}
