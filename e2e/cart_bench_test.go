package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// BenchmarkCarts has buyers hold a seat in each of some tags, and confirm them, on five nodes. It also builds in 1b9dac7c.
func BenchmarkCarts(b *testing.B) {
	c, err := client.Dial(b.Context(), startCluster(b, local.Config{Nodes: 5, Groups: 64}).Addrs(), client.Options{Patient: true})
	must(b, err)
	defer c.Close()
	var serial atomic.Int64
	buy := func(tags int) (confirming time.Duration) {
		n := serial.Add(1)
		cart := client.Cart{Name: fmt.Sprint("cart", n)}
		var holds sync.WaitGroup
		for i := range int64(tags) {
			seat := fmt.Sprintf("{gig:%d}:%d", (n*7+i)%200, n)
			cart.Seats = append(cart.Seats, seat)
			holds.Go(func() { c.Hold(context.Background(), seat, cart.Name, time.Hour) })
		}
		holds.Wait()
		began := time.Now()
		if state, err := c.ConfirmCart(context.Background(), cart); state != client.Sold {
			b.Errorf("%s is %s: %v", cart.Name, state, err)
		}
		return time.Since(began)
	}
	for _, shape := range [][2]int{{3, 1}, {3, 128}, {3, 1024}, {100, 8}} {
		tags, buyers := shape[0], shape[1]
		b.Run(fmt.Sprintf("tags=%d/buyers=%d", tags, buyers), func(b *testing.B) {
			took := make([]time.Duration, b.N)
			var next atomic.Int64
			var all sync.WaitGroup
			for range buyers {
				all.Go(func() {
					for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
						took[i] = buy(tags)
					}
				})
			}
			all.Wait()
			slices.Sort(took)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "carts/s")
			b.ReportMetric(took[b.N/2].Seconds()*1000, "ms-p50")
			b.ReportMetric(took[b.N*99/100].Seconds()*1000, "ms-p99")
		})
	}
}
