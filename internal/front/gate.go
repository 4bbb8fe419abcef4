package front

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const senderPeriod = 250 * time.Millisecond

// A Gate counts the work that all connections have outstanding at the node, and holds
// the grant and the total that its governor has last named. It is safe for concurrent use.
type Gate struct {
	outstanding, senders   atomic.Int64 // cost, and the connections that have any
	allowance, span, total atomic.Int64
	clients                atomic.Int64 // the connections that were lately served
	gap                    atomic.Int64 // see [flow.Gap]
	queue, windowAllowance atomic.Int64 // see [flow.Report]
	share                  atomic.Int64 // likewise
	overloadEnds           atomic.Int64
	link                   sharedLink
	paused, shed           atomic.Int64 // see [Flow]
	writeTime              atomic.Int64

	mu       sync.Mutex
	governor *flow.Governor
	judge    flow.Judge
	gapper   flow.Gap

	// The connections that were served in this period and in the last. Their next requests may be in their sockets.
	period               int64
	served, servedBefore int

	complaints complaints

	recentIDs [1 << 16]atomic.Uint32 // fingerprints; a later ID overwrites an earlier one
}

// SetUp comes first. See [flow.NewGovernor].
func (g *Gate) SetUp(trust int) {
	g.governor = flow.NewGovernor(trust)
	g.publish()
}

func (g *Gate) setElectionTimeout(timeout time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.governor.SetElectionTimeout(timeout)
	g.publish()
}

func (g *Gate) grant() flow.Grant {
	return flow.Grant{Allowance: int(g.allowance.Load()), Span: time.Duration(g.span.Load())}
}

func (g *Gate) report(now time.Duration) flow.Report {
	r := flow.Report{Allowance: int(g.windowAllowance.Load()), Queue: time.Duration(g.queue.Load()), Share: int(g.share.Load())}
	r.Overloaded = int64(now) < g.overloadEnds.Load()
	return r.Holding(int(g.outstanding.Load()), int(g.total.Load()))
}

// hear takes a client's demand.
func (g *Gate) hear(now time.Duration, d flow.Demand) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.judge.Hear(now, g.governor.Timeout(), d)
	g.overloadEnds.Store(int64(g.judge.Until))
}

// observe takes in what one connection has been served. counted is that connection's note of its latest period.
func (g *Gate) observe(now time.Duration, served flow.Sample, counted *int64, storms bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if period := 1 + int64(now/senderPeriod); period > g.period {
		g.period, g.served, g.servedBefore = period, 0, g.served/int(period-g.period)
	}
	if *counted != g.period {
		*counted = g.period
		g.served++
	}
	g.clients.Store(int64(max(g.served, g.servedBefore)))
	if storms {
		g.governor.NoteLoad()
	}
	g.governor.SetWriteTime(time.Duration(g.writeTime.Load()))
	g.governor.Observe(now, served, int(g.outstanding.Load()), max(int(g.senders.Load()), g.served, g.servedBefore))
	g.gap.Store(int64(g.gapper.Update(now, g.governor.Stay(), int(g.clients.Load()))))
	g.publish()
}

func (g *Gate) publish() {
	grant := g.governor.Grant()
	g.allowance.Store(int64(grant.Allowance))
	g.span.Store(int64(grant.Span))
	report := g.governor.Report()
	g.queue.Store(int64(report.Queue))
	g.share.Store(int64(report.Share))
	g.windowAllowance.Store(int64(report.Allowance))
	g.total.Store(int64(g.governor.Total()))
}

// sawBefore notes id, and reports whether some connection has lately sent it too.
func (g *Gate) sawBefore(id outcome.ID) bool {
	const mixer = 0x9e3779b97f4a7c15
	hash := (binary.BigEndian.Uint64(id[:8])*mixer ^ binary.BigEndian.Uint64(id[8:])) * mixer
	fingerprint := uint32(hash>>16) | 1
	return g.recentIDs[hash>>48].Swap(fingerprint) == fingerprint
}

// NoteWriteTime says what disks and links alone make a write take. See [flow.Governor.SetWriteTime].
func (g *Gate) NoteWriteTime(d time.Duration) {
	if int64(d) != g.writeTime.Load() {
		g.writeTime.Store(int64(d))
	}
}

// Flow is what a node has done about its load.
type Flow struct {
	Stay   time.Duration // see [flow.Governor.Stay]
	Paused time.Duration // for how long connections have been left unread, in sum
	Shed   int64         // commands that were refused as they were read

	Outstanding, Senders int64 // the cost of the requests that are open, and the connections that have any
}

// Figures returns them as of now.
func (g *Gate) Figures() Flow {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Flow{g.governor.Stay(), time.Duration(g.paused.Load()), g.shed.Load(), g.outstanding.Load(), g.senders.Load()}
}
