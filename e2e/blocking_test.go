package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// begin sends a command, and does not wait for its reply.
func (c *conn) begin(args ...any) *conn {
	c.send(args...)
	must(c.t, c.flush())
	return c
}

func (c *conn) expectNext(want string) {
	c.t.Helper()
	got, err := c.receive()
	must(c.t, err)
	same(c.t, fmt.Sprint(got), want)
}

// awaitConsumers waits until so many have begun to read. A waiter's first write makes its consumer.
func (c *conn) awaitConsumers(key string, n int) {
	eventually(c.t, "the consumers are there", func() bool { return len(c.served("XINFO", "CONSUMERS", key, "g").([]any)) == n })
}

func TestBlockingReads(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Groups: 2})
	for name, addr := range map[string]string{"node": cluster.Addrs()[0], "proxy": startSidecar(t, cluster).addr} {
		t.Run(name, func(t *testing.T) {
			c, s, other := dial(t, cluster.Addrs()[1]), "{"+name+"}s", "{"+name+"}t"
			inGroup := func(consumer string, ms int) []any {
				return []any{"XREADGROUP", "GROUP", "g", consumer, "COUNT", 1, "BLOCK", ms, "STREAMS", s, ">"}
			}
			c.expect("OK", "XGROUP", "CREATE", s, "g", "$", "MKSTREAM")

			// What follows a block runs after it, and any of its keys ends it.
			reader := dial(t, addr).begin("XREAD", "BLOCK", 0, "STREAMS", s, other, 99, 0).begin("XDEL", other, 1)
			c.expect("1-0", "XADD", other, 1, "a", "b")
			reader.expectNext("[[" + other + " [[1-0 [a b]]]]]")
			reader.expectNext("1")

			// Each entry goes to one consumer, in the order in which they came, and to none that has gone.
			var consumers []*conn
			for i := range 4 {
				consumers = append(consumers, dial(t, addr).begin(inGroup(fmt.Sprint("c", i), 0)...))
				c.awaitConsumers(s, i+1)
			}
			must(t, consumers[0].Conn.(*net.TCPConn).CloseWrite())
			consumers[0].expectNext("<nil>")
			for i := 1; i <= 2; i++ {
				c.expect(fmt.Sprint(i, "-0"), "XADD", s, i, "a", "b")
				consumers[i].expectNext(fmt.Sprintf("[[%s [[%d-0 [a b]]]]]", s, i))
			}
			c.expect("[2 1-0 2-0 [[c1 1] [c2 1]]]", "XPENDING", s, "g")

			// A wait in vain changes nothing, and a transaction does not wait.
			feed, _ := c.changesAfter(s, "$")
			consumers[1].expect(nil, inGroup("c1", 30)...)
			consumers[1].expect(nil, "XREAD", "BLOCK", 30, "STREAMS", s, "$")
			if _, changes := c.changesAfter(s, feed); len(changes) > 0 {
				t.Errorf("the waits have changed %v", changes)
			}
			consumers[1].expect("OK", "MULTI")
			consumers[1].expect("QUEUED", inGroup("c1", 0)...)
			consumers[1].expect("[<nil>]", "EXEC")

			// The last in line learns that its group is gone. A copy of a write gets the first reply.
			c.expect(1, "XGROUP", "DESTROY", s, "g")
			if reply, _ := consumers[3].receive(); !isError(reply, "NOGROUP") {
				t.Errorf("got %v", reply)
			}
			c.expect("OK", "XGROUP", "CREATE", s, "g", 1)
			once := append([]any{"ONCE", newID()}, inGroup("c1", 30)...)
			for range 2 {
				dial(t, addr).expect("[["+s+" [[2-0 [a b]]]]]", once...)
			}
			began := time.Now()
			dial(t, addr).expect(nil, append([]any{"ONCE", newID()}, inGroup("new", 200)...)...)
			if time.Since(began) < 200*time.Millisecond {
				t.Error("a new consumer with an ID has not waited")
			}

			// The manual's example, on keys of this test's own
			replies := reader.exampleAfter("### Streams", name)
			same(t, fmt.Sprint(replies), fmt.Sprintf("[OK %s [[{%s}:orders [[%[1]s [seat A12 buyer ann]]]]] [1 %[1]s %[1]s [[worker1 1]]]]", replies[1], name))
		})
	}
}

// untilAnswered repeats a command until it has a reply, at any of the clients.
// An ID that is not applied stays so, as after a stall of 400 ms. So ONCE then gets a new one.
func untilAnswered(ctx context.Context, clients []*redis.Client, args ...any) any {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		reply, err := clients[rand.IntN(len(clients))].Do(ctx, args...).Result()
		if err == nil || err == redis.Nil {
			return reply
		}
		if args[0] == "ONCE" && redis.HasErrorPrefix(err, "NOTAPPLIED") {
			args[1] = newID().String()
		}
	}
	return nil
}

// Followers use XREAD, and must get every entry once and in order. Workers share them, and each must be acknowledged once.
func TestStreamsAreFollowedAndSharedWhileLeadersDie(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	addrs := append(c.Addrs(), startSidecar(t, c).addr)
	dial(t, addrs[0]).commit(newID(), "XGROUP", "CREATE", "orders", "g", "$", "MKSTREAM")

	var added, acknowledged atomic.Int64
	var stop atomic.Bool
	var adding, reading sync.WaitGroup
	var delivered sync.Map
	ctx, last := bounded(t), make([]atomic.Int64, len(addrs))
	do := func(clients []*redis.Client, args ...any) any { return untilAnswered(ctx, clients, args...) }
	// entries returns the ID and the number of each entry in a reply.
	entries := func(reply any) (ids []string, numbers []int64) {
		streams, _ := reply.([]any)
		for i := 0; len(streams) > 0 && i < len(streams[0].([]any)[1].([]any)); i++ {
			e := streams[0].([]any)[1].([]any)[i].([]any)
			ids, numbers = append(ids, e[0].(string)), append(numbers, 0)
			fmt.Sscan(e[1].([]any)[1].(string), &numbers[i])
		}
		return ids, numbers
	}
	var clients []*redis.Client
	for _, addr := range addrs {
		clients = append(clients, redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, MaxRetries: -1, ReadTimeout: testTimeout}))
		defer clients[len(clients)-1].Close()
	}
	adding.Go(func() {
		for !stop.Load() && ctx.Err() == nil {
			do(clients, "ONCE", newID().String(), "XADD", "orders", "*", "n", added.Load()+1)
			added.Add(1)
		}
	})
	var finished atomic.Bool
	for i := range addrs {
		reading.Go(func() {
			for from := "0"; !finished.Load() && ctx.Err() == nil; {
				ids, numbers := entries(do(clients[i:i+1], "XREAD", "BLOCK", 0, "STREAMS", "orders", from))
				for j, n := range numbers {
					from = ids[j]
					if n != 0 && last[i].Swap(n) != n-1 {
						t.Errorf("follower %d got %d out of turn", i, n)
					}
				}
			}
		})
		reading.Go(func() {
			for !finished.Load() && ctx.Err() == nil {
				ids, _ := entries(do(clients, "ONCE", newID().String(), "XREADGROUP", "GROUP", "g", i, "COUNT", 3, "BLOCK", 200, "STREAMS", "orders", ">"))
				for _, id := range ids {
					_, twice := delivered.Swap(id, i)
					if n := do(clients, "ONCE", newID().String(), "XACK", "orders", "g", id); twice || n != int64(1) {
						t.Errorf("%s came twice: %v; XACK gave %v", id, twice, n)
					}
					acknowledged.Add(1)
				}
			}
		})
	}
	progress := func() {
		enough := acknowledged.Load() + 60
		eventually(t, "orders are acknowledged", func() bool { return acknowledged.Load() > enough })
	}
	for range 3 {
		progress()
		leader, _ := roles(t, c, "orders")
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	stop.Store(true)
	adding.Wait()
	for i := range last {
		eventually(t, "all have every order", func() bool { return last[i].Load() == added.Load() && acknowledged.Load() == added.Load() })
	}
	same(t, fmt.Sprint(do(clients, "XLEN", "orders"), do(clients, "XPENDING", "orders", "g")), fmt.Sprint(added.Load(), []any{0, nil, nil, nil}))
	finished.Store(true)
	do(clients, "ONCE", newID().String(), "XADD", "orders", "*", "n", 0) // which ends the followers' waits
	reading.Wait()
}

func TestTheGoClientSendsWritesThatBeginWithNoKey(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Groups: 4})
	cl, ctx, node := dialClient(t, c, client.Options{}), bounded(t), dial(t, c.Addrs()[0])
	words := func(line string) *client.Command {
		return new(client.Command).Words([]byte("orders"), bytes.Fields([]byte(line))...)
	}
	same(t, cl.Do(ctx, words("XGROUP CREATE orders g 0 MKSTREAM")).Won(), true)
	node.expect("1-0", "XADD", "orders", 1, "seat", "A12")
	read := words("XREADGROUP GROUP g ann STREAMS orders >")
	first := cl.Do(ctx, read)
	for _, o := range []client.Outcome{first, cl.Do(ctx, read, client.WithID(first.ID)), cl.Cancel(ctx, "orders", first.ID)} {
		if !o.Won() || !bytes.Contains(o.Reply().Body, []byte("A12")) {
			t.Errorf("got %v, with %q", o, o.Reply().Body)
		}
	}
	if o := cl.Do(ctx, words("XREADGROUP GROUP g ann BLOCK 10 STREAMS orders >")); o.Status != client.Committed || o.Won() || o.Err != nil {
		t.Errorf("with nothing to read, got %v", o)
	}
	node.expect("[1 1-0 1-0 [[ann 1]]]", "XPENDING", "orders", "g")
}
