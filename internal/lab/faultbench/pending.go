package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

const (
	leastPending  = 95 // percent; with fewer, the trial is too easy to count
	coresToSettle = 4  // that each node needs to commit a whole burst within two election timeouts
)

// A burst is holds on the hottest group, each of a seat of its own, whose leader was killed.
type burst struct {
	seats          []string
	started, ended []time.Time
	outcomes       []client.Outcome
	sent           map[client.ID]string // before the kill, and to which node first
	leader         string

	frozen, killed time.Time
}

// measurePending kills a leader that has a burst of holds pending, several times,
// and times each hold's first verdict from the next election. The client sends
// what its window allows and holds the rest, which are judged all the same.
func measurePending(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	if !k.inSale {
		return t.killDuringBursts()
	}
	var row *impact.Row
	_, err = t.sell(t.rate(), hotSale, func() (err error) {
		row, err = t.killDuringBursts()
		return err
	})
	return row, err
}

// hotSale is all on the hottest group, and half of it is writes.
var hotSale = []string{"--workload=hot-group", "--reads-per-write=1", "--spread-reads"}

func (t *trial) killDuringBursts() (*impact.Row, error) {
	row := &impact.Row{Count: t.Count}
	fewest, unknown, refused := t.Pending, 0, 0
	var settled impact.Millis
	for i := range t.Count {
		b, err := t.killDuringBurst(i)
		if err != nil {
			return nil, err
		}
		elections, count, err := electionsSince(t.cluster.Nodes(), b.frozen)
		if err != nil {
			return nil, err
		}
		hottest := elections[t.cluster.GroupOf(t.hottest)]
		if len(hottest) == 0 {
			return nil, errors.New("no node logged the election of the hottest group's next leader")
		}
		elected, pending, direct := hottest[0], 0, 0
		for j, o := range b.outcomes {
			verdict := b.started[j].Add(o.FirstVerdict)
			if verdict.After(b.killed) && elected.After(b.killed) {
				pending++
			}
			if b.sent[o.ID] == b.leader {
				direct++
			}
			row.Slowest.Write = max(row.Slowest.Write, impact.MillisOf(verdict.Sub(elected)))
			settled = max(settled, impact.MillisOf(b.ended[j].Sub(elected)))
			switch o.Status {
			case client.Unknown:
				unknown++
			case client.NotApplied:
				refused++
			}
		}
		t.logf("%d of %d: %d pending, %d sent straight to %s; killed %v ms after the freeze, and replaced %v ms after that",
			i+1, t.Count, pending, direct, b.leader, impact.MillisOf(b.killed.Sub(b.frozen)), impact.MillisOf(elected.Sub(b.killed)))
		fewest = min(fewest, pending)
		row.Elections += count
	}
	row.Note = fmt.Sprintf("at least %d pending at each kill; %d unknown, %d refused; the last at %v", fewest, unknown, refused, settled)
	row.Require("pending", fewest >= t.Pending*leastPending/100)
	row.Require("slowest", row.Slowest.Write <= impact.MillisOf(2*t.Cluster.ElectionTimeout))
	row.Require("commits", unknown+refused == 0)
	row.Require("settled", t.CoresEach < coresToSettle || settled <= impact.MillisOf(2*t.Cluster.ElectionTimeout))
	return row, nil
}

// killDuringBurst sends one burst through Go clients with the default settings,
// checks its seats, and starts the leader again.
func (t *trial) killDuringBurst(number int) (*burst, error) {
	if _, err := t.settle(); err != nil {
		return nil, err
	}
	leader, err := t.hottestLeader()
	if err != nil {
		return nil, err
	}
	b := &burst{
		started: make([]time.Time, t.Pending), ended: make([]time.Time, t.Pending), outcomes: make([]client.Outcome, t.Pending),
		sent: make(map[client.ID]string, t.Pending), leader: leader.Name,
	}
	for i := range t.Pending {
		b.seats = append(b.seats, fmt.Sprintf("%s:burst%d:%d", t.hottest, number, i))
	}
	var mu sync.Mutex // for b.sent and b.killed
	options := client.Options{Observe: func(e client.Event) {
		mu.Lock()
		defer mu.Unlock()
		if e.Kind == client.Attempted && b.killed.IsZero() && b.sent[e.ID] == "" {
			b.sent[e.ID] = e.Node
		}
	}}
	if t.kind.forwarded {
		options.Dial = dialAllBut(leader)
	}
	clients := make([]*client.Client, max(t.kind.burstClients, 1))
	for i := range clients {
		clients[i], err = client.Dial(t.ctx, t.cluster.Addrs(), options)
		if err != nil {
			return nil, err
		}
		defer clients[i].Close()
		if o := clients[i].Set(t.ctx, t.hottest+":route", "v", 0); !o.Won() { // opens the route
			return nil, fmt.Errorf("a write before the burst was %v", o)
		}
	}

	// Only a minority runs while the holds are sent, so that they stay undecided.
	// If the leader alone were frozen, it could be replaced before the last was sent.
	others := slices.DeleteFunc(slices.Clone(t.cluster.Nodes()), func(n *local.Node) bool { return n == leader })
	frozen := append(others[t.cluster.Config().Replicas/2:], leader)
	b.frozen = time.Now()
	for _, n := range frozen {
		n.Pause()
	}
	var answered sync.WaitGroup
	var cmd client.Command
	for i, seat := range b.seats {
		answered.Add(1)
		b.started[i] = time.Now()
		clients[i%len(clients)].Start(cmd.Hold([]byte(seat), []byte(seat), time.Hour), func(o client.Outcome) {
			b.outcomes[i], b.ended[i] = o, time.Now()
			answered.Done()
		})
	}
	mu.Lock()
	b.killed = time.Now()
	mu.Unlock()
	leader.Kill()
	for _, n := range frozen {
		n.Resume()
	}
	answered.Wait()
	return b, cmp.Or(b.checkSeats(t.ctx, clients[0]), leader.Start())
}

// dialAllBut returns a dialer that cannot reach n, so that a client goes through n's followers.
func dialAllBut(n *local.Node) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == n.Addr {
			return nil, errors.New("the leader is hidden from this client")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
}

// checkSeats checks that each committed hold won and has its seat, and that no refused one has.
func (b *burst) checkSeats(ctx context.Context, c *client.Client) error {
	var items []client.Item
	for seats := range slices.Chunk(b.seats, 500) {
		some, err := c.MGet(ctx, seats...)
		if err != nil {
			return err
		}
		items = append(items, some...)
	}
	for i, o := range b.outcomes {
		held := string(items[i].Value) == b.seats[i]
		if o.Status == client.Committed && !(o.Won() && held) || o.Status == client.NotApplied && items[i].Found {
			return fmt.Errorf("the hold of %s was %v (won: %v), but the seat has %q", b.seats[i], o, o.Won(), items[i].Value)
		}
	}
	return nil
}
