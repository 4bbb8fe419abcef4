package e2e

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func dialLibrary(t testing.TB, c *local.Cluster, options client.Options) *client.Client {
	t.Helper()
	library, err := client.Dial(bounded(t), c.Addrs(), options)
	must(t, err)
	t.Cleanup(func() { library.Close() })
	return library
}

func expectPool(t *testing.T, c *client.Client, name string, want client.Pool) {
	t.Helper()
	var got client.Pool
	eventually(t, "the pool is read", func() bool {
		var err error
		got, err = c.Pool(bounded(t), name)
		return err == nil
	})
	if got != want {
		t.Errorf("%s is %+v, want %+v", name, got, want)
	}
}

// Every request is one write, with no read and no retry of its own. The leader dies halfway.
func TestBuyersSellOutAPool(t *testing.T) {
	t.Parallel()
	const buyers, tickets, each = 200, 5000, 26
	cluster := startCluster(t, local.Config{Groups: 1})
	c, ctx := dialLibrary(t, cluster, client.Options{Patient: true}), bounded(t)
	c.SetPoolLimit(ctx, "{gig}floor", tickets)
	leader, _ := roles(t, cluster, "{gig}")

	var sold, writes atomic.Int64
	var wg sync.WaitGroup
	for buyer := range buyers {
		wg.Go(func() {
			own := fmt.Sprint("{gig}buyer", buyer)
			for cart := 0; ; cart++ {
				token := fmt.Sprint(buyer, "/", cart)
				o := c.Txn(ctx, nil, []client.Effect{client.Reserve("{gig}floor", token, 1, time.Hour), client.ReserveWithin(own, token, 1, time.Hour, each)})
				if writes.Add(1); !o.Won() {
					if o.Status != client.Committed || cart > each {
						t.Errorf("cart %s: %v", token, o)
					}
					return
				}
				if o := c.Txn(ctx, nil, []client.Effect{client.Claim("{gig}floor", token), client.Claim(own, token)}); !o.Won() {
					t.Errorf("the claim of cart %s: %v", token, o)
				}
				if sold.Add(1) == tickets/2 {
					leader.Kill()
				}
			}
		})
	}
	wg.Wait()
	if sold.Load() != tickets || writes.Load() != tickets+buyers {
		t.Errorf("%d tickets were sold, with %d attempts to reserve", sold.Load(), writes.Load())
	}
	expectPool(t, c, "{gig}floor", client.Pool{Found: true, Limit: tickets, Sold: tickets})
}

func TestPoolsInTheGoClient(t *testing.T) {
	t.Parallel()
	untimed(t)
	c, ctx := dialLibrary(t, startCluster(t, local.Config{Nodes: 1}), client.Options{}), bounded(t)
	expectPool(t, c, "p", client.Pool{})
	for i, step := range []struct {
		got  client.Outcome
		want int64
	}{
		{c.Reserve(ctx, "p", "ann", 1, time.Hour), 0},
		{c.ReserveWithin(ctx, "p", "ann", 3, time.Hour, 9), 1},
		{c.Reserve(ctx, "p", "bob", 2, time.Hour), 1},
		{c.Claim(ctx, "p", "ann"), 3},
		{c.Refund(ctx, "p", 1), 1},
		{c.Unreserve(ctx, "p", "bob"), 2},
		{c.Txn(ctx, []client.Condition{client.AtLeast("{p}n", 0), client.AtMost("{p}n", 0)}, []client.Effect{
			client.Add("{p}n", 4), client.Expire("{p}n", time.Hour), client.Replace("{p}n", "5"), client.Persist("{p}n"), client.Unreserve("p", "bob"),
		}), 1},
		{c.Incr(ctx, "{p}n", 1), 6},
		{c.Reserve(ctx, "p", "cy", 7, 50*time.Millisecond), 1},
	} {
		if step.got.Status != client.Committed || step.got.Err != nil || step.got.Result.N != step.want {
			t.Errorf("step %d: got %v with %d, want %d", i, step.got, step.got.Result.N, step.want)
		}
	}
	eventually(t, "the hold expires in an idle group", func() bool {
		p, _ := c.Pool(ctx, "p")
		return p == client.Pool{Found: true, Limit: 9, Sold: 2}
	})
	if _, err := c.Pool(ctx, "{p}n"); err == nil || !strings.HasPrefix(err.Error(), "WRONGTYPE") {
		t.Errorf("a string, read as a pool, gave %v", err)
	}
}

func TestPoolsInEveryForm(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, withoutElections)
	for pool, addr := range map[string]string{"at a node": cluster.Addrs()[0], "at a proxy": startSidecar(t, cluster).addr} {
		c, id := dial(t, addr), newID()
		c.expect("OK", "POOLLIMIT", pool, 5)
		c.expect(1, "RESERVE", pool, "ann", 2, "PX", 3600_000)
		for range 2 {
			same(t, resultOf(c.do("REQ", id, "CLAIM", pool, "ann")), "2")
		}
		same(t, resultOf(c.do("CANCEL", pool, id)), "2")
		reply, err := c.tryExec(newID(), nil, []any{"RESERVE", pool, "bob", 3, "PX", 3600_000}, []any{"REFUND", pool, 1}, []any{"POOL", pool}, []any{"GETSET", pool, 1})
		must(t, err)
		same(t, resultOf(reply).([]any)[:3], "[1 1 [5 1 3]]")
		same(t, c.do("POOL", pool), "[5 1 3]")
		c.expectError("WRONGTYPE", "GET", pool)
	}
	c := dial(t, cluster.Addrs()[0])
	c.expect("OK", "SET", "word", 1)
	var pools []any
	for cursor := any("0"); ; {
		step := c.do("SCAN", cursor, "TYPE", "POOL").([]any)
		if cursor, pools = step[0], append(pools, step[1].([]any)...); cursor == "0" {
			break
		}
	}
	same(t, []any{len(pools), c.do("DBSIZE", "ALL")}, "[2 3]")
}

func TestAPoolOutlivesARestartAndARestore(t *testing.T) {
	t.Parallel()
	old, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	n := old.Node("n1")
	c := dial(t, n.Addr)
	for _, token := range []string{"ann", "bob", "cy"} {
		c.expect(1, "RESERVE", "floor", token, 2, "PX", 3600_000, "LIMIT", 7)
	}
	c.expect(2, "CLAIM", "floor", "ann")
	n.Kill()
	must(t, n.Start())
	must(t, old.WaitReady(bounded(t)))
	same(t, dial(t, n.Addr).served("POOL", "floor"), "[7 2 4]")
	old.run("backup", path)
	old.Close()

	c = dial(t, operate(t, local.Config{Nodes: 1, Backup: path}).Node("n1").Addr)
	same(t, c.served("POOL", "floor"), "[7 2 4]")
	c.expect(0, "RESERVE", "floor", "di", 2, "PX", 3600_000)
	c.expect(2, "CLAIM", "floor", "bob")
}

var reserveFor = flag.Duration("reserve-for", 0, "how long TestTheRateOfOnePool runs; it only reports")

// One client keeps so many RESERVEs open on one pool of five replicas, each under a new token.
func TestTheRateOfOnePool(t *testing.T) {
	if *reserveFor == 0 {
		t.Skip("it measures, and needs -reserve-for")
	}
	const open = 2000
	c, ctx := dialLibrary(t, startCluster(t, local.Config{Nodes: 5, Groups: 1}), client.Options{Patient: true}), t.Context()
	c.SetPoolLimit(ctx, "p", 1<<40)
	var won, others atomic.Int64
	places := make(chan struct{}, open)
	done := func(o client.Outcome) {
		if <-places; o.Won() {
			won.Add(1)
		} else {
			others.Add(1)
		}
	}
	var cmd client.Command
	var token []byte
	sent, began := int64(0), time.Now()
	for ; time.Since(began) < *reserveFor; sent++ {
		places <- struct{}{}
		token = fmt.Append(token[:0], "cart-", sent)
		c.Start(cmd.Reserve([]byte("p"), token, 1, time.Hour), done)
	}
	eventually(t, "all are answered", func() bool { return won.Load()+others.Load() == sent })
	t.Logf("%.0f RESERVEs a second", float64(won.Load())/time.Since(began).Seconds())
	expectPool(t, c, "p", client.Pool{Found: true, Limit: 1 << 40, Held: sent})
}
