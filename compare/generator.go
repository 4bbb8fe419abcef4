package main

import (
	"context"
	"errors"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/heap"
)

// access is how generators reach a store. By default they use its Go client at its most patient.
type access struct {
	Plain       int           // so many connections instead, with one request in flight on each
	Pooled      int           // so many connections of the Go client, over the leaders
	Deadline    time.Duration // of an attempt
	Resends     int           // after the deadline, to Verdict; etcd's go on until retryLimit
	SpreadReads bool

	// For etcd alone.
	RetryPause  time.Duration // after an error that came before the deadline, and between probes of a failed member
	HealthCheck bool          // attempts go only to healthy members
	Retention   time.Duration // if set, writes are idempotent, and their results are kept so long
}

// An Assignment is one generator's part in a trial.
type Assignment struct {
	Sale    load.Config
	Access  access
	Etcd    bool
	Addrs   []string
	History string // a file to record in, if any
	Keep    bool   // every write, for the impact of faults
}

// An Account is what a generator saw.
type Account struct {
	Result  *load.Result
	Impacts []impact // one for each strike
	Misled  int64    // see etcdTarget
}

// A Generator runs one part of a sale, in a process of its own: so that one
// trial can have more connections than a process may open, and so that the
// faults' proxies and stopwatches do not wait for its garbage collector.
//
// Its methods are called through [rpc], in their order here. Only Stop overlaps another.
type Generator struct {
	Assignment
	target  load.Target
	sale    *load.Sale
	writes  writeLog
	selling context.Context
	stop    context.CancelFunc
}

type none = struct{}

type pipes struct {
	io.Reader
	io.WriteCloser
}

func serveGenerator() {
	go heap.Tend(context.Background())
	g := new(Generator)
	g.selling, g.stop = context.WithCancel(context.Background())
	if err := rpc.Register(g); err != nil {
		panic(err)
	}
	jsonrpc.ServeConn(pipes{os.Stdin, os.Stdout})
}

// Stock connects and stocks the seats, and tells a key of the hottest section.
func (g *Generator) Stock(a Assignment, hottest *string) (err error) {
	g.Assignment = a
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if g.target, err = a.connect(ctx); err != nil {
		return err
	}
	if a.History != "" {
		if g.Sale.History, err = history.Create(a.History, history.Facts{}); err != nil {
			return err
		}
	}
	g.Sale.StartAt = time.Now() // not known yet, nor needed for stocking
	stocker, err := load.New(g.target, g.Sale)
	if err != nil {
		return err
	}
	*hottest = stocker.HottestKey()
	return stocker.Stock(context.Background())
}

func (a Assignment) connect(ctx context.Context) (load.Target, error) {
	if a.Etcd {
		return newEtcdTarget(ctx, a.Addrs, a.Access, a.Sale.HoldTime)
	}
	o := client.Options{Timeout: a.Access.Deadline, Patient: a.Access.Deadline != 0, SpreadReads: a.Access.SpreadReads, MaxPending: max(a.Sale.InFlight, 1<<16)}
	if a.Access.Plain > 0 {
		return load.NewCrowd(ctx, load.CrowdConfig{
			Addrs: a.Addrs, Groups: groups, Connections: a.Access.Plain, Resends: a.Access.Resends, Options: o,
		})
	}
	runtime.GOMAXPROCS(a.Sale.Threads())
	gateways := make(load.Gateways, a.Sale.WorkerCount())
	if pooled := a.Access.Pooled; pooled > 0 {
		o.Connections = 1 + (pooled-1)/(len(gateways)*min(groups, len(a.Addrs)))
	}
	for i := range gateways {
		c, err := client.Dial(ctx, a.Addrs, o)
		if err == nil {
			err = c.Connect(ctx)
		}
		if err != nil {
			return nil, err
		}
		gateways[i] = &load.Gateway{Client: c, Resends: a.Access.Resends}
	}
	return gateways, nil
}

// Sell runs the sale from the given time, until its end or Stop.
func (g *Generator) Sell(start time.Time, _ *none) (err error) {
	if g.Sale.StartAt = start; g.Keep {
		g.Sale.Observe = g.writes.add
	}
	if g.sale, err = load.New(g.target, g.Sale); err != nil {
		return err
	}
	if etcd, ok := g.target.(*etcdTarget); ok {
		etcd.selling.Store(true)
		defer etcd.selling.Store(false)
	}
	return g.sale.Run(g.selling)
}

// Stop ends the sale.
func (g *Generator) Stop(none, *none) error {
	g.stop()
	return nil
}

// Finish audits the seats and gives the account.
func (g *Generator) Finish(strikes []strike, a *Account) (err error) {
	_ = g.sale.Audit(context.Background()) // the result says if it was not completed
	a.Result = g.sale.Finish()
	for _, s := range strikes {
		a.Impacts = append(a.Impacts, g.writes.impact(s))
	}
	if etcd, ok := g.target.(*etcdTarget); ok {
		a.Misled = etcd.misled.Load()
	}
	if g.Sale.History != nil {
		err = g.Sale.History.Close()
	}
	return err
}

// A remoteGenerator is the other end of a Generator.
type remoteGenerator struct {
	*rpc.Client
	cmd *exec.Cmd
}

// startGenerator returns a generator that is killed when ctx ends.
func startGenerator(ctx context.Context) (*remoteGenerator, error) {
	cmd := child("generator")
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := startChild(cmd); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { cmd.Process.Kill() })
	return &remoteGenerator{jsonrpc.NewClient(pipes{out, in}), cmd}, nil
}

func (g *remoteGenerator) end() {
	g.cmd.Process.Kill()
	_ = g.cmd.Wait() // reports the signal just sent
}
