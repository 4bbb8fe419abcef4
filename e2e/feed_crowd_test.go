package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

var followFor = flag.Duration("follow-for", 0, "how long each case of TestACrowdFollowsTheFeed runs; it only reports")

// openingTime is counted apart: in it, all seats are taken at once.
const openingTime = 2 * time.Second

// A feedCrowd follows one section, on which 40,000 holds a second are tried.
type feedCrowd struct {
	seats   int
	readers int    // wait for each change with BLOCK
	greedy  int    // ask for the same old page, as fast as they can
	tag     string // of the greedy readers
}

func TestACrowdFollowsTheFeed(t *testing.T) {
	if *followFor == 0 {
		t.Skip("it measures, and needs -follow-for")
	}
	t.Run("section", feedCrowd{seats: 500, readers: 1000}.measure)
	t.Run("stand", feedCrowd{seats: 20_000, readers: 1000}.measure)
	t.Run("greedy", feedCrowd{seats: 5000, readers: 10, greedy: 300, tag: "{s}"}.measure)
	t.Run("searching", feedCrowd{seats: 20_000, readers: 10, greedy: 300, tag: "{quiet}"}.measure)
	t.Run("idle", measureIdleExpiries)
}

func measureIdleExpiries(t *testing.T) {
	const ttl = 100 * time.Millisecond
	c := dial(t, startCluster(t, local.Config{Groups: 1}).Addrs()[0])
	cursor, _ := c.changesAfter("{s}", "$")
	var late millisHistogram
	for began := time.Now(); time.Since(began) < *followFor; {
		sent := time.Now()
		c.served("SET", "{s}a", "ann", "PX", ttl.Milliseconds())
		for lines := []string(nil); !slices.Contains(lines, "expired {s}a <nil>"); {
			cursor, lines = c.changesAfter("{s}", cursor, "BLOCK", 0)
		}
		late.add(time.Since(sent) - ttl)
	}
	t.Logf("expiries: %v", &late)
}

// A millisHistogram counts durations by the millisecond, rounded up.
type millisHistogram [10_000]atomic.Int64

func (h *millisHistogram) add(d time.Duration) { h[min(int(d.Milliseconds())+1, len(h)-1)].Add(1) }

func (h *millisHistogram) String() string {
	var total, below int64
	for i := range h {
		total += h[i].Load()
	}
	var p50, p99 int
	for i := range h {
		if 2*below < total {
			p50 = i
		}
		if 100*below < 99*total {
			p99 = i
		}
		below += h[i].Load()
	}
	return fmt.Sprintf("%d, p50 %d ms, p99 %d ms", total, p50, p99)
}

func (f feedCrowd) measure(t *testing.T) {
	f.follow(t, startCluster(t, local.Config{Groups: 1}), *followFor)
}

// follow returns how many holds were not committed.
func (f feedCrowd) follow(t *testing.T, cluster *local.Cluster, length time.Duration) int64 {
	c := dialLibrary(t, cluster, client.Options{})
	first, _ := dial(t, cluster.Addrs()[0]).changesAfter("{s}", "$")
	var (
		holds, changes      [2]millisHistogram // by phase
		failed, greedyPages atomic.Int64
		readers, open       sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	epoch := time.Now()
	phase := func(sent time.Duration) int { return min(int(sent/openingTime), 1) }
	for i := range f.readers + f.greedy {
		conn := dial(t, cluster.Addrs()[i%3])
		context.AfterFunc(ctx, func() { conn.Close() })
		readers.Go(func() {
			for cursor := first.(string); ctx.Err() == nil; {
				if i >= f.readers {
					conn.skimPage(f.tag, cursor, "COUNT", func([]byte) {})
					greedyPages.Add(1)
					continue
				}
				cursor = conn.skimPage("{s}", cursor, "BLOCK", func(value []byte) {
					sent, _ := strconv.Atoi(string(value))
					changes[phase(time.Duration(sent))].add(time.Since(epoch) - time.Duration(sent))
				})
			}
		})
	}
	var cmd client.Command
	for sent, began := 0, time.Now(); time.Since(began) < openingTime+length; time.Sleep(time.Millisecond) {
		for due := int(time.Since(began).Seconds() * 40_000); sent < due; sent++ {
			at, ttl := time.Since(epoch), 500*time.Millisecond+rand.N(750*time.Millisecond)
			open.Add(1)
			c.Start(cmd.Hold(fmt.Append(nil, "{s}", rand.IntN(f.seats)), fmt.Append(nil, "@", int64(at)), ttl), func(o client.Outcome) {
				defer open.Done()
				holds[phase(at)].add(time.Since(epoch) - at)
				if o.Status != client.Committed {
					failed.Add(1)
				}
			})
		}
	}
	open.Wait()
	stop()
	readers.Wait()
	for i, name := range []string{"opening", "steady"} {
		t.Logf("%s: holds %v; changes %v", name, &holds[i], &changes[i])
	}
	t.Logf("%d holds were not committed; greedy readers had %d pages", failed.Load(), greedyPages.Load())
	return failed.Load()
}

// skimPage reads a page with little work, since the readers share the nodes' cores. It passes on the values that begin with @, and returns the next cursor.
func (c *conn) skimPage(tag, cursor, option string, each func(value []byte)) string {
	c.send("CHANGES", tag, cursor, option, "1000")
	c.flush() // a failure shows in the read
	for left, i := 1, 0; left > 0; i++ {
		line, err := c.in.ReadSlice('\n')
		if err != nil {
			break
		}
		line, left = bytes.TrimSuffix(line, []byte("\r\n")), left-1
		switch {
		case i == 2:
			cursor = string(line)
		case line[0] == '*':
			n, _ := strconv.Atoi(string(line[1:]))
			left += n
		case line[0] == '$' && line[1] != '-':
			left++
		case line[0] == '@':
			each(line[1:])
		}
	}
	return cursor
}
