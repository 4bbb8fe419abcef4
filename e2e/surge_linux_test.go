package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	sales "github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// onTwoCores is a PrepareThread that has all nodes share two cores, so that a test can overload them.
func onTwoCores(*local.Node) error { return keepTo(firstCores(2)...) }

// Default Go clients offer 300,000 writes a second with five reads each, or as many as they can, and a node is killed.
func TestVerdictsArePromptInASurge(t *testing.T) {
	mark.Large(t)
	bug := mark.OpenBugAtTimes(t, "P1", "had their verdicts more than two timeouts after the election")
	c := startCluster(t, local.Config{Nodes: 5, Groups: 64, PrepareThread: onTwoCores})
	defer killAbove(c, 1<<30)()
	type write struct {
		key string
		timedWrite
	}
	var mu sync.Mutex
	var slow []write
	var clients []*client.Client
	for range 4 {
		gateway, err := client.Dial(bounded(t), c.Addrs(), client.Options{})
		must(t, err)
		defer gateway.Close()
		clients = append(clients, gateway)
	}
	surge, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	var senders sync.WaitGroup
	for _, gateway := range clients {
		senders.Go(func() {
			var cmd client.Command
			for ; surge.Err() == nil; time.Sleep(time.Millisecond) {
				for range 75 {
					w := write{fmt.Sprint("count", rand.N(1024)), timedWrite{called: time.Now()}}
					gateway.Start(cmd.Incr([]byte(w.key), 1), func(o client.Outcome) {
						if w.end(&o); w.done.Sub(w.called) > 2*local.DefaultElectionTimeout {
							mu.Lock()
							defer mu.Unlock()
							slow = append(slow, w)
						}
					})
					for range 5 {
						gateway.StartGet([]byte(w.key), func([]client.Item, error) {})
					}
				}
			}
		})
	}
	time.Sleep(time.Second)
	killed := time.Now()
	c.Nodes()[0].Kill()
	senders.Wait()
	time.Sleep(2 * time.Second)

	elected, late, worst := electionsSince(t, c, killed), 0, time.Duration(0)
	mu.Lock()
	defer mu.Unlock()
	for _, w := range slow {
		at, ok := elected[int(c.GroupOf(w.key))]
		if took := w.verdictAfter(at); ok && w.called.Before(at) && took > 2*local.DefaultElectionTimeout {
			late, worst = late+1, max(worst, took)
		}
	}
	t.Logf("%d groups elected a leader, and %d writes took over two timeouts", len(elected), len(slow))
	if late > 0 {
		bug.Errorf("%d writes had their verdicts more than two timeouts after the election, and the last after %v", late, worst)
	}
}

// A timedWrite is one call of the Go client. It waited longest for a verdict from sent until decided.
type timedWrite struct{ called, sent, decided, done time.Time }

func (w *timedWrite) end(o *client.Outcome) {
	held := sales.HeldPart(o)
	w.done = time.Now()
	w.sent, w.decided = w.called.Add(held.From), w.called.Add(min(held.Until, w.done.Sub(w.called)))
}

// verdictAfter counts from an election, or from sending if that was later.
func (w *timedWrite) verdictAfter(election time.Time) time.Duration {
	return min(w.decided.Sub(election), w.decided.Sub(w.sent))
}

var electionLine = regexp.MustCompile(`(?m)^time=(\S+) .*"elected leader" group=(\d+) `)

// electionsSince returns when each group first elected a leader after since.
func electionsSince(t *testing.T, c *local.Cluster, since time.Time) map[int]time.Time {
	first := map[int]time.Time{}
	for _, n := range c.Nodes() {
		text, err := os.ReadFile(n.Log)
		must(t, err)
		for _, line := range electionLine.FindAllStringSubmatch(string(text), -1) {
			at, err := time.Parse(time.RFC3339Nano, line[1])
			must(t, err)
			group, _ := strconv.Atoi(line[2])
			if earlier, ok := first[group]; at.After(since) && (!ok || at.Before(earlier)) {
				first[group] = at
			}
		}
	}
	return first
}
