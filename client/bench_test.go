package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// BenchmarkStart drives one write to five reads of 400 bytes. The fake servers
// share the process, so read the client's own cost from a CPU profile.
func BenchmarkStart(b *testing.B) {
	const groups, burst = 64, 1000
	f := startFake(3, groups)
	defer f.stop()
	for g := range groups {
		f.elect(g, cluster.NodeID(1+g%3))
	}
	c, err := client.Dial(ctx, f.addrs, client.Options{})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	keys, value := make([][]byte, 10_000), make([]byte, 380)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "{section-%d}:%d", i/10, i)
	}

	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		var cmd client.Command
		var pending sync.WaitGroup
		wrote := func(client.Outcome) { pending.Done() }
		read := func([]client.Item, error) { pending.Done() }
		for i := 1; pb.Next(); i++ {
			pending.Add(1)
			if key := keys[rand.IntN(len(keys))]; i%6 == 0 {
				c.Start(cmd.Set(key, value, time.Minute), wrote)
			} else {
				c.StartGet(key, read)
			}
			if i%burst == 0 {
				pending.Wait()
			}
		}
		pending.Wait()
	})
}
