package e2e

import (
	"bytes"
	"maps"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestASaleLeaksNothingInAHundredKillsOfGateways(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	sell := inPython(t, "../examples/python/onsale.py")
	c := startCluster(t, local.Config{Groups: 16})
	proxy, witness := startSidecar(t, c), dialClient(t, c, client.Options{})
	var told bytes.Buffer
	start := func(argv []string) (kill func()) {
		var out bytes.Buffer
		cmd := exec.CommandContext(t.Context(), argv[0], append(argv[1:], proxy.url())...)
		cmd.Stdout, cmd.Stderr = &out, t.Output()
		must(t, cmd.Start())
		t.Cleanup(func() { cmd.Wait() })
		return func() {
			cmd.Process.Kill()
			same(t, cmd.Wait(), "signal: killed")
			told.Write(out.Bytes())
		}
	}
	standing := func() client.Pool {
		pool, err := witness.Pool(bounded(t), "{gig:floor}")
		must(t, err)
		return pool
	}

	gateways := []func(){start(sell), start(sell), start(sell)}
	for turn := range 100 {
		before := standing().Sold
		eventually(t, "more carts are sold", func() bool { return standing().Sold > before+20 })
		gateways[turn%3]()
		gateways[turn%3] = start(sell)
		switch node := c.Nodes()[turn/10%3]; turn % 20 {
		case 0:
			node.Kill()
		case 4:
			must(t, node.Start())
		case 10:
			node.Pause()
		case 14:
			node.Resume()
		case 9, 19:
			must(t, c.WaitReady(bounded(t)))
		}
	}
	for _, kill := range gateways {
		kill()
	}
	lastKill := time.Now()
	eventually(t, "no cart is open", func() bool { return readShow(t, witness).open == 0 })
	show := readShow(t, witness)
	t.Logf("%d carts sold; none was open %v after the last kill", len(show.sold), time.Since(lastKill))

	same(t, maps.Equal(show.seats, show.sold), true)
	untold, refunds := len(show.sold), map[string]bool{}
	for line := range strings.Lines(told.String()) {
		state, cart, _ := strings.Cut(strings.TrimSpace(line), " ")
		_, sold := show.sold["sold:"+cart]
		if state == "refunding" { // which may not have begun
			refunds[cart] = true
			same(t, sold || show.refunded[cart], true)
		} else if state != "pending" && (sold != (state == "sold") || show.refunded[cart] != (state == "refunded")) {
			t.Errorf("the buyer of %s was wrongly told %s", cart, state)
		}
		if state == "sold" {
			untold--
		}
	}
	for cart := range show.refunded {
		same(t, refunds[cart], true)
	}
	same(t, len(show.refunded) > 0, true)
	t.Log(untold, "were sold, and their gateways killed before they could say so")
	same(t, untold > 0, true)

	eventually(t, "the abandoned holds have expired", func() bool { return standing().Held == 0 && readShow(t, witness).held == 0 })
	same(t, standing().Sold, 2*len(show.sold))
	var allowances int64
	for _, buyer := range show.buyers {
		var pool client.Pool
		eventually(t, buyer+" holds nothing", func() bool { pool, _ = witness.Pool(t.Context(), buyer); return pool.Found && pool.Held == 0 })
		same(t, pool.Sold <= 12, true)
		allowances += pool.Sold
	}
	same(t, allowances, 6*len(show.sold))
}

// A showState sums up the keys of examples/python/onsale.py.
type showState struct {
	seats      map[string]int // how many seats have each value for good
	sold       map[string]int // the same, as the carts' records have it
	refunded   map[string]bool
	open, held int
	buyers     []string
}

func readShow(t *testing.T, c *client.Client) showState {
	show := showState{seats: map[string]int{}, sold: map[string]int{}, refunded: map[string]bool{}}
	for group := range c.Groups() {
		for page, err := range c.List(bounded(t), c.WholeGroup(group)) {
			must(t, err)
			for _, key := range page.Changes {
				show.add(key)
			}
		}
	}
	return show
}

func (s *showState) add(k client.Change) {
	switch _, cart, isOrder := strings.Cut(k.Key, ":order:"); {
	case isOrder && bytes.HasPrefix(k.Value, []byte("sold")):
		s.sold["sold:"+cart] = 4
	case isOrder && bytes.HasPrefix(k.Value, []byte("refunded")):
		s.refunded[cart] = true
	case isOrder && bytes.HasPrefix(k.Value, []byte("refunding")):
		s.open++
	case isOrder, strings.Contains(k.Key, "/cart:"):
	case strings.Contains(k.Key, ":open:"):
		s.open++
	case strings.HasPrefix(k.Key, "{gig:buyer"):
		s.buyers = append(s.buyers, k.Key)
	case k.TTL > 0:
		s.held++
	case k.Value != nil:
		s.seats[string(k.Value)]++
	}
}
