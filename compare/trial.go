package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A trial is one sale on a cluster of its own.
type trial struct {
	load.Config // with no Duration, it lasts as long as script
	access
	label   string
	proxied bool               // traffic between nodes can be cut and delayed
	idle    func(*stage) error // runs before any load, if set
	script  func(*stage) error // runs from the end of the warm-up, if set
}

// trial returns a flash sale as the settings have it.
func (r *run) trial(label string) trial {
	t := trial{Config: load.Defaults(), label: label}
	t.Rate, t.Keys, t.Warmup, t.Duration = r.Rate, r.Keys, r.Warmup, r.Duration
	if r.isEtcd() {
		t.Keys = min(r.Keys, r.EtcdKeys)
	}
	return t
}

// A stage is a running cluster, and what a script needs to act on it.
type stage struct {
	*run
	store
	ctx      context.Context // ends with the stage
	dir      string
	startup  time.Duration
	network  *chaos.Network  // if proxied
	history  *history.Writer // of faults and probes; thrown away for etcd
	hottest  string          // a key
	hotGroup cluster.GroupID
	strikes  []strike
}

// onStage starts a cluster, calls act, and removes every trace of both.
func (r *run) onStage(proxied bool, act func(*stage) error) (err error) {
	if r.from != "" {
		return errors.New("only equal and the speed scenarios can be made --from readouts")
	}
	s := &stage{run: r}
	if s.dir, err = os.MkdirTemp(r.dir, ""); err != nil {
		return err
	}
	defer os.RemoveAll(s.dir)
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	s.ctx = ctx
	go func() { cancel(s.guardDisk()) }()
	if proxied {
		s.network = chaos.NewNetwork()
		defer s.network.Close()
	}

	start, began := startVerdict, time.Now()
	if r.isEtcd() {
		start = startEtcd
	}
	starting, stop := context.WithTimeout(ctx, patience)
	defer stop()
	if s.store, err = start(starting, r, s.dir, s.network); err != nil {
		return err
	}
	defer s.Close()
	s.startup = time.Since(began)
	return errors.Join(act(s), context.Cause(ctx))
}

// guardDisk returns when the stage ends, or has outgrown its share of the disk.
func (s *stage) guardDisk() error {
	for sleep.For(s.ctx, 3*time.Second) {
		var size int64
		_ = filepath.WalkDir(s.dir, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil { // files come and go
				if info, err := entry.Info(); err == nil {
					size += info.Size()
				}
			}
			return nil
		})
		if size > s.maxDisk<<30 {
			return fmt.Errorf("the trial took more than %d GiB of disk; raise --max-disk, or lower the rate", s.maxDisk)
		}
	}
	return nil
}

// An outcome is what a trial measured.
type outcome struct {
	*load.Result
	impacts []impact      // one for each strike
	misled  int64         // see etcdTarget
	usage   []local.Usage // of the servers, at each second of the measured time
	report  *check.Report // if there is a history
}

// play runs t. A wrong answer from Verdict voids the sheet; etcd's are only counted.
func (r *run) play(t trial) (o *outcome, err error) {
	err = r.onStage(t.proxied, func(s *stage) (err error) {
		if t.idle != nil {
			if err := t.idle(s); err != nil {
				return err
			}
		}
		if o, err = s.sell(t); err != nil {
			return err
		}
		log.Printf("%s\n%v", t.label, o.Result)
		defer r.sheet.keep(r.name, t.label, o)
		if r.isEtcd() {
			return nil
		}
		unsound := o.Err()
		if unsound == nil {
			unsound = s.judge(o)
		}
		r.void(unsound)
		return nil
	})
	return o, err
}

// connectionsPerPart keeps a generator well within a limit of 20,000 files.
const connectionsPerPart = 10_000

func (s *stage) sell(t trial) (_ *outcome, err error) {
	parts := max(1, (t.Plain+t.Pooled+connectionsPerPart-1)/connectionsPerPart)
	if err := s.openHistory(parts); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.history.Close()) }()
	crew := make(crew, parts)
	for i := range crew {
		if crew[i], err = startGenerator(s.ctx); err != nil {
			return nil, err
		}
		defer crew[i].end()
	}
	hottest := make([]string, parts)
	if err := crew.each(func(i int, g *remoteGenerator) error {
		return g.Call("Generator.Stock", s.assign(t, i+1, parts), &hottest[i])
	}); err != nil {
		return nil, err
	}
	if s.hottest = hottest[0]; !s.isEtcd() {
		s.hotGroup = cluster.GroupOf(cluster.Slot([]byte(s.hottest)), s.Groups)
	}

	o := new(outcome)
	if o.usage, err = s.perform(t, crew); err != nil {
		return nil, err
	}
	return o, o.collect(crew, s.strikes)
}

// recordingRate is what one worker is given if it also has to record.
const recordingRate = 80_000

func (s *stage) assign(t trial, part, parts int) Assignment {
	a := Assignment{Sale: t.Config, Access: t.access, Etcd: s.isEtcd(), Addrs: s.Addrs(), Keep: t.script != nil}
	a.Sale.Part, a.Sale.Parts, a.Sale.Duration = part, parts, cmp.Or(t.Duration, 24*time.Hour)
	a.Sale.Rate, a.Sale.InFlight = t.Rate/float64(parts), t.InFlight/parts
	a.Access.Plain, a.Access.Pooled = t.Plain/parts, t.Pooled/parts
	if s.History && !s.isEtcd() {
		a.History = filepath.Join(s.dir, fmt.Sprint("history-", part))
		a.Sale.Workers = min(int(math.Ceil(a.Sale.Rate*max(1, t.Surge.Factor)/recordingRate)), runtime.NumCPU())
	}
	return a
}

// perform runs the sale and the script, and samples the servers' usage meanwhile.
func (s *stage) perform(t trial, crew crew) (usage []local.Usage, err error) {
	opens := time.Now().Add(time.Second)
	begins := opens.Add(t.Warmup)
	selling, sold := context.WithCancel(s.ctx)
	var unsold error
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer sold()
		unsold = crew.call("Generator.Sell", opens)
	})
	tasks.Go(func() {
		for at := begins; sleep.For(selling, time.Until(at)); at = at.Add(time.Second) {
			usage = append(usage, s.Usage())
		}
	})
	if t.script != nil && sleep.For(selling, time.Until(begins)) {
		if err = t.script(s); err != nil || t.Duration == 0 {
			err = errors.Join(err, crew.call("Generator.Stop", none{}))
		}
	}
	tasks.Wait()
	return usage, errors.Join(err, unsold)
}

func (o *outcome) collect(crew crew, strikes []strike) (err error) {
	accounts := make([]Account, len(crew))
	if err := crew.each(func(i int, g *remoteGenerator) error {
		return g.Call("Generator.Finish", strikes, &accounts[i])
	}); err != nil {
		return err
	}
	var results []*load.Result
	o.impacts = make([]impact, len(strikes))
	for _, a := range accounts {
		results, o.misled = append(results, a.Result), o.misled+a.Misled
		for i := range strikes {
			o.impacts[i].add(a.Impacts[i])
		}
	}
	if n := min(len(o.usage)-1, int(results[0].Duration/time.Second)); n > 0 {
		o.usage = o.usage[:n+1]
		cores := (o.usage[n].CPUSeconds - o.usage[0].CPUSeconds) / float64(n)
		results[0].Cost.ServerCPU, results[0].Cost.ServerRSS = cores*results[0].Duration.Seconds(), o.usage[n].RSS
	}
	o.Result, err = load.Merge(results...)
	return err
}

// A crew is the generators of one trial.
type crew []*remoteGenerator

func (c crew) each(do func(int, *remoteGenerator) error) error {
	var all errgroup.Group
	for i, g := range c {
		all.Go(func() error { return do(i, g) })
	}
	return all.Wait()
}

func (c crew) call(method string, arg any) error {
	return c.each(func(_ int, g *remoteGenerator) error { return g.Call(method, arg, new(none)) })
}
