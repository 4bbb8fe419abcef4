package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	manyClients     = 1000
	manyClientsRate = 30_000
	mostPerCall     = 1.2 // commands of any kind
	leastPerCall    = 0.9 // or the clients did not keep up
)

// commands returns the kind that counts what many Go clients send after a fault.
func commands(name string, do harm, help string) *scenario {
	measure := func(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
		t, err := startTrial(ctx, cfg, k)
		if err != nil {
			return nil, err
		}
		defer t.close()
		return t.measureCommands(do)
	}
	return &scenario{name: name, length: lossLength, measure: measure, loopback: true, help: help}
}

func (t *trial) measureCommands(do harm) (*impact.Row, error) {
	counter := &commandCounter{counts: map[string]int{}}
	var gateways load.Gateways
	defer func() { gateways.Close() }()
	for range cmp.Or(t.Clients, manyClients) {
		c, err := client.Dial(t.ctx, t.cluster.Addrs(), client.Options{Dial: counter.dial, Patient: true})
		if err != nil {
			return nil, err
		}
		gateways = append(gateways, &load.Gateway{Client: c, UntilServed: true})
		if err := c.Connect(t.ctx); err != nil {
			return nil, err
		}
	}
	cfg := load.Defaults()
	cfg.Keys, cfg.ValueSize, cfg.Rate = t.Keys, t.ValueSize, cmp.Or(t.Rate, manyClientsRate)
	cfg.Warmup, cfg.Duration = 0, 2*time.Hour
	sale, err := load.New(gateways, cfg)
	if err != nil {
		return nil, err
	}
	if err := sale.Stock(t.ctx); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(t.ctx)
	ended := make(chan error, 1)
	go func() { ended <- sale.Run(ctx) }()
	row, failed := t.countAfterFaults(do, counter, cfg.Rate)
	stop()
	failed = errors.Join(failed, <-ended, sale.Audit(t.ctx))
	result := sale.Finish()
	if row != nil {
		row.Note += "; the slowest call took " + load.Millis(result.Latency.Max())
	}
	return row, errors.Join(failed, result.Err())
}

// countAfterFaults injects the fault at the hottest group's leader again and again, and judges the fault after which most was sent.
func (t *trial) countAfterFaults(do harm, counter *commandCounter, rate float64) (*impact.Row, error) {
	sleep.For(t.ctx, t.Warmup)
	var worst commandCounts
	for i := range t.Count {
		if _, err := t.settle(); err != nil {
			return nil, err
		}
		victim, err := t.hottestLeader()
		if err != nil {
			return nil, err
		}
		counter.take()
		began := time.Now()
		undo, err := do(t, victim)
		if err != nil {
			return nil, err
		}
		sleep.For(t.ctx, t.kind.length)
		sent := commandCounts{counter.take(), rate * time.Since(began).Seconds()}
		t.logf("%d of %d, at %s: %v", i+1, t.Count, victim.Name, sent)
		if i == 0 || sent.perCall() > worst.perCall() {
			worst = sent
		}
		if err := errors.Join(undo(), t.waitReady(victim)); err != nil {
			return nil, err
		}
	}
	row := &impact.Row{Count: t.Count, Note: fmt.Sprint("at worst ", worst)}
	row.Require("commands", worst.perCall() <= mostPerCall)
	row.Require("unserved", worst.perCall() >= leastPerCall)
	return row, nil
}

// commandCounts are the commands that were sent while so many calls fell due.
type commandCounts struct {
	byName map[string]int
	calls  float64
}

func (c commandCounts) perCall() (sum float64) {
	for _, n := range c.byName {
		sum += float64(n) / c.calls
	}
	return sum
}

func (c commandCounts) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(c.byName)) {
		parts = append(parts, fmt.Sprint(name, " ", c.byName[name]))
	}
	return fmt.Sprintf("%.2f commands for each call (%s)", c.perCall(), strings.Join(parts, ", "))
}

// A commandCounter counts, by name, the commands that are written to the connections that it has dialled.
type commandCounter struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *commandCounter) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &countedConn{Conn: conn, counter: c}, nil
}

// take returns the counts since it was last called.
func (c *commandCounter) take() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := c.counts
	c.counts = map[string]int{}
	return counts
}

type countedConn struct {
	net.Conn
	counter *commandCounter
	partial []byte // the start of a command
}

func (c *countedConn) Write(b []byte) (int, error) {
	rest := append(c.partial, b...)
	for size, _ := resp.ReplySize(rest); size > 0; size, _ = resp.ReplySize(rest) {
		words := resp.Reply(rest)
		words.Next() // their number
		c.counter.mu.Lock()
		c.counter.counts[string(words.Next().Text)]++
		c.counter.mu.Unlock()
		rest = rest[size:]
	}
	c.partial = rest
	return c.Conn.Write(b)
}
