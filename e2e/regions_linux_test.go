package e2e

import (
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// These tests are the layouts of docs/regions.md. They judge answers, and only log times.

var (
	regionMbit    = flag.Int("region-mbit", 100, "the rate of each region's link to the others")
	regionTimeout = flag.Duration("region-timeout", 2*time.Second, "the election timeout of the tests of regions; 700ms is ten round trips")
)

// The region dies once so many holds have their answers, and so many more are pending.
const answeredFirst, pendingHolds = 5000, 20_000

func TestTwoTwoOneLosesNothingWithTheLeadersRegion(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	if r := startRegions(t, "aabbc", "b"); r != nil {
		r.sellThroughTheLossOf("a")
	}
}

func TestThreeNearAndTwoFarLoseNothingWithTheFarRegion(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	if r := startRegions(t, "aaacc", "a"); r != nil {
		r.sellThroughTheLossOf("c")
	}
}

// The gateways die with their region. What the far nodes lack is lost, but no answer about it is false.
func TestThreeNearAndTwoFarAreSalvagedAfterTheNearRegion(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	r := startRegions(t, "aaacc", "a")
	if r == nil {
		return
	}
	dial(t, r.proxy.addr).commit(newID(), "SET", "early", "ann")
	same(t, dial(t, r.Node("n4").Addr).served("GET", "early"), "ann")
	r.recordSale() // which is only load, since it dies too
	holds, died := r.burst(func() {
		r.destroy("a")
		must(t, r.proxy.Process.Kill())
	})
	must(t, r.hosts["c"].Enter())
	file := filepath.Join(t.TempDir(), "salvaged")
	mustRun(t, "backup", "--salvage", "--gone", "n1,n2,n3", "--addr", r.Node("n4").Addr, "--timeout", "1m", file)
	local.Kill(r.Nodes()...)
	restored := startCluster(t, local.Config{
		Nodes: 1, Groups: r.Config().Groups, Backup: file, ElectionTimeout: *regionTimeout,
		IP:            func(string) string { return r.hosts["c"].IP },
		PrepareThread: func(*local.Node) error { return r.hosts["c"].Enter() },
	})

	conn, kept, lost, earliest := dial(t, restored.Addrs()[0]), 0, 0, died
	for chunk := range slices.Chunk(holds, 500) {
		owners, again := ownersOf(conn, chunk), askAll(conn, chunk, (*regionHold).command)
		for i, h := range chunk {
			switch committed := verdictOf(h.reply) == "committed"; {
			case owners[i] == h.value() && verdictOf(again[i]) == "committed" && verdictOf(h.reply) != "not-applied":
				kept++
			case owners[i] != nil || !isError(again[i], "EXPIRED") && verdictOf(h.reply) != "not-applied" && (committed || verdictOf(again[i]) != "not-applied"):
				t.Fatalf("a hold got %v; after the restore its seat has %.40v, and its resend gets %v", h.reply, owners[i], again[i])
			case committed:
				lost++
				earliest = slices.MinFunc([]time.Time{earliest, h.answered}, time.Time.Compare)
			}
		}
	}
	t.Logf("%d holds were kept; %d that were acknowledged are lost, from %v before the region died", kept, lost, died.Sub(earliest))
	same(t, conn.served("GET", "early"), "ann")
}

// regions is a cluster with a network host for each zone. Its leaders are in a, and the test and its proxy are in the gateways' region.
type regions struct {
	operator
	network *netns.Network
	hosts   map[string]*netns.Host
	proxy   *sidecar
}

// startRegions returns nil in the process that has only run the test again, in a network of its own.
func startRegions(t *testing.T, layout, gateways string) *regions {
	if !netns.Isolated() {
		rerunIsolated(t, "-built="+*built, fmt.Sprint("-region-mbit=", *regionMbit), fmt.Sprint("-region-timeout=", *regionTimeout))
		return nil
	}
	must(t, netns.Init())
	network, err := netns.New()
	must(t, err)
	r := &regions{network: network, hosts: map[string]*netns.Host{}}
	for _, zone := range []string{"a", "b", "c"} {
		r.hosts[zone], err = network.Add()
		must(t, err)
		_, err = r.hosts[zone].Limit(*regionMbit)
		must(t, err)
	}
	for pair, trip := range map[string]time.Duration{"ab": 30 * time.Millisecond, "bc": 50 * time.Millisecond, "ac": 70 * time.Millisecond} {
		_, err = network.Impair(r.links(pair[:1], pair[1:]), netns.Impairment{Delay: trip / 2})
		must(t, err)
	}
	zones := strings.Split(layout, "")
	hostOf := func(name string) *netns.Host { return r.hosts[zones[name[1]-'1']] }
	r.operator = operate(t, local.Config{
		Nodes: len(zones), Groups: 16, Zones: zones, ElectionTimeout: *regionTimeout,
		IP:            func(name string) string { return hostOf(name).IP },
		PrepareThread: func(n *local.Node) error { return hostOf(n.Name).Enter() },
	})
	r.run("prefer", "a")
	eventually(t, "all leaders are in region a", func() bool {
		for _, g := range r.status().Groups {
			if g.Leader == "" || r.Node(g.Leader).Zone != "a" {
				return false
			}
		}
		return true
	})

	runtime.LockOSThread() // for good, so the thread ends with the test
	must(t, r.hosts[gateways].Enter())
	r.proxy = newSidecar(t)
	_, port, _ := net.SplitHostPort(r.proxy.admin)
	r.proxy.admin = net.JoinHostPort(r.hosts[gateways].IP, port)
	r.proxy.start(r.Addrs())
	r.proxy.awaitPage("/readyz", "ok\n")
	return r
}

func (r *regions) links(a, b string) []netns.Link {
	return []netns.Link{{From: r.hosts[a], To: r.hosts[b]}, {From: r.hosts[b], To: r.hosts[a]}}
}

// destroy ends a region without a word: no connection to it is closed.
func (r *regions) destroy(zone string) {
	nodes := slices.DeleteFunc(slices.Clone(r.Nodes()), func(n *local.Node) bool { return n.Zone != zone })
	for _, n := range nodes {
		n.Pause()
	}
	var links []netns.Link
	for other := range r.hosts {
		if other != zone {
			links = append(links, r.links(zone, other)...)
		}
	}
	cut := make(chan error)
	go func() { _, err := r.network.Cut(links); cut <- err }() // from the router's namespace
	must(r.t, <-cut)
	local.Kill(nodes...)
}

// sellThroughTheLossOf checks that every hold gets a true verdict, and that a sale by the Go client loses nothing.
func (r *regions) sellThroughTheLossOf(zone string) {
	t, finishSale := r.t, r.recordSale()
	holds, died := r.burst(func() { r.destroy(zone) })
	var waits []time.Duration
	conn, refused := dial(t, r.proxy.addr), 0
	for chunk := range slices.Chunk(holds, 500) {
		for i, owner := range ownersOf(conn, chunk) {
			h := chunk[i]
			waits = append(waits, h.answered.Sub(died).Round(time.Millisecond))
			switch {
			case verdictOf(h.reply) == "committed" && resultOf(h.reply) == "OK" && owner == h.value():
			case (verdictOf(h.reply) == "not-applied" || isError(h.reply, "NOTREADY")) && owner == nil:
				refused++
			default:
				t.Fatalf("a hold got %v, and its seat has %.40v", h.reply, owner)
			}
		}
	}
	slices.Sort(waits)
	late := waits[answeredFirst:]
	t.Logf("of %d pending holds, a tenth had answers %v after the region died, half %v, and all %v; %d were refused",
		len(late), late[len(late)/10], late[len(late)/2], late[len(late)-1], refused)
	conn.commit(newID(), "SET", "after", "ann")
	finishSale()
}

type regionHold struct {
	id       outcome.ID
	seat     string
	reply    any // nil if none came
	answered time.Time
}

// value has the size of the sale's.
func (h *regionHold) value() any { return fmt.Sprintf("%-384v", h.id) }

func (h *regionHold) command() []any {
	return []any{"REQ", h.id, "SET", h.seat, h.value(), "NX", "PX", time.Hour.Milliseconds()}
}

// burst sends holds through the proxy, calls die when the first have their answers, and waits for the others.
func (r *regions) burst(die func()) (holds []*regionHold, died time.Time) {
	const connections = 100
	for i := range answeredFirst + pendingHolds {
		holds = append(holds, &regionHold{id: newID(), seat: fmt.Sprintf("{row%d}:%d", i/(pendingHolds/connections), i)})
	}
	var gateways sync.WaitGroup
	var answered atomic.Int64
	due, begin := make(chan struct{}), make(chan struct{})
	for own := range slices.Chunk(holds, len(holds)/connections) {
		conn := dial(r.t, r.proxy.addr)
		gateways.Go(func() {
			<-begin
			for _, h := range own {
				conn.send(h.command()...)
			}
			conn.flush() // a failure shows as holds with no reply
		})
		gateways.Go(func() {
			for _, h := range own {
				reply, err := conn.receive()
				if err == nil {
					h.reply, h.answered = reply, time.Now()
				}
				if answered.Add(1) == answeredFirst {
					close(due)
				}
			}
		})
	}
	close(begin)
	<-due
	died = time.Now()
	die()
	gateways.Wait()
	return holds, died
}

func ownersOf(c *conn, holds []*regionHold) []any {
	return askAll(c, holds, func(h *regionHold) []any { return []any{"GET", h.seat} })
}

// askAll pipelines one command for each hold. It asks again where that was refused.
func askAll(c *conn, holds []*regionHold, command func(*regionHold) []any) (replies []any) {
	for _, h := range holds {
		c.send(command(h)...)
	}
	must(c.t, c.flush())
	for range holds {
		reply, err := c.receive()
		must(c.t, err)
		replies = append(replies, reply)
	}
	for i, reply := range replies {
		if isError(reply, "REFUSED") || isError(reply, "NOTREADY") {
			replies[i] = c.served(command(holds[i])...)
		}
	}
	return replies
}
