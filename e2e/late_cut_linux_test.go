package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

// Packets are dropped below TCP, which delivers them once the cut has healed.
func TestALatePlainWriteDoesNotOutliveACut(t *testing.T) {
	heavy(t)
	t.Parallel()
	if !netns.Isolated() {
		rerunIsolated(t, fmt.Sprint("-late-rounds=", *lateRounds))
		return
	}
	must(t, netns.Init())
	network, err := netns.New()
	must(t, err)
	hosts := map[string]*netns.Host{}
	for _, name := range []string{"n1", "n2", "n3", "gateway"} {
		hosts[name], err = network.Add()
		must(t, err)
	}
	links := func(a string, others ...string) (both []netns.Link) {
		for _, b := range others {
			both = append(both, netns.Link{From: hosts[a], To: hosts[b]}, netns.Link{From: hosts[b], To: hosts[a]})
		}
		return both
	}
	// A hang-up comes a round trip after the last write, which is time enough to commit that.
	_, err = network.Impair(links("gateway", "n1", "n2", "n3"), netns.Impairment{Delay: 5 * time.Millisecond})
	must(t, err)
	fromGateway := func(_ context.Context, network, addr string) (c net.Conn, err error) {
		err = hosts["gateway"].Do(func() (err error) { c, err = net.Dial(network, addr); return err })
		return c, err
	}
	c := startCluster(t, local.Config{
		Groups:        1,
		IP:            func(name string) string { return hosts[name].IP },
		PrepareThread: func(n *local.Node) error { return hosts[n.Name].Enter() },
	})

	for _, name := range []string{"leader from all", "follower from all", "follower from peers", "leader from gateway"} {
		t.Run(name, func(t *testing.T) {
			for range *lateRounds {
				must(t, c.WaitReady(bounded(t)))
				victim, others := roles(t, c, "seat")
				role, side, _ := strings.Cut(name, " from ")
				if role == "follower" {
					victim, others[0] = others[0], victim
				}
				all := []string{others[0].Name, others[1].Name, "gateway"}
				parted := map[string][]string{"all": all, "peers": all[:2], "gateway": all[2:]}[side]
				cut := func() func() {
					heal, err := network.Cut(links(victim.Name, parted...))
					must(t, err)
					return func() { must(t, heal()) }
				}
				lateTrial{victim: victim, witness: others[0], strike: cut, dial: fromGateway, unnoticed: side == "gateway"}.run(t)
			}
		})
	}
}

// rerunIsolated runs the test, or those of its subtests that were asked for, in a network namespace of its own.
func rerunIsolated(t *testing.T, flags ...string) {
	if _, err := exec.LookPath("tc"); err != nil {
		t.Skip("install iproute2")
	}
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	device.Close()
	_, subtests, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	err = netns.Isolate(t.Context(), append(flags, "-test.v="+fmt.Sprint(testing.Verbose()), "-test.timeout="+flag.Lookup("test.timeout").Value.String(), "-test.run=^"+t.Name()+"$/"+subtests))
	if errors.Is(err, netns.ErrUnavailable) {
		t.Skip(err)
	}
	must(t, err)
}
