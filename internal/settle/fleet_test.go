package settle

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const (
	capacity  = 120 // requests a millisecond, of which one in six is a write
	writeCost = 7
	meanCost  = (5 + writeCost) / 6
	ms        = time.Millisecond
)

// A fleet is clients with the real logic, and nodes with real governors, in front of one bottleneck.
// That serves at a fixed rate and in order, whether or not anyone still waits for the answers.
type fleet struct {
	now       Time
	rand      *rand.Rand
	lots      *rand.Rand    // for who tells a node of its demand
	timeout   time.Duration // the election timeout
	governors []*flow.Governor
	judges    []flow.Judge     // by node
	released  bool             // the nodes are of 1b9dac7c, which judges no overload
	leaders   []cluster.NodeID // by group
	term      uint64
	confirms  int  // one write in three times so many ends a hold; 0 for none
	writeCost int  // if it is not the usual one
	sheds     bool // nodes turn away what is over their totals
	selling   int  // the first so many gateways get the offer; 0 for all
	shed      int  // attempts, in all
	gateways  []*gateway

	// The bottleneck serves in batches, each of all that has come during the last. Each connection in a batch costs so much more.
	packetCost int
	batch      Time // when the present one began

	delay time.Duration // from serving a request until its answer leaves the node, as for a disk
	lag   time.Duration // of every answer, on its way to the client
	way   time.Duration // likewise
	dead  cluster.NodeID
	hot   cluster.NodeID // if it is set, only the groups that it leads use the bottleneck
	peers time.Duration  // a further delay, as on a full link between nodes, which no node can tell from a queue

	// The clients, or the nodes, run only in the second half of each such period.
	clientsRest, nodesRest time.Duration
	owed                   int // requests that have fallen due meanwhile

	queue, served, replies []visit
	beside                 []visit // served without the bottleneck
	budget                 int     // the cost that the bottleneck may still serve
	holds                  []int   // cost, by node
	elected                Time
	held                   map[*Request[bool]]bool // the writes that were open then
}

// A visit is one attempt or question. One without a caller is work that is nobody's.
type visit struct {
	caller     *caller
	ticket     Ticket
	cost       int
	write, ask bool
	shed       bool
	packet     bool // it is the first of one
	sent, left Time
	report     flow.Report
}

// A gateway is one client.
type gateway struct {
	callers  []*caller // by group
	groups   []*caller // all, if callers is only those in use
	outboxes map[cluster.NodeID]*Outbox
	holds    map[cluster.NodeID]int  // cost
	batches  map[cluster.NodeID]Time // the latest that each connection was in
	deadline time.Duration
	rate     int // requests a millisecond, if it is not its part of the offer
	tally
}

type tally struct {
	served, failed int
	failedLate     int // not at once
	confirmsFailed int
	slowest        time.Duration // until a request finished in any way
	slowestWrite   time.Duration

	caught, caughtServed int           // writes that were open at the failure
	lastVerdict          time.Duration // after the election, of the writes that had been sent before it
	lastSettled          time.Duration // likewise, until every write that had been made before it had ended
}

// A caller is a gateway's logic for one group.
type caller struct {
	*Group[bool] // whether the failure has caught the request
	f            *fleet
	gateway      *gateway
	group        int
}

func newFleet(nodes, groups int) *fleet {
	f := &fleet{now: time.Hour, rand: rand.New(rand.NewPCG(1, 2)), timeout: electionTimeout, term: 3, holds: make([]int, nodes+1)}
	f.judges, f.lots = make([]flow.Judge, nodes+1), rand.New(rand.NewPCG(3, 4))
	for range nodes + 1 {
		f.governors = append(f.governors, flow.NewGovernor(flow.Trust))
	}
	for g := range groups {
		f.leaders = append(f.leaders, cluster.NodeID(1+g%nodes))
	}
	return f
}

// join adds a client with the given timeout, or with the defaults if that is zero.
func (f *fleet) join(timeout time.Duration) *gateway {
	gw := &gateway{deadline: timeout, outboxes: map[cluster.NodeID]*Outbox{}, holds: map[cluster.NodeID]int{}, batches: map[cluster.NodeID]Time{}}
	cfg := Config{ElectionTimeout: f.timeout, MaxPending: 1 << 20, Wake: func(*Outbox) {}}
	cfg.Outbox = func(node cluster.NodeID) *Outbox { return gw.outboxes[node] }
	if timeout == 0 {
		gw.deadline, cfg.Impatient = 10*time.Second, true
	}
	var nodes []cluster.NodeID
	baseline := new(Baseline)
	for id, g := range f.governors[1:] {
		g.SetElectionTimeout(f.timeout)
		node := cluster.NodeID(1 + id)
		nodes, gw.outboxes[node] = append(nodes, node), NewOutbox(unshared{}, baseline)
		gw.outboxes[node].Hear(f.report(node))
	}
	for group, leader := range f.leaders {
		c := &caller{f: f, gateway: gw, group: group}
		cfg.ID = group
		c.Group = New(cfg, nodes, Driver[bool](c))
		c.Leader(f.now, leader, f.term, leader)
		gw.callers = append(gw.callers, c)
	}
	f.gateways, gw.groups = append(f.gateways, gw), gw.callers
	return gw
}

func (f *fleet) report(node cluster.NodeID) flow.Report {
	r := f.governors[node].Report()
	if f.sheds {
		r = r.Holding(f.holds[node], f.governors[node].Total())
	}
	r.Overloaded = !f.released && f.now < f.judges[node].Until
	r.Queue = r.Queue.Round(10 * ms)
	return r
}

func (c *caller) Send(t Ticket, r *Request[bool], _ uint64) {
	c.f.take(visit{caller: c, ticket: t, cost: r.Cost, write: r.Kind == Write})
}

func (c *caller) Ask(_ cluster.NodeID, _ uint64, _ []outcome.ID, tickets []Ticket) {
	for _, t := range tickets {
		c.f.take(visit{caller: c, ticket: t, cost: 1, ask: true})
	}
}

func (*caller) Locate(cluster.NodeID) {}

func (c *caller) EndsHold(r *Request[bool]) bool {
	return c.f.confirms > 0 && r.born%uint64(3*c.f.confirms) == 0
}

func (c *caller) Finish(r *Request[bool]) {
	t, now := &c.gateway.tally, c.f.now
	t.slowest = max(t.slowest, now-r.Started)
	if r.Kind == Write {
		t.slowestWrite = max(t.slowestWrite, now-r.Started)
	}
	served := r.Outcome.Status == outcome.Committed
	if served {
		t.served++
	} else {
		t.failed++
	}
	if !served && now > r.Started {
		t.failedLate++
	}
	if !served && r.Kind == Write && c.EndsHold(r) {
		t.confirmsFailed++
	}
	if r.Data && served {
		t.caughtServed++
	}
	if r.Kind == Write && r.elected != 0 {
		t.lastSettled = max(t.lastSettled, now-c.f.elected)
	}
	if c.f.held[r] {
		delete(c.f.held, r)
		t.lastVerdict = max(t.lastVerdict, cmp.Or(r.FirstVerdict, now)-c.f.elected)
	}
}

// submit makes n requests, more of them to the lower groups.
func (gw *gateway) submit(n int) {
	for range n {
		random := gw.callers[0].f.rand
		c := gw.callers[random.IntN(1+random.IntN(len(gw.callers)))]
		r := c.NewRequest()
		r.Kind, r.Deadline, r.Data = Read, c.f.now+gw.deadline, false
		if random.IntN(6) == 0 {
			r.Kind, r.Fresh, r.Cost = Write, true, cmp.Or(c.f.writeCost, writeCost)
		}
		c.Submit(c.f.now, r)
	}
}

func (f *fleet) take(v visit) {
	node, own := v.ticket.Node, v.caller.gateway.holds
	if node == f.dead {
		return
	}
	total := f.governors[node].Total()
	v.sent, v.shed = f.now, f.sheds && !v.ask && f.holds[node] >= total && own[node]*len(f.gateways) >= total
	if v.shed {
		v.left, v.report = f.now, f.report(node)
		f.replies, f.shed = append(f.replies, v), f.shed+1
		return
	}
	if f.hot == 0 || f.leaders[v.caller.group] == f.hot {
		f.queue = append(f.queue, v)
	} else {
		v.left = f.now + f.delay
		f.beside = append(f.beside, v)
	}
	f.holds[node] += v.cost
	own[node] += v.cost
}

// stall keeps the bottleneck from the clients' requests for so long.
func (f *fleet) stall(d time.Duration) { f.budget -= int(d/ms) * capacity * meanCost }

// offer makes so many requests a millisecond, at random clients. It returns what became
// of all that ended meanwhile, and the longest queue, in milliseconds of work.
func (f *fleet) offer(rate int, d time.Duration) (all tally, longest int) {
	for _, gw := range f.gateways {
		gw.tally = tally{}
	}
	for end := f.now + d; f.now < end; {
		for _, gw := range f.gateways {
			gw.submit(gw.rate)
		}
		for f.owed += rate; f.owed > 0 && f.runs(f.clientsRest); f.owed-- {
			if gw := f.gateways[f.rand.IntN(cmp.Or(f.selling, len(f.gateways)))]; gw.rate == 0 {
				gw.submit(1)
			}
		}
		f.now += ms
		longest = max(longest, len(f.queue)/capacity)
		if f.runs(f.nodesRest) {
			f.serve()
		}
		if f.runs(f.clientsRest) {
			f.reply()
		}
	}
	for _, gw := range f.gateways {
		all.add(gw.tally)
	}
	return all, longest
}

func (f *fleet) runs(period time.Duration) bool { return period == 0 || f.now%period >= period/2 }

func (t *tally) add(u tally) {
	t.served, t.failed, t.caughtServed = t.served+u.served, t.failed+u.failed, t.caughtServed+u.caughtServed
	t.lastSettled, t.failedLate = max(t.lastSettled, u.lastSettled), t.failedLate+u.failedLate
	t.slowest, t.lastVerdict = max(t.slowest, u.slowest), max(t.lastVerdict, u.lastVerdict)
	t.slowestWrite, t.confirmsFailed = max(t.slowestWrite, u.slowestWrite), t.confirmsFailed+u.confirmsFailed
}

func (f *fleet) serve() {
	f.budget = min(f.budget, 0) + capacity*meanCost
	for ; f.budget > 0 && len(f.queue) > 0; f.queue = f.queue[1:] {
		v := f.queue[0]
		if v.sent >= f.batch {
			f.batch = f.now
		}
		if f.packetCost > 0 && v.caller.gateway.batches[v.ticket.Node] != f.batch {
			v.caller.gateway.batches[v.ticket.Node], v.packet = f.batch, true
			f.budget -= f.packetCost
		}
		f.budget, v.left = f.budget-v.cost, f.now+f.delay+f.peers
		f.served = append(f.served, v)
	}
	samples := make([]flow.Sample, len(f.governors))
	for _, v := range slices.Concat(f.leaving(&f.served), f.leaving(&f.beside)) {
		samples[v.ticket.Node].Add(v.cost, f.now-v.sent, v.write)
		v.caller.gateway.holds[v.ticket.Node] -= v.cost
		if v.packet {
			samples[v.ticket.Node].Packets++
		}
		f.holds[v.ticket.Node] -= v.cost
		if v.report = f.report(v.ticket.Node); v.ticket.Node != f.dead {
			f.replies = append(f.replies, v)
		}
	}
	for node, s := range samples {
		if !s.Empty() {
			s.SenderRefuses = true // as a node takes of every client that keeps a window
			f.governors[node].SetWriteTime(max(f.delay, ms))
			f.governors[node].Observe(f.now, s, f.holds[node], len(f.gateways))
		}
	}
}

// leaving takes from list the visits whose answers leave their nodes now.
func (f *fleet) leaving(list *[]visit) (due []visit) {
	n := 0
	for n < len(*list) && (*list)[n].left <= f.now {
		n++
	}
	due, *list = (*list)[:n], (*list)[n:]
	return due
}

func (f *fleet) reply() {
	for ; len(f.replies) > 0 && f.replies[0].left+f.lag+f.way <= f.now; f.replies = f.replies[1:] {
		v := f.replies[0]
		v.caller.gateway.outboxes[v.ticket.Node].Hear(v.report)
		switch {
		case v.ask:
			v.caller.Answer(f.now, v.ticket, termClosed, 0)
		case v.shed && v.write:
			v.caller.Answer(f.now, v.ticket, overloaded, 20*ms)
		case v.shed:
			v.caller.Shed(f.now, v.ticket)
		case v.write:
			v.caller.Answer(f.now, v.ticket, committed, 0)
		default:
			v.caller.Served(f.now, v.ticket)
		}
	}
	for _, gw := range f.gateways {
		for _, c := range gw.callers {
			if due := c.Due(); due != 0 && f.now >= due {
				c.Tick(f.now)
			}
		}
		for node := range cluster.NodeID(len(gw.outboxes)) {
			o := gw.outboxes[1+node]
			if d, ok := o.Demand(); ok && f.lots.IntN(len(f.gateways)) < flow.Tellers {
				f.judges[1+node].Hear(f.now, f.timeout, d)
			}
			for t, ok := o.Next(f.now); ok; t, ok = o.Next(f.now) {
				gw.groups[t.Group].Turn(f.now, t)
			}
		}
	}
}

// failover freezes the first node while the offer goes on, and later gives its groups to the others.
func (f *fleet) failover(rate int, outage time.Duration) (all tally) {
	f.dead = 1
	for _, gw := range f.gateways {
		for _, c := range gw.callers {
			for r := range c.pending.all() {
				if r.Data = r.Kind == Write; r.Data {
					all.caught++
				}
			}
		}
	}
	before, _ := f.offer(rate, outage)
	f.elected, f.term, f.held = f.now, f.term+1, map[*Request[bool]]bool{}
	for _, gw := range f.gateways {
		for _, c := range gw.callers {
			for r := range c.pending.all() {
				if r.Kind == Write && !r.Unapplied() && f.leaders[c.group] == f.dead {
					f.held[r], r.FirstVerdict = true, 0 // an earlier refusal is no verdict on the attempt that is open
				}
			}
		}
	}
	for group, leader := range f.leaders {
		if leader != f.dead {
			continue
		}
		leader = cluster.NodeID(2 + group%(len(f.governors)-2))
		for _, gw := range f.gateways {
			gw.callers[group].Leader(f.now, leader, f.term, leader)
		}
	}
	after, _ := f.offer(rate, time.Second)
	all.add(before)
	all.add(after)
	return all
}
