package sim

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file drives package front as package api does, with made-up sockets and a few of the commands.

// A door is what a process has for its clients. Some are those of a proxy on its machine.
type door struct {
	front.Shared
	p      *process
	latest *cluster.Map
	proxy  *proxy // or nil
	paused bool   // its process has been seen to stand still
}

func newDoor(p *process) *door {
	s := p.n.s
	d := &door{p: p, latest: new(cluster.Map)}
	d.SetUp(front.Options{Clock: d.now, After: d.after, Proxy: s.chance(0.4), Timeout: 12 * timeout, ElectionTimeout: timeout, Orderly: true}, 0)
	d.Budget.PerConn = pick[int64](s.rand, 8<<10, 64<<10, d.Budget.PerConn)
	d.Gate.SetUp(pick(s.rand, 16, flow.Trust))
	d.noteViews()
	if d.Proxy {
		d.proxy = newProxy(d)
		d.Attach(d, proxyNews{d.proxy})
	} else {
		d.Attach(d, nil)
	}
	return d
}

func (d *door) now() time.Duration { return 1 + d.p.n.s.now - d.p.started }

// after calls f in d's process, once that is not paused.
func (d *door) after(wait time.Duration, f func()) (stop func()) {
	stopped := false
	var fire func()
	fire = func() {
		switch {
		case stopped || !d.alive():
		case d.p.paused:
			d.p.n.s.after(timeout/8, fire)
		default:
			f()
		}
	}
	d.p.n.s.after(wait, fire)
	return func() { stopped = true }
}

// leaseNow reads the process's clock of leases, also between its turns.
func (d *door) leaseNow() time.Duration {
	now := d.p.world.Now
	return now.Process + d.p.n.s.now - d.p.started - now.Elapsed
}

func (d *door) alive() bool { return d.p.n.process == d.p }

// noteViews reports whether the process has news of a leader.
func (d *door) noteViews() (changed bool) {
	same := func(a, b cluster.Group) bool { return a.Term == b.Term && a.Leader == b.Leader }
	if slices.EqualFunc(d.latest.Groups, d.p.views, same) {
		return false
	}
	d.latest = &cluster.Map{Groups: slices.Clone(d.p.views)}
	return true
}

// Map implements [front.Cluster].
func (d *door) Map() *cluster.Map { return d.latest }

// Submit implements [front.Cluster].
func (d *door) Submit(reqs []*request.Request) {
	s := d.p.n.s
	for _, r := range reqs {
		s.sent.note(r.Write)
		for _, part := range r.Parts {
			s.sent.note(part.Write)
		}
		switch {
		case r.Parts != nil:
			s.mark("front.sequence")
		case r.Joined > 0:
			s.mark("front.bundle")
		case r.Kind == request.Fate:
			s.mark("front.fetch")
		}
		if d.proxy == nil {
			d.p.n.do(func(h *host.Host) { h.Submit(r) })
		}
	}
	if d.proxy != nil {
		d.proxy.relay.Submit(reqs)
	}
}
