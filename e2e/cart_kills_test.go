package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	cartkeys "github.com/tallyhoe/verdict/internal/model/cart"
)

var (
	cartKills = flag.Int("cart-kills", 4, "how many leaders to kill while carts are sold")
	cartFlood = flag.Int64("cart-flood", 0, "how many other writes to make before all nodes restart, while the carts' workers are away")
)

// A cartShop is what gateways and workers know of a sale.
type cartShop struct {
	t    *testing.T
	c    *client.Client
	sold atomic.Int64

	mu      sync.Mutex
	carts   []*shopCart
	results map[string][]string // that workers have acknowledged, by cart
}

type shopCart struct {
	client.Cart
	held, refundSent bool
	told             []client.CartState
}

// buy gives up at a random moment, as a gateway that is killed does. A tenth of the carts lack a hold.
func (s *cartShop) buy(ctx context.Context) {
	cart := &shopCart{Cart: client.Cart{Name: client.NewID().String(), Units: map[string]int64{"{floor}": 2}}}
	cart.held = s.c.ReserveWithin(ctx, "{floor}", cart.Name, 2, time.Hour, 1<<40).Won()
	for _, section := range rand.Perm(20)[:2] {
		seat := fmt.Sprintf("{gig:%d}:%s", section, cart.Name)
		cart.Seats, cart.held = append(cart.Seats, seat), rand.N(20) > 0 && s.c.Hold(ctx, seat, cart.Name, time.Hour).Won() && cart.held
	}
	life, end := context.WithTimeout(ctx, time.Millisecond<<rand.N(12))
	defer end()
	state, _ := s.c.ConfirmCart(life, cart.Cart)
	cart.told = append(cart.told, state)
	if state == client.Sold {
		s.sold.Add(1)
	}
	for rand.N(3) == 0 {
		state, _ = s.c.RefundCart(life, cart.Name)
		cart.refundSent, cart.told = true, append(cart.told, state)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.carts = append(s.carts, cart)
}

// work takes over what any worker has left, and may itself die before it has dealt with an entry. It returns how many entries it saw.
func (s *cartShop) work(ctx context.Context, worker string, outbox []byte) (seen int) {
	do := func(name, key string, words ...string) client.Outcome {
		return s.c.Eval(ctx, "return redis.call(unpack(ARGV))", []string{string(outbox)}, append([]string{name, key}, words...))
	}
	do("XREADGROUP", "GROUP", "pay", worker, "STREAMS", string(outbox), ">")
	claimed := slices.Collect(do("XAUTOCLAIM", string(outbox), "pay", worker, "0", "0").Reply().Elements())
	if len(claimed) < 2 {
		return 1
	}
	acks := []string{"pay"}
	for entry := range claimed[1].Elements() {
		seen++
		pair := slices.Collect(entry.Elements())
		if fields := slices.Collect(pair[1].Elements()); rand.N(10) > 0 {
			s.mu.Lock()
			s.results[string(fields[1].Body)] = append(s.results[string(fields[1].Body)], string(fields[3].Body))
			s.mu.Unlock()
			acks = append(acks, string(pair[0].Body))
		}
	}
	if len(acks) > 1 {
		do("XACK", string(outbox), acks...)
	}
	return seen
}

// flood returns once so many other writes have committed.
func (s *cartShop) flood(cluster *local.Cluster, writes int64) {
	c := dialClient(s.t, cluster, client.Options{Patient: true})
	defer c.Close()
	var committed atomic.Int64
	var writers sync.WaitGroup
	for range 4000 {
		writers.Go(func() {
			for committed.Load() < writes {
				if c.Set(s.t.Context(), fmt.Sprint("other:", rand.N(100_000)), "ann", time.Hour).Won() {
					committed.Add(1)
				}
			}
		})
	}
	writers.Wait()
	s.t.Log(committed.Load(), "other writes have committed, and", s.sold.Load(), "carts are sold")
}

// Most nodes hold no replica of most groups.
func TestCartsStayWholeWhileLeadersAreKilled(t *testing.T) {
	heavy(t)
	t.Parallel()
	cluster := startCluster(t, local.Config{Nodes: 6, Replicas: 3, Groups: 8})
	s := &cartShop{t: t, c: dialClient(t, cluster, client.Options{}), results: map[string][]string{}}
	c := dial(t, cluster.Addrs()[0])
	for _, list := range cartkeys.Lists {
		c.commit(newID(), "XGROUP", "CREATE", list.Outbox(), "pay", 0, "MKSTREAM")
	}
	workAll := func(ctx context.Context, worker string) (seen int) {
		for _, list := range cartkeys.Lists {
			seen += s.work(ctx, worker, []byte(list.Outbox()))
		}
		return seen
	}
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	var workersAway atomic.Bool
	for i := range 35 {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(20 * time.Millisecond)) {
				if i >= 3 {
					s.buy(ctx)
				} else if !workersAway.Load() {
					workAll(ctx, fmt.Sprint("worker", i))
				}
			}
		})
	}
	progress := func() {
		before := s.sold.Load()
		eventually(t, "more carts are sold", func() bool { return s.sold.Load() > before+20 })
	}
	for turn := range *cartKills {
		progress()
		leader, _ := roles(t, cluster, []string{string(cartkeys.Lists[rand.N(16)]), fmt.Sprintf("{gig:%d}", rand.N(20))}[turn%2])
		victims := []*local.Node{leader}
		if turn == *cartKills/2 {
			victims = cluster.Nodes()
			if *cartFlood > 0 {
				workersAway.Store(true)
				s.flood(cluster, *cartFlood)
			}
		}
		for _, n := range victims {
			n.Kill()
		}
		if len(victims) == 1 {
			progress()
		}
		for _, n := range victims {
			must(t, n.Start())
		}
		must(t, cluster.WaitReady(bounded(t)))
		workersAway.Store(false)
	}
	stop()
	all.Wait()
	s.check(cluster, func() {
		eventually(t, "the workers are done", func() bool { return workAll(t.Context(), "last") == 0 })
	})
}

func (s *cartShop) check(cluster *local.Cluster, drain func()) {
	t := s.t
	// A write that its gateway gave up may still be on its way. A restart of all nodes ends those.
	s.c.Close()
	for _, n := range cluster.Nodes() {
		n.Kill()
	}
	for _, n := range cluster.Nodes() {
		must(t, n.Start())
	}
	must(t, cluster.WaitReady(bounded(t)))
	s.c = dialClient(t, cluster, client.Options{})
	c := dial(t, cluster.Addrs()[0])
	awaitNoOpenCart(c)
	drain()

	var reads [][]any
	for _, cart := range s.carts {
		reads = append(reads, []any{"GET", cart.Seats[0]}, []any{"GET", cart.Seats[1]}, []any{"CART", "WAIT", cart.Name, 0})
	}
	var values []any
	for some := range slices.Chunk(reads, 300) {
		values = append(values, servedTogether(c, some)...)
	}
	ends := map[any]int{}
	for i, cart := range s.carts {
		end := values[3*i+2].(string) // pending if it never began
		ends[end]++
		whole := true
		for _, seat := range values[3*i:][:2] {
			whole = whole && (seat == "sold:"+cart.Name) == (end == "sold") && seat != "lock:"+cart.Name
		}
		for n, told := range cart.told {
			whole = whole && (told == "" || told == client.Pending || string(told) == end || n == 0 && told == client.Sold && end == "refunded")
		}
		announced := strings.Join(slices.Compact(slices.Sorted(slices.Values(s.results[cart.Name]))), " ")
		wanted := map[string]string{"sold": "sold", "void": "void", "refunded": "refunded sold"}[end]
		if !whole || announced != wanted || end == "void" && cart.held || end == "refunded" && !cart.refundSent {
			t.Errorf("%+v has %v, and the workers got %q", *cart, values[3*i:][:3], announced)
		}
	}
	t.Log(ends)
	same(t, c.served("POOL", "{floor}").([]any)[1], 2*ends["sold"])
	same(t, ends["refunded"] > 0, true)
}
