package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// These tests are the hottest group of a fleet, made small. Its gateways reach it through a network that can be slowed.

func dialGateways(t *testing.T, c *local.Cluster, count int) (gateways []*client.Client, network *chaos.Network) {
	network = chaos.NewNetwork()
	t.Cleanup(network.Close)
	relays := map[string]string{}
	for _, n := range c.Nodes() {
		relay, err := network.Relay(n.Name, n.Addr, func(net.Conn) (string, []byte, error) { return "gateways", nil, nil })
		must(t, err)
		relays[n.Addr] = relay
	}
	for range count {
		gateway := dialLibrary(t, c, client.Options{SpreadReads: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", relays[addr])
		}})
		must(t, gateway.Set(bounded(t), "{s}", "", 0).Err)
		gateways = append(gateways, gateway)
	}
	return gateways, network
}

func randomHold() *client.Command {
	return new(client.Command).Hold(fmt.Append(nil, "{s}", rand.Uint64()), make([]byte, 384), time.Minute)
}

// The delay begins once the gateways have connected, as that of a busy network does.
func TestVerdictsArePromptAtGatewaysOnASlowNetwork(t *testing.T) {
	mark.Large(t)
	bug := mark.OpenBugAtTimes(t, "K23", "had their verdicts more than two timeouts after the election")
	for pending := 0; pending == 0; { // none is if the test itself stood still until the election, and then there was nothing to judge
		pending = failOverBehindASlowNetwork(t, bug)
	}
}

// failOverBehindASlowNetwork returns how many holds were pending at the election.
func failOverBehindASlowNetwork(t *testing.T, bug mark.Test) int {
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1})
	gateways, network := dialGateways(t, c, 20)
	for _, n := range c.Nodes() {
		network.Delay(chaos.Link{From: n.Name, To: "gateways"}, 50*time.Millisecond)
		network.Delay(chaos.Link{From: "gateways", To: n.Name}, 50*time.Millisecond)
	}
	leader, _ := roles(t, c, "{s}")
	failed := time.Now()
	leader.Pause()
	var open sync.WaitGroup
	holds := make([]timedWrite, 20_000)
	for i := range holds {
		open.Add(1)
		holds[i].called = time.Now()
		gateways[i%len(gateways)].Start(randomHold(), func(o client.Outcome) {
			defer open.Done()
			if holds[i].end(&o); o.Status == client.Unknown {
				t.Error(o)
			}
		})
	}
	open.Wait()

	elected, pending, late, worst := electionsSince(t, c, failed)[0], 0, 0, time.Duration(0)
	var settled time.Duration
	for _, h := range holds {
		if h.called.Before(elected) && h.done.After(elected) {
			pending, worst, settled = pending+1, max(worst, h.verdictAfter(elected)), max(settled, h.done.Sub(elected))
			if h.verdictAfter(elected) > 2*local.DefaultElectionTimeout {
				late++
			}
		}
	}
	t.Logf("%d holds were pending, the last had its verdict after %v, and all had settled after %v", pending, worst, settled)
	if late > 0 {
		bug.Errorf("%d holds had their verdicts more than two timeouts after the election", late)
	}
	return pending
}

// The leader's link to the gateways carries less than the sale. Its own queue stays short, and its peers' links are wide.
func TestAHotGroupLeavesALeaderWhoseLinkToTheGatewaysIsFull(t *testing.T) {
	mark.Large(t)
	bug := mark.OpenBugAtTimes(t, "K42", "holds were still refused")
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1})
	gateways, network := dialGateways(t, c, 20)
	const rate = 10_000
	sell := func(seconds int) int64 {
		var open sync.WaitGroup
		var refused atomic.Int64
		for i, began := 0, time.Now(); i < seconds*rate; i++ {
			time.Sleep(time.Duration(i)*time.Second/rate - time.Since(began))
			open.Add(1)
			gateways[i%len(gateways)].Start(randomHold(), func(o client.Outcome) {
				defer open.Done()
				if errors.Is(o.Err, client.ErrOverloaded) {
					refused.Add(1)
				}
			})
		}
		open.Wait()
		return refused.Load()
	}
	t.Logf("%d holds were refused before any fault", sell(2))
	leader, _ := roles(t, c, "{s}")
	network.Impair(leader.Name, chaos.Impairment{BytesPerSecond: 3e6})
	sell(8)
	if refused := sell(2); refused > 0 {
		bug.Errorf("%d of %d holds were still refused after 8 s", refused, 2*rate)
	}
}

// The sale is small enough for a busy machine, and no time is asserted.
func TestAGroupIsHandedOverIfItsGatewaysWaitOnTheWay(t *testing.T) {
	mark.Large(t)
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	gateways, network := dialGateways(t, c, 12)
	narrow, _ := roles(t, c, "{s}")
	network.Impair(narrow.Name, chaos.Impairment{BytesPerSecond: 400e3})
	const rate = 2000
	for i, began := 0, time.Now(); time.Since(began) < time.Minute; i++ {
		time.Sleep(time.Duration(i)*time.Second/rate - time.Since(began))
		gateways[i%len(gateways)].Start(randomHold(), func(client.Outcome) {})
		if i%rate != 0 {
			continue
		}
		if leader, _ := roles(t, c, "{s}"); leader != narrow {
			return
		}
	}
	t.Errorf("%s still leads the group after a minute", narrow.Name)
}

// Each node gives the feed's readers a quarter of the two cores, as if it had them to itself.
func TestTheFeedsReadersFailNoHoldOfNodesThatShareCores(t *testing.T) {
	mark.Large(t)
	bug := mark.OpenBugAtTimes(t, "K51", "holds were not committed")
	c := startCluster(t, local.Config{Groups: 1, PrepareThread: onTwoCores, Env: []string{"GOMAXPROCS=2"}})
	if failed := (feedCrowd{seats: 20_000, readers: 1000}).follow(t, c, 3*time.Second); failed > 0 {
		bug.Errorf("%d holds were not committed", failed)
	}
}
