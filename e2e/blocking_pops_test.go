package e2e

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// parked returns a connection whose command has begun, since the reply to what came with it has been sent.
func parked(t *testing.T, addr string, args ...any) *conn {
	c := dial(t, addr)
	c.send("PING")
	c.begin(args...).expectNext("PONG")
	return c
}

// exampleAfter sends the commands that follow a heading of docs/protocol.md, with another tag, and returns their replies.
func (c *conn) exampleAfter(heading, tag string) (replies []any) {
	manual, err := os.ReadFile("../docs/protocol.md")
	must(c.t, err)
	_, section, _ := strings.Cut(string(manual), heading+"\n\n")
	example, _, _ := strings.Cut(strings.ReplaceAll(section, "show7", tag), "\n\n")
	for line := range strings.Lines(example) {
		c.sendWords(strings.Fields(line))
		must(c.t, c.flush())
		reply, err := c.receive()
		must(c.t, err)
		replies = append(replies, reply)
	}
	return replies
}

func TestBlockingPops(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Groups: 2})
	for name, addr := range map[string]string{"node": cluster.Addrs()[0], "proxy": startSidecar(t, cluster).addr, "tagged": startSidecar(t, cluster, "--tag", "t").addr} {
		t.Run(name, func(t *testing.T) {
			c, a, b := dial(t, addr), "{"+name+"}a", "{"+name+"}b"

			// Any of its keys ends a wait, and those who have gone get nothing.
			gone := parked(t, addr, "BLPOP", a, b, 0)
			first := parked(t, addr, "BRPOP", a, b, 0)
			must(t, gone.Conn.(*net.TCPConn).CloseWrite())
			gone.expectNext("<nil>")
			c.expect(1, "RPUSH", b, 3)
			first.expectNext("[" + b + " 3]")
			second := parked(t, addr, "BLMPOP", 0, 1, b, "LEFT", "COUNT", 9)
			c.expect(2, "RPUSH", b, 1, 2)
			second.expectNext("[" + b + " [1 2]]")

			// A move that waits for its source does not stand in the line of its destination.
			mover, taker := parked(t, addr, "BLMOVE", a, b, "LEFT", "LEFT", 0), parked(t, addr, "BLPOP", b, 0)
			c.expect(1, "RPUSH", b, "x")
			taker.expectNext("[" + b + " x]")
			taker.begin("BLPOP", b, 0)
			c.expect(1, "RPUSH", a, "y")
			mover.expectNext("y")
			taker.expectNext("[" + b + " y]")

			scored := parked(t, addr, "BZPOPMIN", a, 0)
			c.expect(1, "ZADD", a, 2, "ann")
			scored.expectNext("[" + a + " ann 2]")

			// A wait in vain lasts its time, and a transaction does not wait. A copy of a write gets the first reply.
			began := time.Now()
			c.expect(nil, "BRPOPLPUSH", a, b, 0.05)
			same(t, time.Since(began) >= 50*time.Millisecond, true)
			c.expect("OK", "MULTI")
			c.expect("QUEUED", "BLPOP", a, 0)
			c.expect("[<nil>]", "EXEC")
			c.expect(2, "RPUSH", a, "once", "stays")
			once := []any{"ONCE", newID(), "BLPOP", a, 0}
			for range 2 {
				dial(t, addr).expect("["+a+" once]", once...)
			}
			c.expect("[stays]", "LRANGE", a, 0, -1)

			same(t, c.exampleAfter("### Lists", name), "[2 order1 1]")
		})
	}
}

// Workers with IDs must get each job once, and in order. Plain ones move it to a list of their own, so it must be there even if their reply is lost.
func TestJobsAreTakenOnceWhileLeadersDie(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	var clients []*redis.Client
	for _, addr := range append(c.Addrs(), startSidecar(t, c).addr) {
		clients = append(clients, redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, MaxRetries: -1, ReadTimeout: testTimeout}))
		defer clients[len(clients)-1].Close()
	}
	ctx := bounded(t)
	do := func(args ...any) any { return untilAnswered(ctx, clients, args...) }
	var pushed, popped atomic.Int64
	var stop, finished atomic.Bool
	var pushing, working sync.WaitGroup
	pushing.Go(func() {
		for !stop.Load() && ctx.Err() == nil {
			do("ONCE", newID().String(), "RPUSH", "{q}jobs", fmt.Sprintf("%07d", pushed.Add(1)))
		}
	})
	taken := make([][]string, 4)
	for i := range taken {
		working.Go(func() {
			for !finished.Load() && ctx.Err() == nil {
				if i == 0 {
					do("BLMOVE", "{q}jobs", "{q}moved", "LEFT", "RIGHT", 0.2)
				} else if job, ok := do("ONCE", newID().String(), "BLPOP", "{q}jobs", 0.2).([]any); ok {
					taken[i] = append(taken[i], job[1].(string))
					popped.Add(1)
				}
			}
		})
	}
	progress := func() {
		enough := popped.Load() + 40
		eventually(t, "jobs are taken", func() bool { return popped.Load() > enough })
	}
	for range 2 {
		progress()
		leader, _ := roles(t, c, "{q}")
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	stop.Store(true)
	pushing.Wait()
	eventually(t, "no job is left", func() bool { return do("LLEN", "{q}jobs") == int64(0) })
	finished.Store(true)
	working.Wait()

	for _, job := range do("LRANGE", "{q}moved", 0, -1).([]any) {
		taken[0] = append(taken[0], job.(string))
	}
	for i, jobs := range taken {
		if !slices.IsSorted(jobs) {
			t.Errorf("worker %d got %v", i, jobs)
		}
	}
	all := slices.Sorted(slices.Values(slices.Concat(taken...)))
	same(t, []int{len(all), len(slices.Compact(all))}, fmt.Sprint([]int64{pushed.Load(), pushed.Load()}))
}
