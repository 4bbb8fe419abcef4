package client_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

var clusterAddr = flag.String("cluster", "", "`address` of a running cluster for BenchmarkBlockingCalls, which writes keys named {bench-…}:…")

// BenchmarkBlockingCalls makes one Hold to five Gets from many goroutines with one Client, as a gateway would.
func BenchmarkBlockingCalls(b *testing.B) {
	if *clusterAddr == "" {
		b.Skip("start a cluster, and give its address with -cluster")
	}
	c, err := client.Dial(ctx, []string{*clusterAddr}, client.Options{Patient: true})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	keys, token := make([]string, 20_000), strings.Repeat("t", 384)
	for i := range keys {
		keys[i] = fmt.Sprintf("{bench-%d}:%d", i/20, i)
	}
	call := func(i int) error {
		key := keys[rand.IntN(len(keys))]
		if i%6 == 0 {
			return c.Hold(ctx, key, token, time.Minute).Err
		}
		item, err := c.Get(ctx, key)
		if item.Found && string(item.Value) != token {
			return fmt.Errorf("%s has %q", key, item.Value)
		}
		return err
	}
	for _, callers := range []int{1, 4000} {
		b.Run(fmt.Sprint(callers), func(b *testing.B) { timeCalls(b, callers, call) })
	}
}

// timeCalls reports the processor time of a call, and the first caller's median.
func timeCalls(b *testing.B, callers int, call func(int) error) {
	b.ReportAllocs()
	var wg sync.WaitGroup
	var took []time.Duration
	before := processorTime()
	for caller := range callers {
		wg.Go(func() {
			for i := range (b.N + callers - 1 - caller) / callers {
				var began time.Time
				if caller == 0 {
					began = time.Now()
				}
				if err := call(caller + i); err != nil {
					b.Error(err)
					return
				}
				if caller == 0 {
					took = append(took, time.Since(began))
				}
			}
		})
	}
	wg.Wait()
	b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
	if slices.Sort(took); len(took) > 0 {
		b.ReportMetric(float64(took[len(took)/2]), "median-ns")
	}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
