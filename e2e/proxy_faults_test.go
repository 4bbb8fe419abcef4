package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

var proxyFaults = flag.Int("proxy-faults", 1, "how often the tests of the proxy repeat each kill, freeze and cut")

// A proxySite is a cluster and a proxy, each process on a host of its own, whose links can be cut.
type proxySite struct {
	*local.Cluster
	t       *testing.T
	proxy   *sidecar
	network *netns.Network
	hosts   map[string]*netns.Host // by the node's name, or "proxy"
}

// startProxySite returns nil once it has run the test in a process with a network of its own.
func startProxySite(t *testing.T, cfg local.Config) *proxySite {
	if !netns.Isolated() {
		err := netns.Isolate(t.Context(), []string{
			"-test.run=^" + t.Name() + "$", fmt.Sprint("-proxy-faults=", *proxyFaults), fmt.Sprint("-test.v=", *proxyFaults > 1),
		})
		if errors.Is(err, netns.ErrUnavailable) {
			t.Skip(err)
		}
		must(t, err)
		return nil
	}
	needProgram(t, "ip", "iproute2")
	s := &proxySite{t: t, hosts: map[string]*netns.Host{}}
	var err error
	s.network, err = netns.New()
	if errors.Is(err, netns.ErrUnavailable) {
		t.Skip(err)
	}
	must(t, err)
	for i := range cfg.Nodes {
		s.hosts[fmt.Sprint("n", i+1)], err = s.network.Add()
		must(t, err)
	}
	cfg.IP = func(name string) string { return s.hosts[name].IP }
	cfg.PrepareThread = func(n *local.Node) error { return s.hosts[n.Name].Enter() }
	s.Cluster = startCluster(t, cfg)
	host, err := s.network.Add()
	must(t, err)
	s.hosts["proxy"], s.proxy = host, &sidecar{t: t, addr: host.IP + ":6379", admin: host.IP + ":7700"}
	s.startProxy()
	return s
}

func (s *proxySite) startProxy() {
	must(s.t, s.hosts["proxy"].Do(func() error {
		s.proxy.start(s.Addrs())
		return nil
	}))
	s.proxy.awaitPage("/readyz", "ok\n")
}

// cut drops all packets between one host and the others.
func (s *proxySite) cut(name string) (heal func()) {
	var links []netns.Link
	for _, other := range s.hosts {
		if host := s.hosts[name]; other != host {
			links = append(links, netns.Link{From: host, To: other}, netns.Link{From: other, To: host})
		}
	}
	undo, err := s.network.Cut(links)
	must(s.t, err)
	return func() { must(s.t, undo()) }
}

// inflict kills, freezes and cuts off leaders in turn, and awaits progress before, during and after each fault.
func (s *proxySite) inflict(t *testing.T, progress func()) {
	progress()
	for i := range 3 * *proxyFaults {
		victim, _ := roles(t, s.Cluster, fmt.Sprint(i))
		switch i % 3 {
		case 0:
			victim.Kill()
			progress()
			must(t, victim.Start())
		case 1:
			victim.Pause()
			progress()
			victim.Resume()
		case 2:
			heal := s.cut(victim.Name)
			progress()
			heal()
		}
		progress()
		must(t, s.WaitReady(bounded(t)))
	}
}

// A buyerGroup is one library's callers, which check every reply. It reports how many
// rounds the one that is furthest behind has made, and the slowest call in milliseconds.
type buyerGroup func() (rounds, slowest int)

const buyersPerLibrary = 8

// scriptedBuyers starts a script that makes that report for each line of its input, and exits at a wrong reply or an error.
func scriptedBuyers(t *testing.T, argv ...string) buyerGroup {
	cmd := exec.CommandContext(t.Context(), argv[0], append(argv[1:], fmt.Sprint(buyersPerLibrary))...)
	cmd.Stderr = t.Output()
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return func() (rounds, slowest int) {
		fmt.Fprintln(in)
		if _, err := fmt.Fscanln(out, &rounds, &slowest); err != nil {
			t.Fatalf("%v has ended: %v", argv, err)
		}
		return rounds, slowest
	}
}

// goBuyers makes the scripts' rounds with do, which returns a command's reply.
func goBuyers(t *testing.T, name string, do func(args ...any) (any, error)) buyerGroup {
	var mu sync.Mutex
	var rounds [buyersPerLibrary]int
	var slowest time.Duration
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	expect := func(want any, args ...any) bool {
		began := time.Now()
		got, err := do(args...)
		right := err == nil && fmt.Sprint(got) == fmt.Sprint(want)
		if !right && t.Context().Err() == nil {
			t.Errorf("%s, %v: got %v (%v), want %v", name, args, got, err, want)
		}
		mu.Lock()
		defer mu.Unlock()
		slowest = max(slowest, time.Since(began))
		return right
	}
	for i := range rounds {
		all.Go(func() {
			for n := 1; ; n++ {
				seat := fmt.Sprint(name, i, ":", n)
				if !expect(n, "INCR", fmt.Sprint(name, i)) || !expect("OK", "SET", seat, "ann", "NX") ||
					!expect("ann", "GET", seat) || !expect(1, "DEL", seat) {
					return
				}
				mu.Lock()
				rounds[i] = n
				mu.Unlock()
			}
		})
	}
	return func() (int, int) {
		mu.Lock()
		defer mu.Unlock()
		if t.Failed() {
			t.FailNow()
		}
		return slices.Min(rounds[:]), int(slowest.Milliseconds())
	}
}

// goClientCommands is for comparison: the same commands through the Go client, with no proxy.
func goClientCommands(t *testing.T, s *proxySite) func(args ...any) (any, error) {
	c := dialClient(t, s.Cluster, client.Options{Patient: true, Timeout: testTimeout, Dial: func(ctx context.Context, addr string) (conn net.Conn, err error) {
		err = s.hosts["proxy"].Do(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr)
			return err
		})
		return conn, err
	}})
	return func(args ...any) (any, error) {
		var o client.Outcome
		switch ctx, key := t.Context(), args[1].(string); args[0] {
		case "GET":
			item, err := c.Get(ctx, key)
			return string(item.Value), err
		case "SET":
			o = c.Hold(ctx, key, "ann", time.Hour)
			return map[bool]string{true: "OK"}[o.Won()], o.Err
		case "INCR":
			o = c.Incr(ctx, key, 1)
		default:
			o = c.Del(ctx, key)
		}
		return o.Result.N, o.Err
	}
}

// Each failover must end within a lease, so this needs a quiet machine, and runs beside no other test.
func TestStockClientsBehindAProxyNoticeNoFault(t *testing.T) {
	mark.Large(t)
	s := startProxySite(t, local.Config{Nodes: 3, Groups: 6})
	if s == nil {
		return
	}
	stock := redis.NewClient(&redis.Options{Addr: s.proxy.addr})
	t.Cleanup(func() { stock.Close() })
	groups := map[string]buyerGroup{
		"go-redis":      goBuyers(t, "go-redis", func(args ...any) (any, error) { return stock.Do(t.Context(), args...).Result() }),
		"the Go client": goBuyers(t, "go", goClientCommands(t, s)),
	}
	host, port, _ := net.SplitHostPort(s.proxy.addr)
	t.Run("Node", func(needs *testing.T) {
		needNodeModules(needs, "e2e/testdata/node")
		for _, library := range []string{"ioredis", "node-redis"} {
			groups[library] = scriptedBuyers(t, "node", "testdata/node/buyers.mjs", library, host, port)
		}
	})
	t.Run("Python", func(needs *testing.T) {
		groups["redis-py"] = scriptedBuyers(t, needRedisPy(needs), "testdata/buyers.py", host, port)
	})
	progress := func() {
		for name, report := range groups {
			before, _ := report()
			eventually(t, "each caller of "+name+" moves on", func() bool {
				rounds, _ := report()
				return rounds > before+2
			})
		}
	}
	s.inflict(t, progress)
	for name, report := range groups {
		rounds, slowest := report()
		t.Logf("%s: at least %d calls, the slowest in %d ms", name, 4*buyersPerLibrary*rounds, slowest)
	}
}
