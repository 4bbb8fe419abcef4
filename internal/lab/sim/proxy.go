package sim

import (
	"bytes"
	"time"

	"github.com/tallyhoe/verdict/internal/front/relay"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A proxy is the [relay.Upstream] and the [relay.Dates] of a door, over a gateway of its own.
// It shares a machine with the door's process, and reaches the nodes as any client does.
type proxy struct {
	relay    relay.Relay
	door     *door
	gateway  *gateway
	contacts []lease.Contact // by group
}

func newProxy(d *door) *proxy {
	s := d.p.n.s
	p := &proxy{door: d, gateway: newGateway(s), contacts: make([]lease.Contact, len(s.groups))}
	p.relay = relay.Relay{Upstream: p, Dates: p, Timeout: d.Timeout, Counts: new(relay.Counts)}
	p.gateway.proxies = true
	for _, g := range s.groups {
		l, view := newLibrary(p.gateway, g), d.p.views[g.id]
		l.logic.Leader(s.now, d.p.n.id, view.Term, view.Leader) // as from TOPOLOGY
		s.libraries = append(s.libraries, l)
		p.contacts[g.id].Confirmed = d.leaseNow()
	}
	return p
}

// beat must be called at least every [lease.Beat] while the proxy has clients.
func (p *proxy) beat() {
	now := p.door.leaseNow()
	for g, l := range p.gateway.libraries {
		p.contacts[g].Confirm(now-(p.Now()-l.logic.Reached(p.Now())), now, lease.Bound)
	}
}

func (p *proxy) Now() time.Duration                      { return p.gateway.s.now }
func (p *proxy) Groups() int                             { return len(p.contacts) }
func (p *proxy) Level() cluster.Level                    { return p.door.p.n.clusterMap.CurrentLevel() }
func (*proxy) ElectionTimeout() time.Duration            { return timeout }
func (p *proxy) IDLead() time.Duration                   { return p.gateway.s.shared.IDLead }
func (p *proxy) Elected(g cluster.GroupID) time.Duration { return p.gateway.libraries[g].elected }

func (p *proxy) Unserved(g cluster.GroupID) time.Duration {
	return p.door.leaseNow() - p.contacts[g].Confirmed
}

// Down needs no probes here, since the simulator knows which groups have no leader.
func (p *proxy) Down(g cluster.GroupID) bool {
	return p.Unserved(g) > 3*timeout && p.gateway.s.groups[g].leader() == nil
}

func (*proxy) CutOff(cluster.GroupID) bool { return true }

func (p *proxy) LeaseLeft(l lease.Lease, g cluster.GroupID) time.Duration {
	now := p.door.leaseNow()
	if !p.door.alive() {
		return 0
	}
	return max(l.Deadline(now, p.contacts[g])-now, 0)
}

func (p *proxy) Send(now time.Duration, b *relay.Batch, overdue bool) {
	r, g := b.Request()
	s, l := p.gateway.s, p.gateway.libraries[g]
	out := l.logic.NewRequest()
	relay.Fill(out, b)
	j := &job{group: g, id: out.ID, write: bytes.Clone(r.Write), room: r.ResponseRoom, args: []string{"MGET"}}
	if r.Kind == request.Read {
		j.query = bytes.Clone(r.Query)
		j.query.SetLimit(command.MaxReply)
		if j.query.Kind() == command.Evaluated {
			j.args[0] = "GETRANGE"
		}
	}
	for i := range r.Parts {
		s.streamed = append(s.streamed, command.PartID(out.ID, i))
	}
	s.mark("proxy.batch")
	out.Data = &clientCall{job: j, kind: out.Kind, sent: now, batch: b}
	if overdue {
		s.mark("proxy.overdue")
		l.logic.Decline(now, out)
	} else {
		l.logic.Submit(now, out)
	}
	l.setAlarm()
}

// finishBatch tells a proxy's batch what has become of it, as package engine does.
func (l *library) finishBatch(r *settle.Request[*clientCall]) {
	s, e := l.s, r.Data
	report := relay.Report{Outcome: r.Outcome, ID: r.ID, Attempts: r.Attempts, Unapplied: r.Unapplied()}
	body := []byte(e.items)
	switch {
	case r.Outcome.Status != outcome.Committed:
		report.Cancelled, report.Unexecuted, report.Trouble, body = r.Cancelled, r.Unexecuted(), l.logic.Trouble(s.now), nil
	case r.Outcome.Result.BodySize() > 0: // which the node's connection would fetch
		body = s.groups[l.group].bodies[r.ID]
	case r.Kind != settle.Read:
		body = e.transcript
	}
	s.after(0, func() { e.batch.Finished(report, body) })
}

// A proxy's dates are true, and always known.

func (*proxy) Known(cluster.GroupID) bool                           { return true }
func (*proxy) Read(_ cluster.GroupID, _ time.Duration, done func()) { done() }
func (*proxy) Refresh(cluster.GroupID, time.Duration)               {}
func (*proxy) Forget(cluster.GroupID)                               {}
func (p *proxy) At(cluster.GroupID, time.Duration) int64            { return p.gateway.s.wall().UnixMilli() }
func (p *proxy) NewID(cluster.GroupID, time.Duration) outcome.ID    { return p.gateway.s.newID(0) }

// A proxyNews is the [front.Relay] of a proxy's door.
type proxyNews struct{ *proxy }

func (p proxyNews) Elected(g cluster.GroupID) time.Duration { return p.Now() - p.proxy.Elected(g) }

// unseen is the client of a lease that a proxy has passed on, and that is never renewed.
type unseen struct{}

func (unseen) Seen(sent, _ time.Duration) time.Duration { return sent }
