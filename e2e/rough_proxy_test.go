package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A roughProxy stands in front of one node, and spoils its connections.
type roughProxy struct {
	l      net.Listener
	target string
	calm   *atomic.Bool
	dials  *atomic.Int64
	wg     *sync.WaitGroup
	ctx    context.Context
}

func (p *roughProxy) serve() {
	for {
		in, err := p.l.Accept()
		if err != nil {
			return
		}
		p.dials.Add(1)
		p.wg.Go(func() { p.relay(in) })
	}
}

func (p *roughProxy) relay(in net.Conn) {
	defer in.Close()
	if !p.calm.Load() && rand.IntN(10) == 0 {
		return
	}
	out, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	defer out.Close()
	defer context.AfterFunc(p.ctx, func() { in.Close(); out.Close() })()
	budget := func() int {
		return []int{rand.IntN(300), rand.IntN(30_000), rand.IntN(1_000_000), rand.IntN(1_000_000)}[rand.IntN(4)]
	}
	pump := func(dst, src net.Conn, up bool) {
		buf, left := make([]byte, 64<<10), budget()
		for {
			n, err := src.Read(buf)
			b := buf[:n]
			if left -= n; left < 0 && !p.calm.Load() {
				at := max(0, n+left)
				dst.Write(b[:at])
				b, left = b[at:], budget()
				switch rand.IntN(5) {
				case 0: // a cut
					in.Close()
					out.Close()
					return
				case 1: // the client sees a cut, and the node gets the rest later
					in.Close()
					time.Sleep(time.Duration(rand.IntN(800)) * time.Millisecond)
				case 2: // a hole
					for began := time.Now(); time.Since(began) < 5*time.Second && !p.calm.Load(); {
						time.Sleep(50 * time.Millisecond)
					}
					in.Close()
					out.Close()
					return
				default:
					time.Sleep(time.Duration(rand.IntN(400)) * time.Millisecond)
				}
			}
			if _, werr := dst.Write(b); werr != nil && up || err != nil {
				dst.(*net.TCPConn).CloseWrite()
				return
			}
		}
	}
	done := make(chan struct{})
	go func() { pump(in, out, false); close(done) }()
	pump(out, in, true)
	<-done
}

type roughWrite struct {
	key   string
	o     client.Outcome
	calls atomic.Int32
	how   string
}

// Every write adds one to a key of its own, so the key tells how often it took effect.
// It runs for VERDICT_ROUGH_SECONDS, and not otherwise.
//
// It is off because it searches at random for as long as it is told. Turn it on after a change to the Go
// client. Its gain was not measured, and it has no journal entry of its own.
func TestClientThroughARoughProxy(t *testing.T) {
	seconds, _ := strconv.Atoi(os.Getenv("VERDICT_ROUGH_SECONDS"))
	if seconds == 0 {
		t.Skip("set VERDICT_ROUGH_SECONDS")
	}
	c := startCluster(t, local.Config{Nodes: 5, Groups: 4, Retention: 30 * time.Minute})
	goroutines := runtime.NumGoroutine()
	ctx, stopAll := context.WithCancel(t.Context())
	defer stopAll()
	var calm atomic.Bool
	var dials atomic.Int64
	var relays sync.WaitGroup
	via := map[string]string{}
	for _, n := range c.Nodes() {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		context.AfterFunc(ctx, func() { l.Close() })
		via[n.Addr] = l.Addr().String()
		go (&roughProxy{l, n.Addr, &calm, &dials, &relays, ctx}).serve()
	}
	hook := func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", via[addr])
	}
	open := func(o client.Options) *client.Client {
		o.Dial = hook
		for range 200 {
			if cl, err := client.Dial(ctx, c.Addrs(), o); err == nil {
				return cl
			}
			time.Sleep(20 * time.Millisecond)
		}
		panic("no node answers")
	}
	kinds := []client.Options{{}, {}, {SpreadReads: true}, {Connections: 3}, {Timeout: 3 * time.Second, Patient: true}, {MaxPending: 200}}
	clients := make([]atomic.Pointer[client.Client], len(kinds))
	for i, o := range kinds {
		clients[i].Store(open(o))
	}

	var mu sync.Mutex
	var writes []*roughWrite
	tally := map[string]int{}
	slowest := make([]time.Duration, len(kinds))
	var next atomic.Int64
	note := func(k int, w *roughWrite, o client.Outcome, began time.Time) {
		took := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		w.o = o
		slowest[k] = max(slowest[k], took)
		e := fmt.Sprint(o.Err)
		tally[fmt.Sprintf("client %d %s: %v (%v) %.28s", k, w.how, o.Status, o.Reason, e)]++
		if o.Status == client.Committed && (o.Result.N != 1 || o.Err != nil) {
			t.Errorf("%s is %v with %d", w.key, o, o.Result.N)
		}
	}
	fresh := func(how string) *roughWrite {
		w := &roughWrite{key: fmt.Sprint("w", next.Add(1)), how: how}
		mu.Lock()
		defer mu.Unlock()
		writes = append(writes, w)
		return w
	}
	var stop atomic.Bool
	var workers, started sync.WaitGroup
	const registers = 8
	var floor [registers]atomic.Int64
	for k := range kinds {
		for range 6 {
			workers.Go(func() {
				for ; !stop.Load(); time.Sleep(3 * time.Millisecond) {
					cl, began := clients[k].Load(), time.Now()
					cctx, cancel := context.WithCancel(ctx)
					if rand.IntN(3) == 0 {
						time.AfterFunc(time.Duration(rand.Int64N(1+rand.Int64N(2e8))), cancel)
					}
					var opts []client.WriteOption
					how := "settled"
					if rand.IntN(2) == 0 {
						opts, how = append(opts, client.Once()), "once"
					}
					w := fresh(how)
					o := cl.Incr(cctx, w.key, 1, opts...)
					note(k, w, o, began)
					cancel()
					other := rand.IntN(len(kinds))
					began = time.Now()
					switch cl := clients[other].Load(); {
					case o.Status == client.NotApplied && rand.IntN(2) == 0:
						w.how = "again"
						note(other, w, cl.Incr(ctx, w.key, 1, client.WithFreshID(o.ID)), began)
					case o.Status == client.Unknown && rand.IntN(3) == 0:
						w.how = "resumed"
						note(other, w, cl.Incr(ctx, w.key, 1, client.WithID(o.ID)), began)
					case o.Status == client.Unknown && rand.IntN(2) == 0:
						w.how = "fate"
						note(other, w, cl.Fate(ctx, w.key, o.ID, o.Term), began)
					case o.Status == client.Unknown:
						w.how = "cancel"
						note(other, w, cl.Cancel(ctx, w.key, o.ID), began)
					}
				}
			})
		}
		workers.Go(func() { // bursts
			var cmd client.Command
			for ; !stop.Load(); time.Sleep(time.Duration(rand.IntN(600)) * time.Millisecond) {
				cl := clients[k].Load()
				for range rand.IntN(1 + rand.IntN(3000)) {
					w, began := fresh("burst"), time.Now()
					started.Add(2)
					cl.Start(cmd.Incr([]byte(w.key), 1), func(o client.Outcome) {
						if w.calls.Add(1) > 1 {
							t.Errorf("%s finished twice", w.key)
						}
						note(k, w, o, began)
						started.Done()
					})
					r := rand.IntN(registers)
					key, least := fmt.Sprint("r", r), floor[r].Load()
					cl.StartGet([]byte(key), func(items []client.Item, err error) {
						defer started.Done()
						if err != nil || least == 0 && !items[0].Found {
							return
						}
						name, text, _ := strings.Cut(string(items[0].Value), "=")
						if n, _ := strconv.ParseInt(text, 10, 64); name != key || n < least {
							t.Errorf("%s reads %q, after %d", key, items[0].Value, least)
						}
					})
				}
			}
		})
	}
	for r := range registers {
		workers.Go(func() {
			key := fmt.Sprint("r", r)
			for n := int64(1); !stop.Load(); time.Sleep(2 * time.Millisecond) {
				id := client.NewID()
				o := clients[rand.IntN(len(kinds))].Load().Set(ctx, key, fmt.Sprint(key, "=", n), 0, client.WithFreshID(id))
				for o.Status == client.Unknown {
					time.Sleep(time.Millisecond)
					o = clients[rand.IntN(len(kinds))].Load().Cancel(ctx, key, id)
				}
				if o.Won() {
					floor[r].Store(n)
					n++
				}
			}
		})
	}
	for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); time.Sleep(time.Duration(rand.IntN(1000)) * time.Millisecond) {
		n := c.Nodes()[rand.IntN(5)]
		switch rand.IntN(5) {
		case 0:
			n.Kill()
			time.Sleep(time.Duration(rand.IntN(700)) * time.Millisecond)
			must(t, n.Start())
		case 1:
			must(t, n.Stop(bounded(t)))
			must(t, n.Start())
		case 2:
			k := rand.IntN(len(kinds))
			old := clients[k].Load()
			old.Close()
			clients[k].Store(open(kinds[k]))
		default:
			n.Pause()
			time.Sleep(time.Duration(rand.IntN(1200)) * time.Millisecond)
			n.Resume()
		}
		must(t, c.WaitReady(bounded(t)))
	}
	stop.Store(true)
	calm.Store(true)
	workers.Wait()
	started.Wait()
	time.Sleep(time.Second)
	for i := range clients {
		clients[i].Load().Close()
	}
	stopAll()
	relays.Wait()

	judge := dialClient(t, c, client.Options{})
	limit := make(chan struct{}, 500)
	var checks sync.WaitGroup
	for _, w := range writes {
		limit <- struct{}{}
		checks.Add(1)
		judge.StartGet([]byte(w.key), func(items []client.Item, err error) {
			defer func() { <-limit; checks.Done() }()
			if err != nil {
				t.Error(err)
			} else if v := string(items[0].Value); v != "" && v != "1" || w.o.Status == client.Committed && v != "1" || w.o.Status == client.NotApplied && v != "" {
				t.Errorf("%s (%s) is %+v, and holds %q", w.key, w.how, w.o, v)
			}
		})
		if o := w.o; o.Status == client.Unknown && !errors.Is(o.Err, context.Canceled) && o.Err != client.ErrClosed && !errors.Is(o.Err, client.ErrTimeout) {
			tally["EARLY UNKNOWN "+w.how+" "+fmt.Sprint(o.Err)]++
		}
	}
	checks.Wait()
	judge.Close()
	time.Sleep(time.Second)
	for k, n := range tally {
		t.Log(k, n)
	}
	t.Log(len(writes), "writes;", dials.Load(), "connections; slowest", slowest, "; goroutines", goroutines, runtime.NumGoroutine())
}
